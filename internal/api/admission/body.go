package admission

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// patience is how long a large body waits, unread, for room in the budget.
const patience = 5 * time.Second

// MaxBody returns the largest body, or WebSocket message, that a client may send.
func (g *Controller) MaxBody() int64 { return g.maxBody }

// ReadBody reads a body for a database within the limit and the budget. size is its length, or
// negative if that is unknown. Release the Hold once the call is answered, or refused. With a Problem, it returns
// the start of what it has taken from r, which is all of that if it found no room.
func (g *Controller) ReadBody(grant Grant, r io.Reader, size int64) ([]byte, Hold, *Problem) {
	if size < 0 {
		return g.readUnsized(grant, r)
	}
	if size > g.maxBody {
		return nil, Hold{}, g.tooLarge()
	}
	start, pass, p := g.takeIn(grant, r, size)
	if p != nil {
		return start, Hold{}, p
	}
	hold, p := g.Reserve(grant, size)
	if hold.pass = pass; p != nil {
		hold.Release()
		return start, Hold{}, p
	}
	body := make([]byte, size)
	for have := copy(body, start); have < len(body); {
		n, err := io.ReadFull(r, body[have:min(have+piece, len(body))])
		if have += n; err != nil {
			hold.Release()
			return startOf(body[:have]), Hold{}, unreadable(err)
		}
		pass.renew(size, readTime)
	}
	pass.arrived(size)
	return body, hold, nil
}

// Unsent is a body that its client sends only once it is read, and that is no step of a transaction.
type Unsent struct{ io.Reader }

func isUnsent(r io.Reader) bool {
	_, is := r.(Unsent)
	return is
}

// takeIn waits for a large body's turn, and reads only as much as shows whether it is a step of a transaction.
func (g *Controller) takeIn(grant Grant, r io.Reader, size int64) (start []byte, _ *pass, _ *Problem) {
	if size <= large {
		return nil, nil, nil
	}
	if p := g.confirm(grant); p != nil {
		return nil, nil, p
	}
	sent := int64(large) // what its connection costs
	if !isUnsent(r) {
		start, sent = make([]byte, Small), size
		if n, err := io.ReadFull(r, start); err != nil {
			return start[:n], nil, unreadable(err)
		}
	}
	finishes := (&database.Call{Body: start}).Finishes()
	pass := g.intake.enter(grant.Database, size, finishes)
	if pass == nil && g.intake.holdBack(sent) {
		pass = g.intake.enter(grant.Database, size, finishes)
	}
	if pass == nil {
		return start, nil, noRoom()
	}
	return start, pass, nil
}

// maxStep is the most that a body of unknown size is charged ahead of its bytes.
const maxStep = 1 << 20

// readUnsized charges the body as it arrives.
func (g *Controller) readUnsized(grant Grant, r io.Reader) ([]byte, Hold, *Problem) {
	start, err := readSmall(io.LimitReader(r, min(Small, g.maxBody)+1))
	size := int64(len(start))
	switch {
	case err != nil:
		return startOf(start), Hold{}, unreadable(err)
	case size > g.maxBody:
		return startOf(start), Hold{}, g.tooLarge()
	case size <= Small:
		return start, Hold{}, nil
	}
	if p := g.confirm(grant); p != nil {
		return start, Hold{}, p
	}
	parts, hold, wait := [][]byte{start}, Hold{budget: &g.bodies, database: grant.Database}, patience
	for err == nil && size <= g.maxBody {
		next := min(size+min(size, maxStep), g.maxBody)
		if size > large && hold.pass == nil { // it waits like a step of a transaction, since a refusal would end its socket
			if hold.pass = g.intake.enter(grant.Database, piece, true); hold.pass == nil {
				return slices.Concat(parts...), hold, noRoom()
			}
		}
		if !hold.grow(next-hold.size, g.maxBody-next, &wait) {
			return slices.Concat(parts...), hold, noRoom()
		}
		part, n := make([]byte, next+1-size), 0 // the last byte shows whether there is more
		for more := 0; err == nil && n < len(part); n += more {
			more, err = r.Read(part[n:]) // io.ReadFull would not tell a body's end from its loss
		}
		parts, size = append(parts, part[:n]), size+int64(n)
		if size%piece < int64(n) {
			hold.pass.renew(size, readTime)
		}
	}
	switch {
	case size > g.maxBody:
		hold.Release()
		return startOf(start), Hold{}, g.tooLarge()
	case err != io.EOF:
		hold.Release()
		return startOf(start), Hold{}, unreadable(err)
	}
	hold.Shrink(size)
	hold.pass.arrived(size)
	return slices.Concat(parts...), hold, nil
}

