package socket

import (
	"bytes"
	"context"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// pongPatience bounds how long a stream waits to learn what its client has sent.
const pongPatience = time.Second

const batchStart = `{"type":"batch"`

// closesAfter reports whether the client has closed the stream behind these jobs, whose call has that body. execute()
// and executeMultiple() do so in a message of its own. Where it matters, a ping shows whether that is on its way.
// A batch is spared the round trip, since that is how transaction() begins.
func (s *stream) closesAfter(jobs []*job, body []byte) bool {
	if s.baton == nil && s.peek() == nil && !bytes.HasPrefix(jobs[0].Request, []byte(batchStart)) &&
		(&database.Call{Kind: database.Socket, Body: body}).Intent().MindsClose() {
		s.conn.roundTrip()
	}
	next := s.peek()
	return next != nil && next.Type == hrana.MsgCloseStream
}

// roundTrip returns once all is queued that the client had sent when it read what has been written so far.
func (c *conn) roundTrip() {
	pong := make(chan error, 1)
	go func() {
		// It has more time, since a ping that runs out of it while it is being written closes the socket.
		ctx, cancel := context.WithTimeout(context.Background(), helloTimeout)
		defer cancel()
		pong <- c.ws.Ping(ctx)
	}()
	select {
	case <-pong:
	case <-time.After(pongPatience):
	}
}

func (s *stream) peek() *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return nil
	}
	return s.queue[0]
}
