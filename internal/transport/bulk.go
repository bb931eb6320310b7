package transport

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/machine"
)

// The messages on Bulk have owners, who take turns. So each is cut into parts, and it is those that
// the channel's stream carries:
//
//	| owner u64 | size of the whole message u32 | bytes |
const (
	partHeader = 12
	maxPart    = 32 << 10
	// A message of up to maxSpared is taken however short the node is of memory.
	maxSpared = 256 << 10

	// nobody owns what [Transport.Send] puts on Bulk.
	nobody = 0
)

// bulkQueue holds the messages for one peer's Bulk channel. Those of one owner leave in order, and
// one of nobody's leaves after all that were queued before it. They are booked to the node's account, which
// then refuses further calls before they run: here, a refusal would lose a reply.
type bulkQueue struct {
	// lanes are the owners that have messages, in the order of their turns.
	lanes []*lane
	// bytes counts a message until its last part is cut, so it bounds the receiver's memory too.
	bytes int
	added uint64
}

type lane struct {
	owner    uint64
	messages []bulkMessage
	bytes    int
	// cut is how much of the first message has left.
	cut int
}

type bulkMessage struct {
	number uint64
	data   []byte
}

// cost is never zero, or there would be no bound on empty messages.
func cost(size int) int { return messageHeader + size }

// add reports whether there was room. To make some, it drops the latest messages of owners that have
// more waiting than this one would, but never their first.
func (q *bulkQueue) add(owner uint64, parts [][]byte, size, limit int) bool {
	own := &lane{owner: owner}
	at := slices.IndexFunc(q.lanes, func(l *lane) bool { return l.owner == owner })
	if at >= 0 {
		own = q.lanes[at]
	}
	for q.bytes+cost(size) > limit {
		var largest *lane
		most := own.bytes + cost(size)
		for _, l := range q.lanes {
			if l.owner != nobody && len(l.messages) > 1 && l.bytes > most {
				largest, most = l, l.bytes
			}
		}
		if largest == nil {
			return false
		}
		q.remove(largest, len(largest.messages)-1)
	}
	if at < 0 {
		q.lanes = append(q.lanes, own)
	}
	q.added++
	machine.Relayed.Book(owner, int64(cost(size)))
	own.messages = append(own.messages, bulkMessage{q.added, slices.Concat(parts...)})
	own.bytes, q.bytes = own.bytes+cost(size), q.bytes+cost(size)
	return true
}

func (q *bulkQueue) remove(l *lane, at int) {
	freed := cost(len(l.messages[at].data))
	l.bytes, q.bytes = l.bytes-freed, q.bytes-freed
	machine.Relayed.Repay(l.owner, int64(freed))
	if l.messages[at] = (bulkMessage{}); at == 0 {
		l.messages = l.messages[1:]
	} else {
		l.messages = l.messages[:at]
	}
}

func (q *bulkQueue) clear() {
	for _, l := range q.lanes {
		machine.Relayed.Repay(l.owner, int64(l.bytes))
	}
	*q = bulkQueue{}
}

// appendParts cuts parts until the stream has about as much as a frame takes.
func (q *bulkQueue) appendParts(stream []byte) []byte {
	for len(q.lanes) > 0 && len(stream)+messageHeader+partHeader+maxPart <= maxSlice {
		l := q.lanes[0]
		q.lanes[0], q.lanes = nil, q.lanes[1:]
		m := l.messages[0]
		earlier := func(other *lane) bool { return other.messages[0].number < m.number }
		if l.owner != nobody || !slices.ContainsFunc(q.lanes, earlier) {
			part := m.data[l.cut:min(l.cut+maxPart, len(m.data))]
			stream = le.AppendUint32(stream, uint32(partHeader+len(part)))
			stream = le.AppendUint32(le.AppendUint64(stream, l.owner), uint32(len(m.data)))
			stream = append(stream, part...)
			if l.cut += len(part); l.cut == len(m.data) {
				l.cut = 0
				q.remove(l, 0)
			}
		}
		if len(l.messages) > 0 {
			q.lanes = append(q.lanes, l)
		}
	}
	return stream
}

// A joiner puts parts together. It takes memory as their bytes arrive, and no more than limit. Any number of
// peers may send at once, so it drops an owner's message if the node is out of memory.
type joiner struct {
	partial  map[uint64]partialMessage
	promised int
	limit    int
}

type partialMessage struct {
	data          []byte // nil if it is dropped
	size, arrived int
}

func (j *joiner) feed(part []byte, deliver func(msg []byte)) error {
	if len(part) < partHeader {
		return errMalformed
	}
	owner, size, data := le.Uint64(part), int(le.Uint32(part[8:])), part[partHeader:]
	m, begun := j.partial[owner]
	if !begun && len(data) == size {
		deliver(data)
		return nil
	}
	if !begun {
		m.size, j.promised = size, j.promised+size
	}
	need := m.arrived + len(data)
	if size != m.size || size > MaxMessage || size <= maxPart || need > size || j.promised > j.limit {
		return errMalformed
	}
	if need > cap(m.data) && len(m.data) == m.arrived {
		m.grow(owner, min(4*need, size))
	}
	if m.arrived = need; m.data != nil {
		m.data = append(m.data, data...)
	}
	if need < size {
		j.partial[owner] = m
		return nil
	}
	delete(j.partial, owner)
	j.promised -= size
	if machine.Relayed.Repay(owner, int64(cap(m.data))); m.data != nil {
		deliver(m.data)
	}
	return nil
}

func (m *partialMessage) grow(owner uint64, size int) {
	machine.Relayed.Repay(owner, int64(cap(m.data)))
	if owner != nobody && m.size > maxSpared && machine.Account.Exhausted() {
		m.data = nil
		return
	}
	machine.Relayed.Book(owner, int64(size))
	m.data = append(make([]byte, 0, size), m.data...)
}

func (j *joiner) clear() {
	for owner, m := range j.partial {
		machine.Relayed.Repay(owner, int64(cap(m.data)))
	}
	clear(j.partial)
}
