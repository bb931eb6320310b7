package workaround

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"net/http"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stock"
)

// A client that wants only the first of many rows closes its connection, and one that has read them all
// keeps it for its next call. So the last byte of such an answer waits: what ends before it was left by
// choice, and what ends after it may have taken a call along.
const (
	// skimTime is how long it waits, beyond the time that the client has last taken between two calls.
	skimTime = 100 * time.Millisecond
	// firstSkimTime is the same until a host has been seen to read many rows to their end, which counts for
	// readerFor. A client that leaves them never waits, so it costs nothing to allow for one that is starved.
	firstSkimTime = time.Second
	readerFor     = 30 * 24 * time.Hour
	// briefSkimTime is the same on a connection whose client has been seen to read many rows to their end.
	briefSkimTime = 10 * time.Millisecond
	maxTurnaround = 250 * time.Millisecond
)

// An answer is the latest on a connection.
type answer struct {
	bound    bool // its baton names the connection
	left     unread
	rows     statement // 0 if left is noRows
	progress progress
	sentAt   time.Time
}

type progress uint8

const (
	sending progress = iota // the client cannot have all of it
	sent
	probed // the client has gone on over another connection, and is asked about this one
)

// A statement is a hash of a text, its database and its client's host.
type statement uint64

func statementOf(v Visit, call []byte) statement {
	h := fnv.New64a()
	fmt.Fprintf(h, "%s %s ", hostOf(v.Conn), v.Request.URL.Path)
	h.Write(sqlOf(call))
	return statement(h.Sum64() | 1)
}

// sqlOf returns the first text in a native client's call, with JSON's escapes left in.
func sqlOf(call []byte) []byte {
	_, sql, _ := bytes.Cut(call, []byte(`"sql":"`))
	sql, _, _ = bytes.Cut(sql, []byte(`","`))
	return sql
}

// Writer returns where to write the response that [Tracker.Do] has given, in one piece.
func (t *Tracker) Writer(w http.ResponseWriter, v Visit, client stock.Client) http.ResponseWriter {
	if client != stock.Native {
		return w
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.direct[v.Conn]
	if c == nil || !c.last.bound {
		return w
	}
	w.Header().Del("Connection") // a node that stops sends this client away only between transactions
	b := &boundWriter{ResponseWriter: w, tracker: t, conn: c, request: v.Request}
	switch {
	case c.last.left != manyRows:
	case c.readsAll:
		b.pause = c.turnaround + briefSkimTime
	case t.readers.has(hostOf(c), false):
		b.pause = c.turnaround + skimTime
	default:
		b.pause = c.turnaround + firstSkimTime
	}
	return b
}

// A boundWriter writes an answer within a transaction, and notes when the client can have all of it.
type boundWriter struct {
	http.ResponseWriter
	tracker *Tracker
	conn    *directConn
	request *http.Request
	pause   time.Duration // before the last byte
}

func (b *boundWriter) Unwrap() http.ResponseWriter { return b.ResponseWriter }

func (b *boundWriter) Write(body []byte) (n int, err error) {
	if b.pause > 0 {
		if n, err = b.ResponseWriter.Write(body[:len(body)-1]); err != nil {
			return n, err
		}
		if err := http.NewResponseController(b.ResponseWriter).Flush(); err != nil {
			return n, err
		}
		select {
		case <-b.request.Context().Done():
			return n, b.request.Context().Err()
		case <-time.After(b.pause):
		}
	}
	b.tracker.mu.Lock()
	b.conn.last.progress, b.conn.last.sentAt = sent, time.Now()
	b.tracker.mu.Unlock()
	rest, err := b.ResponseWriter.Write(body[n:])
	return n + rest, err
}
