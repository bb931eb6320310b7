package route

import (
	"encoding/binary"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// Messages on transport.Calls and Bulk. Numbers are little-endian, and text is a uvarint length and
// bytes.
//
//	call   | version | kind | id u64 | group u64 | issued u64 | Kind | Stage | flags | key | onward | [referral] | [ticket] | [token] | body
//	reply  | version | kind | id u64 | Status | flags | leader | message | [referral] | [position] | body
//	poll   | version | kind | id u64 | stamp u64 | name
//	answer | version | kind | id u64 | agrees | group u64 | position | node ...
//	others | version | kind | stamp u64 | id u64 ...
//
// A Visiting call and a Referred reply have a referral: index u64 | rescue u64 | backlog u64.
// Flags announce a ticket, origin u64 | serial u64 | position, and a position, term u64 | index u64.
// From format.Third on, another announces the rest of a token: stem u64 | expiry u64 | clock u64 | its flags | [issuer u64].
// The issuer comes from format.Fifth on.
const (
	kindCall        = iota + 1
	kindReply       // to a call
	kindInquiry     // are you there, and do you still have these calls?
	kindReport      // yes, but not these
	kindLeaving     // send me no more calls
	kindFarewell    // I will not
	kindMoved       // the replies to these come on Bulk
	kindBulkInquiry // as kindInquiry, of calls that are on Bulk
	kindBulkReport
	kindPoll // from format.Fourth on, as is its answer: see poll.go
	kindAnswer
	kindGone // nobody waits for these calls any more; from format.Fifth on
)

// A call or a reply with a larger body than this goes on Bulk, where small ones do not wait for it.
// All that is then said of that call goes there too, since order holds only within a channel.
const maxSmall = 64 << 10

func channel(bulk bool) transport.Channel {
	if bulk {
		return transport.Bulk
	}
	return transport.Calls
}

const (
	flagReadOnly = 1 << iota
	flagSystem
	flagRecorded
	flagTicket
	flagPosition
	flagToken
	flagOwnClient // from format.Fourth on, as are those below
	flagService
	flagNoDDL = flagRecorded // which only replies have
	flagFeed  = flagPosition // likewise
)

// The flags of a token.
const (
	tokenEarlierAdmin = 1 << iota
	tokenIssuer
)

var le = binary.LittleEndian

type callMessage struct {
	id     uint64
	onward string // if set, the node to pass the call to
	call   database.Call
	clock  int64 // in Unix microseconds, at the node that took the call's token
}

func (m *callMessage) carryClock() { m.clock = m.call.Token.Clock() }
func (m *callMessage) adoptClock() { m.call.Token.SetClock(m.clock) }

type replyMessage struct {
	id    uint64
	reply database.Reply
}

type noteMessage struct {
	kind  byte
	stamp time.Duration // the inquirer's time, echoed in the report
	ids   []uint64
}

// appendHeader appends all but the body.
func (m *callMessage) appendHeader(b []byte) []byte {
	c := &m.call
	hasFeed := c.Actor != "" || c.FeedOrder != ""
	b = le.AppendUint64(append(b, format.Call, kindCall), m.id)
	b = le.AppendUint64(le.AppendUint64(b, c.Group), uint64(c.Epoch))
	b = le.AppendUint64(b, uint64(c.Token.Digest))
	b = append(b, byte(c.Kind), byte(c.Stage),
		flag(c.ReadOnly, flagReadOnly)|flag(c.System, flagSystem)|flag(c.HasTicket(), flagTicket)|
			flag(c.Token.ExpiresAt != 0, flagToken)|flag(c.OwnClient, flagOwnClient)|
			flag(c.Service, flagService)|flag(c.NoDDL, flagNoDDL)|flag(hasFeed, flagFeed))
	if b = appendText(appendText(b, c.Key), m.onward); c.Stage == database.Visiting {
		b = appendReferral(b, c.Referral)
	}
	if c.HasTicket() {
		b = appendPosition(le.AppendUint64(le.AppendUint64(b, c.Ticket.Origin), c.Ticket.Serial), c.Ticket.Position)
	}
	if t := &c.Token; t.ExpiresAt != 0 {
		b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, uint64(t.Stem)), uint64(t.ExpiresAt)), uint64(m.clock))
		if b = append(b, flag(t.EarlierAdmin, tokenEarlierAdmin)|flag(t.Issuer != 0, tokenIssuer)); t.Issuer != 0 {
			b = le.AppendUint64(b, uint64(t.Issuer))
		}
	}
	if hasFeed {
		b = appendText(appendText(b, c.Actor), c.FeedOrder)
	}
	return b
}

// appendHeader appends all but the body.
func (m *replyMessage) appendHeader(b []byte) []byte {
	b = le.AppendUint64(append(b, format.Call, kindReply), m.id)
	b = append(b, byte(m.reply.Status), flag(m.reply.Recorded, flagRecorded)|flag(m.reply.Position.Term != 0, flagPosition))
	if b = appendText(appendText(b, m.reply.Leader), m.reply.Message); m.reply.Status == database.Referred {
		b = appendReferral(b, m.reply.Referral)
	}
	if m.reply.Position.Term != 0 {
		b = appendPosition(b, m.reply.Position)
	}
	return b
}

func appendPosition(b []byte, p receipts.Position) []byte {
	return le.AppendUint64(le.AppendUint64(b, p.Term), p.Index)
}

