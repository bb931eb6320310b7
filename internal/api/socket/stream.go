package socket

import (
	"bytes"
	"slices"
	"strconv"
	"sync"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// job is a request that waits its turn on a stream.
type job struct {
	hrana.Message
	hold   admission.Hold // covers a large frame
	room   admission.Hold // covers the rest of its cost, until its answer is written
	grant  admission.Grant
	stored [][]byte // a store_sql request for each of SQLIDs
	cursor *cursor  // that the request opens, reads or closes

	// refused is why it has no grant. It still takes its turn, which ends its stream's transaction.
	refused  *admission.Problem
	answered bool
}

func (j *job) needsLeader() bool { return j.Request != nil }

// keep takes the job's room for something of that size that outlives it.
func (j *job) keep(size int) (room admission.Hold) {
	room, j.room = j.room, admission.Hold{}
	room.Shrink(int64(size))
	return room
}

func (j *job) size() int {
	size := len(j.Request)
	for _, store := range j.stored {
		size += len(store)
	}
	return size
}

// stream runs its requests in order, with at most one call in flight.
type stream struct {
	conn   *conn
	cursor *cursor // the open one, as the session sees it
	room   admission.Hold

	mu      sync.Mutex
	queue   []*job // bounded by the socket's slots
	running bool   // a goroutine is in run; true whenever queue is not empty

	// These belong to that goroutine.
	baton         []byte          // nil before the first call
	grant         admission.Grant // of the last call
	inTransaction bool            // false only if the leader holds nothing for the baton
	lost          bool            // the leader has closed the stream, or a panic has
	reply         admission.Hold  // of the call in flight, until its last answer has it
}

func (s *stream) enqueue(j *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, j)
	if !s.running {
		s.running = true
		s.conn.runners.Go(s.run)
	}
}

func (s *stream) run() {
	for jobs := s.next(); jobs != nil; jobs = s.next() {
		panicked := s.conn.panics(func() {
			if jobs[0].needsLeader() {
				s.call(&jobs)
			} else {
				s.local(jobs[0])
			}
		})
		s.lost = s.lost || panicked
		for _, j := range jobs {
			if !j.answered {
				s.answer(j, failure(hrana.CodeOutcomeUnknown, metBug))
			}
			j.hold.Release()
		}
		s.reply.Release()
	}
}

func (s *stream) answer(j *job, a hrana.RawAnswer, holds ...admission.Hold) {
	s.conn.out <- &outgoing{message: a.Message(j.RequestID), holds: append(holds, j.room)}
	j.answered = true
}

// next takes the next job. Small requests that have piled up behind it come along, so that a
// client that does not wait for answers does not pay a round of replication for each.
func (s *stream) next() []*job {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		s.queue, s.running = nil, false
		return nil
	}
	first, n := s.queue[0], 1
	for size := first.size(); first.needsLeader() && n < len(s.queue); n++ {
		j := s.queue[n]
		if size += j.size(); size > admission.Small || j.Type != hrana.MsgOnStream || j.grant != first.grant {
			break
		}
	}
	jobs := slices.Clone(s.queue[:n])
	s.queue = slices.Delete(s.queue, 0, n)
	return jobs
}

// local runs and answers a job that is no call.
func (s *stream) local(j *job) {
	if j.Type == hrana.MsgFetchCursor {
		j.cursor.fetch(j)
		return
	}
	answer, holds := ok("close_cursor"), []admission.Hold(nil)
	if j.cursor != nil {
		holds = j.cursor.close()
	}
	if j.Type == hrana.MsgCloseStream {
		s.close()
		answer = ok("close_stream")
	}
	s.answer(j, answer, holds...)
}

// call runs the jobs as one pipeline call, and leaves in the list those that are its to answer.
// The ones that the leader deferred go back to the front of the queue.
func (s *stream) call(list *[]*job) {
	jobs := *list
	answers := s.ask(jobs)
	if n := slices.IndexFunc(answers, deferred); n > 0 {
		s.mu.Lock()
		s.queue, jobs = slices.Concat(jobs[n:], s.queue), jobs[:n]
		s.mu.Unlock()
		*list = jobs
	}
	for i, j := range jobs {
		var last admission.Hold // all answers point into one reply, which lives as long as the last
		if i == len(jobs)-1 {
			last = s.reply
		}
		if j.Type == hrana.MsgOpenCursor {
			answers[i], last = j.cursor.fill(answers[i], last, j.keep(admission.Small)), admission.Hold{}
		}
		s.answer(j, answers[i], last)
	}
	s.reply = admission.Hold{}
}

func deferred(raw hrana.RawAnswer) bool {
	if raw.Error == nil {
		return false
	}
	a, err := raw.Parse()
	return err == nil && a.Err != nil && a.Err.Code == database.CodeDeferred
}

