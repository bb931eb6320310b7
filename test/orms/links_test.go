package orms

import (
	"flag"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/test/harness"
)

var linkDelay = flag.Duration("link", 0, "what a benchmark's links add each way, between nodes and to clients")

// startDistant starts three nodes whose ports are each behind a relay, if there is a delay.
func startDistant(b *testing.B) *harness.Cluster {
	c := harness.Prepare(b, harness.Options{})
	for _, n := range c.Nodes {
		for port, address := range map[string]string{"http": n.HTTP, "peer": n.Peer} {
			if *linkDelay > 0 {
				behind := c.FreeAddress()
				n.Flags = append(n.Flags, "--"+port, behind, "--advertise-"+port, address)
				listener := must(net.Listen("tcp", address))
				b.Cleanup(func() { listener.Close() })
				go relay(listener, behind)
			}
		}
		n.Start()
	}
	c.Init()
	return c
}

func relay(listener net.Listener, to string) {
	for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
		if out, err := net.Dial("tcp", to); err != nil {
			in.Close()
		} else {
			go delay(in, out)
			go delay(out, in)
		}
	}
}

// delay holds each piece back, and not those behind it.
func delay(from, to net.Conn) {
	type piece struct {
		due  time.Time
		data []byte
	}
	line := make(chan piece, 1024)
	go func() {
		defer to.Close()
		for p := range line {
			for wait := time.Until(p.due); wait > 0; wait = time.Until(p.due) {
				length := unix.NsecToTimespec(int64(wait))
				_ = unix.Nanosleep(&length, nil) // Go's own timers round up to a millisecond
			}
			to.Write(p.data)
		}
	}()
	defer close(line)
	buffer := make([]byte, 64<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		line <- piece{time.Now().Add(*linkDelay), append([]byte(nil), buffer[:n]...)}
	}
}