// startOf returns as much of a body as needs no Hold.
func startOf(body []byte) []byte { return bytes.Clone(body[:min(len(body), Small)]) }

var scratch = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, Small+1+bytes.MinRead)) }}

// readSmall is io.ReadAll with one allocation of the right size.
func readSmall(r io.Reader) ([]byte, error) {
	b := scratch.Get().(*bytes.Buffer)
	defer scratch.Put(b)
	b.Reset()
	_, err := b.ReadFrom(r)
	return bytes.Clone(b.Bytes()), err
}

// Reserve waits for room for a body.
func (g *Controller) Reserve(grant Grant, size int64) (Hold, *Problem) {
	if size <= Small {
		return Hold{}, nil
	}
	if p := g.confirm(grant); p != nil {
		return Hold{}, p
	}
	hold, ok := g.bodies.take(grant.Database, size, patience)
	if !ok {
		return Hold{}, noRoom()
	}
	return hold, nil
}

// Refuse answers a call for which ReadBody has found no room, given the start of its body in x and the rest. One that continues a stream
// is refused like any other, since clients may leave their transaction after an HTTP error, and
// since an earlier attempt may have committed it.
func (g *Controller) Refuse(x *Exchange, body io.Reader) Response {
	// Our own clients put their baton first, and outside a transaction they take an HTTP error like any refusal.
	if x.OwnClient && !stream.InTransaction(hrana.FindBaton(bytes.NewReader(x.Body), Small)) && (len(x.Body) >= Small || isUnsent(body)) {
		return Response{Problem: noRoom(), Pause: largePause}
	}
	outline, requests, continues := hrana.Outline(io.LimitReader(io.MultiReader(bytes.NewReader(x.Body), body), g.maxBody), Small)
	switch {
	case !continues:
		return Response{Problem: noRoom(), Pause: largePause}
	case outline == nil:
		return Response{Problem: OutcomeUnknown.Because(
			"cannot tell now whether the transaction has committed; ask again: %s", crowded)}
	}
	x.Body, x.outlined, x.start = outline, requests, time.Now()
	r := g.Answer(x, database.Reply{Status: database.NotApplied, Message: crowded})
	r.Pause = largePause
	return r
}

// AnswerUnsent answers a call that was not submitted with a response that was made here.
func (g *Controller) AnswerUnsent(x *Exchange, response []byte) Response {
	x.start = time.Now()
	return g.Answer(x, database.Reply{Status: database.OK, Body: response})
}

func (g *Controller) tooLarge() *Problem {
	return TooLarge.Because("a request can have at most %d bytes; split it, or import a file",
		g.maxBody)
}

const crowded = "too many large requests are in flight at this node; retry shortly"

func noRoom() *Problem { return NotApplied.Because(crowded) }

func unreadable(err error) *Problem {
	return BadRequest.Because("the body did not arrive in full (%v); send it again", err)
}

// TransferTime is how long a client may take to send or to read so many bytes.
func TransferTime(size int64) time.Duration {
	const slowest = 256 << 10 // bytes a second
	return 30*time.Second + time.Duration(size/slowest)*time.Second
}

// BatonAfterRefusal returns the baton to go on with after a call that has got a Problem.
func (g *Controller) BatonAfterRefusal(x *Exchange) []byte {
	refusal, _ := database.BriefFailure(g.call(x), 0, hrana.CodeNotApplied, "")
	return hrana.BatonOf(refusal, false)
}

// Bar refuses a call that begins a transaction which its client cannot have.
func (g *Controller) Bar(x *Exchange, why string) Response {
	return g.AnswerUnsent(x, database.Bar(g.call(x), BadRequest.Code, why))
}

// ReadOnly reports whether the grant allows no write.
func (g Grant) ReadOnly() bool { return g.readOnly }