// ask returns an answer for each job.
func (s *stream) ask(jobs []*job) []hrana.RawAnswer {
	all := func(a hrana.RawAnswer) []hrana.RawAnswer {
		return slices.Repeat([]hrana.RawAnswer{a}, len(jobs))
	}
	body, requests := s.pipeline(jobs)
	// The first is never deferred. Its frame can go, so that the hold on that covers the body.
	jobs[0].Request, jobs[0].SQL, jobs[0].Token = bytes.Clone(jobs[0].Request[:min(len(jobs[0].Request), len(batchStart))]), nil, nil
	refuse := func(p *admission.Problem) []hrana.RawAnswer {
		s.baton = s.conn.server.controller.BatonAfterRefusal(&admission.Exchange{Kind: database.Socket, Body: body})
		return all(refusal(p))
	}
	switch {
	case jobs[0].refused != nil:
		return refuse(jobs[0].refused)
	case s.lost:
		return all(failure("STREAM_CLOSED", "the server has closed this stream; open another"))
	case s.conn.broken.Load(), s.conn.server.draining.Err() != nil && !s.inTransaction:
		return all(failure(hrana.CodeNotApplied, "this node is shutting down; connect to another"))
	}
	s.grant = jobs[0].grant
	if jobs[0].Type == hrana.MsgOpenCursor { // which is alone, since its stream takes no other request
		body = database.MarkCursor(body)
	} else if s.closesAfter(jobs, body) {
		body = database.MarkLast(body)
	}
	response := s.do(body)
	if response.Problem != nil {
		return refuse(response.Problem)
	}
	s.reply = response.Hold
	baton, results, err := split(response.Whole(), jobs)
	if err != nil || len(results) != requests {
		s.lost = true
		return all(failure(hrana.CodeOutcomeUnknown, "the leader's answer could not be read"))
	}
	state, _ := results[requests-1].Parse()
	if state.Err == nil {
		s.lost = baton == nil
		s.setInTransaction(!state.IsAutocommit)
	} else if baton == nil && s.baton != nil {
		s.lost = true // and must not go on as a new stream, outside its transaction
	}
	s.baton = bytes.Clone(baton)

	answers := make([]hrana.RawAnswer, len(jobs))
	for i, j := range jobs {
		answers[i], results = results[len(j.stored)], results[2*len(j.stored)+1:]
	}
	return answers
}

// split takes apart the response to a [stream.pipeline].
func split(body []byte, jobs []*job) (baton []byte, _ []hrana.RawAnswer, _ error) {
	if stored := len(jobs[0].stored); len(jobs) == 1 {
		return hrana.SplitAround(body, stored, stored+1)
	}
	return hrana.SplitResponse(body)
}

// pipeline returns the body of the call, and how many requests it has. Stored SQL belongs to the
// socket, so the leader gets it just before each request and forgets it just after. The last
// request asks whether a transaction is open.
func (s *stream) pipeline(jobs []*job) (body []byte, requests int) {
	size := 0
	for _, j := range jobs {
		size += j.size() + perStored*len(j.stored) + 1
	}
	body = s.beginBody(size)
	for _, j := range jobs {
		for _, store := range j.stored {
			body = append(append(body, store...), ',')
		}
		body = append(append(body, j.Request...), ',')
		for _, id := range j.SQLIDs {
			body = append(body, `{"type":"close_sql","sql_id":`...)
			body = append(strconv.AppendInt(body, int64(id), 10), "},"...)
		}
		requests += 2*len(j.stored) + 1
	}
	return append(body, `{"type":"get_autocommit"}]}`...), requests + 1
}

// What a call has beside its requests and its baton is under perCall bytes, and perStored for each text.
const perCall, perStored = 96, 48

func (s *stream) beginBody(size int) []byte {
	body := append(make([]byte, 0, size+len(s.baton)+perCall), '{')
	if s.baton != nil {
		body = append(hrana.AppendString(append(body, `"baton":`...), s.baton), ',')
	}
	return append(body, `"requests":[`...)
}

func (s *stream) do(body []byte) admission.Response {
	return s.conn.server.controller.Do(&admission.Exchange{
		Grant: s.grant, Kind: database.Socket, Body: body, From: s.conn.from, OwnClient: s.conn.ownClient,
		Gone: &s.conn.broken,
	})
}

func (s *stream) setInTransaction(open bool) {
	switch {
	case open && !s.inTransaction:
		s.conn.transactions.Add(1)
	case !open && s.inTransaction:
		s.conn.transactions.Add(-1)
	}
	s.inTransaction = open
}

func (s *stream) close() {
	s.rollBack()
	s.room.Release()
}

// rollBack ends an open transaction; outside one the baton is all there is of the stream. If
// the call is lost, the leader rolls back once the transaction has been idle for long enough.
func (s *stream) rollBack() {
	if s.inTransaction && s.baton != nil {
		response := s.do(append(s.beginBody(0), `{"type":"close"}]}`...))
		response.Hold.Release()
	}
	s.setInTransaction(false)
}
