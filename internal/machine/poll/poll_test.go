package poll

import (
	"net"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAWaiterWakesAtItsTimeAndMissesNoRing(t *testing.T) {
	w := must(NewWaiter())
	defer w.Close()
	for _, wait := range []time.Duration{-time.Second, 100 * time.Microsecond, 20 * time.Millisecond} {
		wakings := 0
		for due := time.Now().Add(wait); wakings == 0 || time.Now().Before(due); wakings++ {
			w.Wait(due)
		}
		if wakings > 10 {
			t.Errorf("it woke %d times in %v", wakings, wait)
		}
	}
	for range 2000 {
		go w.Ring()
		w.Wait(time.Now().Add(time.Hour))
	}
}

// A listener passes on each byte of one connection.
type listener struct {
	conn  *Conn
	heard chan byte
}

func (l *listener) Turn(news []Event) bool {
	for _, event := range news {
		l.conn.Note(event)
		for b := []byte{0}; ; l.heard <- b[0] {
			if _, err := l.conn.Read(b); err != nil {
				break
			}
		}
	}
	return false
}

func (*listener) Output()             {}
func (*listener) Rest() time.Duration { return 0 }

func serve(t *testing.T, period time.Duration) (_ *Service, say func(byte), heard chan byte) {
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	client := must(net.Dial("tcp", port.Addr().String()))
	l := &listener{&Conn{Conn: must(port.Accept())}, make(chan byte, 1)}
	s := must(NewService(l))
	must(0, l.conn.Detach())
	must(0, s.Add(l.conn))
	s.Start(period)
	t.Cleanup(func() { s.Close(); l.conn.Close(); client.Close() })
	return s, func(b byte) { must(client.Write([]byte{b})) }, l.heard
}

func TestNoNewsIsLostBetweenAServiceAndItsBorrower(t *testing.T) {
	s, say, heard := serve(t, time.Hour)
	w := must(NewWaiter())
	defer w.Close()
	for i := range byte(200) {
		s.Lend(w.Ring, w.Ring)
		say(i)
		for s.Turn() && len(heard) == 0 {
			w.Wait(time.Now().Add(10*time.Millisecond), s.Set) // its last turn of its own may take the byte
		}
		first := <-heard
		say(^i)
		s.Reclaim()
		if second := <-heard; first != i || second != ^i || s.Turn() {
			t.Fatalf("in round %d it heard %d and %d, or the loan went on", i, first, second)
		}
	}
}

func TestAServiceGoesOnWhileItsBorrowerIsHeldUp(t *testing.T) {
	s, say, heard := serve(t, time.Millisecond)
	s.Lend(func() {}, func() {})
	for i := range byte(20) {
		s.Turn()
		if say(i); <-heard != i {
			t.Fatal("it heard something else")
		}
	}
}

func TestAConnectionThatWasResetKeepsItsAddress(t *testing.T) {
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	client := must(net.Dial("tcp", port.Addr().String())).(*net.TCPConn)
	c := &Conn{Conn: must(port.Accept())}
	defer c.Close()
	must(0, c.Detach())
	must(0, client.SetLinger(0))
	must(0, client.Close())
	for err := error(nil); err == nil; {
		_, err = syscall.Getpeername(c.FD())
	}
	if err := c.Attach(); c.RemoteAddr() == nil {
		t.Errorf("it has none after Attach, which returned %v", err)
	}
}
