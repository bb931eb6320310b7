package socket

import (
	"bufio"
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
	_, err := c.k.out.Write(b)
	if err == nil && (!c.k.holding.Load() || len(b) > 0 && b[0] == closeFrame) {
		err = c.k.out.Flush()
	}
	return len(b), err
}
