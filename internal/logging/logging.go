// Package logging keeps a node independent of whoever reads its log. No write to the log waits or
// fails: what the reader does not take is dropped, and counted. Only the lines of the audit log are kept for it.
package logging

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// queueLimit holds some thousands of lines, which is more than any failure logs at once.
	queueLimit = 1 << 20
	// flushLimit is how long a process that is about to exit waits for the reader.
	flushLimit = time.Second
)

var dropped atomic.Uint64

// Dropped returns how many lines the process has lost.
func Dropped() uint64 { return dropped.Load() }

// A Queue is a writer that never blocks. Each Write reaches its output whole and in order, or not
// at all. It is safe for concurrent use.
type Queue struct {
	out    io.Writer
	logger atomic.Pointer[slog.Logger] // tells of drops

	mu      sync.Mutex
	lines   [][]byte
	size    int           // of lines, and of those that drain has taken from it
	drained chan struct{} // closed when drain returns; nil while it does not run
	told    uint64        // of dropped; belongs to drain
}

// NewQueue returns a queue in front of out.
func NewQueue(out io.Writer) *Queue { return &Queue{out: &serial{out: out}, told: Dropped()} }

// serial lets an [Audit] share a queue's output.
type serial struct {
	sync.Mutex
	out io.Writer
}

func (s *serial) Write(lines []byte) (int, error) {
	s.Lock()
	defer s.Unlock()
	return s.out.Write(lines)
}

// TellDrops has the number of dropped lines logged once the reader is back.
func (q *Queue) TellDrops(logger *slog.Logger) { q.logger.Store(logger) }

// Write always succeeds.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size > 0 && q.size+len(line) > queueLimit {
		dropped.Add(1)
		return len(line), nil
	}
	q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for lines := q.take(); lines != nil; lines = q.take() {
		var err error
		for _, line := range lines {
			if _, err = q.out.Write(line); err != nil {
				dropped.Add(1)
			}
			q.mu.Lock()
			q.size -= len(line)
			q.mu.Unlock()
		}
		if logger, n := q.logger.Load(), Dropped(); err == nil && logger != nil && n > q.told {
			logger.Error("log lines were dropped, because nothing read them", "lines", n-q.told)
			q.told = n
		}
	}
}

// take returns the waiting lines. If there are none, drain must return.
func (q *Queue) take() (lines [][]byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if lines, q.lines = q.lines, nil; lines == nil {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

// Flush waits until the queue is empty, but for a second at most.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushLimit):
		}
	}
}
