package receipts

import (
	"bytes"
	"sync/atomic"
)

const (
	// A Store has this many chunks, and reuses the oldest. They last for ten seconds at twice the month end.
	chunks, chunkSize = 8, 1 << 20
	// Origins that share a lane count as one when their receipts are forgotten.
	lanes = 64
	// A record is the link to its group's last before it(16), the length of a list(4), and that list.
	recordHeader = 20
)

// A Store has the latest receipts of all of a node's groups. The zero Store is empty.
type Store struct {
	chunks    [chunks]chunk
	newest    uint64        // the number of the chunk that is being filled
	forgotten [lanes]uint64 // the highest serials
}

type chunk struct {
	records []byte
	highest [lanes]uint64
}

// A link leads to the record of an entry. The zero link leads nowhere.
type link struct {
	at    uint64 // the chunk's number times chunkSize, plus the offset
	index uint64
}

// A Chain is one replica's part of a Store.
type Chain struct {
	applied atomic.Uint64 // the last entry that was noted
	last    link
	missed  uint64 // the last entry that was not noted, or could not be read
}

// Applied returns the last entry that was noted. Unlike the rest, any goroutine may call it.
func (c *Chain) Applied() uint64 { return c.applied.Load() }

// CopyFrom makes c go on where another chain is.
func (c *Chain) CopyFrom(other *Chain) {
	c.applied.Store(other.applied.Load())
	c.last, c.missed = other.last, other.missed
}

// Note takes the receipts, if any, of a committed entry. The entries that a replica skips count as unknown.
func (s *Store) Note(c *Chain, index uint64, list []byte) {
	defer c.applied.Store(index)
	skipped := index != c.applied.Load()+1
	if len(list) == 0 && !skipped {
		return
	}
	if skipped {
		c.last, c.missed = link{}, index-1
	}
	if recordHeader+len(list) > chunkSize {
		c.missed = index
	} else if len(list) > 0 {
		c.last = link{s.add(c.last, list), index}
	}
}

func (s *Store) add(before link, list []byte) (at uint64) {
	k := &s.chunks[s.newest%chunks]
	if len(k.records)+recordHeader+len(list) > chunkSize {
		s.newest++
		k = &s.chunks[s.newest%chunks]
		for lane, serial := range k.highest {
			s.forgotten[lane] = max(s.forgotten[lane], serial)
		}
		*k = chunk{records: k.records[:0]}
	}
	if k.records == nil {
		k.records = make([]byte, 0, chunkSize)
	}
	for id := range all(list) {
		k.highest[id.Origin%lanes] = max(k.highest[id.Origin%lanes], id.Serial)
	}
	at = s.newest*chunkSize + uint64(len(k.records))
	k.records = le.AppendUint64(le.AppendUint64(k.records, before.at), before.index)
	k.records = append(le.AppendUint32(k.records, uint32(len(list))), list...)
	return at
}

// An Outcome is what a replica knows of an attempt.
type Outcome uint8

// The outcomes.
const (
	Unknown Outcome = iota
	Applied
	Absent // from all that the replica has applied
)

// Find looks for an attempt's receipt, and returns the answer in it.
func (s *Store) Find(c *Chain, t Ticket) (Outcome, []byte) {
	for next := c.last; next.index > t.Index; {
		number := next.at / chunkSize
		if number+chunks <= s.newest {
			if t.Serial <= s.forgotten[t.Origin%lanes] {
				return Unknown, nil
			}
			break
		}
		record := s.chunks[number%chunks].records[next.at%chunkSize:]
		for id, answer := range all(record[recordHeader:][:le.Uint32(record[16:])]) {
			if id == t.ID {
				return Applied, bytes.Clone(answer)
			}
		}
		next = link{le.Uint64(record), le.Uint64(record[8:])}
	}
	if c.missed > t.Index {
		return Unknown, nil
	}
	return Absent, nil
}