func appendReferral(b []byte, r database.Referral) []byte {
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, r.At.Index), r.At.Rescue), r.Backlog)
}

func (m *noteMessage) append(b []byte) []byte {
	b = le.AppendUint64(append(b, format.Call, m.kind), uint64(m.stamp))
	for _, id := range m.ids {
		b = le.AppendUint64(b, id)
	}
	return b
}

func (q *question) append(b []byte) []byte {
	return appendText(le.AppendUint64(le.AppendUint64(append(b, format.Call, kindPoll), q.id), q.stamp), q.name)
}

func (a *answer) append(b []byte) []byte {
	b = append(le.AppendUint64(append(b, format.Call, kindAnswer), a.id), flag(a.agrees, 1))
	b = appendPosition(le.AppendUint64(b, a.claim.Group), a.claim.position)
	for _, node := range a.claim.Nodes {
		b = appendText(b, node)
	}
	return b
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func appendText(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// A decoder yields zeros once it has failed. The bodies it returns point into the message.
type decoder struct {
	rest []byte
	ok   bool
}

func newDecoder(msg []byte) decoder { return decoder{rest: msg, ok: true} }

func (d *decoder) require(condition bool) bool {
	d.ok = d.ok && condition
	return d.ok
}

func (d *decoder) u8() (v byte) {
	if d.require(len(d.rest) >= 1) {
		v, d.rest = d.rest[0], d.rest[1:]
	}
	return v
}

func (d *decoder) u64() (v uint64) {
	if d.require(len(d.rest) >= 8) {
		v, d.rest = le.Uint64(d.rest), d.rest[8:]
	}
	return v
}

func (d *decoder) text() (s string) {
	size, n := binary.Uvarint(d.rest)
	if d.require(n > 0 && size <= uint64(len(d.rest)-n)) {
		s, d.rest = string(d.rest[n:][:size]), d.rest[n:][size:]
	}
	return s
}

func (d *decoder) referral() (r database.Referral) {
	r.At.Index, r.At.Rescue, r.Backlog = d.u64(), d.u64(), d.u64()
	return r
}

func (d *decoder) position() receipts.Position {
	return receipts.Position{Term: d.u64(), Index: d.u64()}
}

func (d *decoder) kind() byte {
	d.require(d.u8() == format.Call)
	return d.u8()
}

func (d *decoder) call() (m callMessage) {
	c := &m.call
	m.id, c.Group, c.Epoch, c.Token.Digest = d.u64(), d.u64(), int64(d.u64()), auth.Digest(d.u64())
	c.Kind, c.Stage = database.Kind(d.u8()), database.Stage(d.u8())
	flags := d.u8()
	c.ReadOnly, c.System, c.OwnClient = flags&flagReadOnly != 0, flags&flagSystem != 0, flags&flagOwnClient != 0
	c.Service, c.NoDDL = flags&flagService != 0, flags&flagNoDDL != 0
	c.Key, m.onward = d.text(), d.text()
	if c.Stage == database.Visiting {
		c.Referral = d.referral()
	}
	if flags&flagTicket != 0 {
		c.Ticket = receipts.Ticket{ID: receipts.ID{Origin: d.u64(), Serial: d.u64()}, Position: d.position()}
	}
	if t := &c.Token; flags&flagToken != 0 {
		t.Stem, t.ExpiresAt, m.clock = auth.Digest(d.u64()), int64(d.u64()), int64(d.u64())
		own := d.u8()
		if t.EarlierAdmin = own&tokenEarlierAdmin != 0; own&tokenIssuer != 0 {
			t.Issuer = auth.Digest(d.u64())
		}
		d.require(t.ExpiresAt != 0)
	}
	if flags&flagFeed != 0 {
		c.Actor, c.FeedOrder = d.text(), d.text()
		d.require(c.Actor != "" || c.FeedOrder != "")
	}
	c.Body = d.rest
	d.require(c.Kind <= database.Socket && c.Stage <= database.Inquiring)
	return m
}

func (d *decoder) reply() (m replyMessage) {
	m.id, m.reply.Status = d.u64(), database.Status(d.u8())
	flags := d.u8()
	m.reply.Recorded = flags&flagRecorded != 0
	m.reply.Leader, m.reply.Message = d.text(), d.text()
	if m.reply.Status == database.Referred {
		m.reply.Referral = d.referral()
	}
	if flags&flagPosition != 0 {
		m.reply.Position = d.position()
	}
	m.reply.Body = d.rest
	d.require(m.reply.Status <= database.Void && flags&^(flagRecorded|flagPosition) == 0)
	return m
}

func (d *decoder) question() question { return question{id: d.u64(), stamp: d.u64(), name: d.text()} }

func (d *decoder) answer() (a answer) {
	a.id, a.agrees, a.claim.Group, a.claim.position = d.u64(), d.u8() != 0, d.u64(), d.position()
	for d.ok && len(d.rest) > 0 {
		a.claim.Nodes = append(a.claim.Nodes, d.text())
	}
	return a
}

func (d *decoder) note(kind byte) noteMessage {
	m := noteMessage{kind: kind, stamp: time.Duration(d.u64())}
	d.require(kindInquiry <= kind && kind <= kindBulkReport || kind == kindGone)
	for d.ok && len(d.rest) > 0 {
		m.ids = append(m.ids, d.u64())
	}
	return m
}
