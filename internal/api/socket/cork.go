package socket

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
)

// maxCorked is how much a cork holds back at most.
const maxCorked = 2 << 10

// closeFrame is the first byte of one. The library writes no message after it, so it cannot wait for any.
const closeFrame = 0x88

// A cork lets answers that are ready together leave in one write, as those to a statement and to the closing
// of its stream nearly always are. The library flushes each message, and writes are a socket's largest cost.
type cork struct {
	http.ResponseWriter
	out     *bufio.Writer // the library's lock on writing guards it
	holding atomic.Bool   // another message is certain to follow at once
	// While mark is set, a message is about to end with lastFragment, and a ping with the mark goes just before
	// that. The library cannot place one. What is written until then stays in gathered, under the same lock.
	mark      atomic.Int64
	gathered  []byte
	confirmed atomic.Int64 // the latest mark that has come back
}

const (
	lastFragment = "\x80\x00" // an empty one
	pingFrame    = 0x89
	markFormat   = "answer %d"
)

func (k *cork) notePong(_ context.Context, payload []byte) {
	var mark int64
	if _, err := fmt.Sscanf(string(payload), markFormat, &mark); err == nil {
		k.confirmed.Store(mark)
	}
}

// withPing returns nil until b ends the message.
func (k *cork) withPing(b []byte) []byte {
	k.gathered = append(k.gathered, b...)
	before, ends := bytes.CutSuffix(k.gathered, []byte(lastFragment))
	if !ends {
		return nil
	}
	k.gathered = nil
	payload := fmt.Sprintf(markFormat, k.mark.Swap(0))
	return append(append(before, pingFrame, byte(len(payload))), payload+lastFragment...)
}

// Hijack gives the library a connection whose writes pass the cork.
func (k *cork) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(k.ResponseWriter).Hijack()
	if err == nil {
		err = buffered.Flush()
		k.out = bufio.NewWriterSize(conn, maxCorked)
		buffered.Writer.Reset(corked{k})
	}
	return conn, buffered, err
}

type corked struct{ k *cork }

func (c corked) Write(b []byte) (int, error) {
	all := b
	if c.k.mark.Load() != 0 {
		all = c.k.withPing(b)
	}
	_, err := c.k.out.Write(all)
	if err == nil && (!c.k.holding.Load() || len(b) > 0 && b[0] == closeFrame) {
		err = c.k.out.Flush()
	}
	return len(b), err
}
