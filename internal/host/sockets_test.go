package host

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// BorrowLinks has the rounds read them however many CPUs there are.
func (h *Host) BorrowLinks() { h.borrow(h.transport.Intake()) }

func TestTheLoopDoesNotWaitForRoomInItsOwnInbox(t *testing.T) {
	var ends [2]*transport.Transport
	for i, name := range []string{"a", "b"} {
		var err error
		if ends[i], err = transport.Listen(transport.Options{Name: name, Listen: "127.0.0.1:0"}); err != nil {
			t.Fatal(err)
		}
		defer ends[i].Close()
		ends[i].SetCluster("test")
	}
	fs, err := disk.NewOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	h, err := Open(Options{Name: "a", FS: fs, Transport: ends[0], LogLimit: 32 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	h.Start(func() {})
	h.BorrowLinks()
	onLoop := make(chan bool)
	ends[0].Handle(transport.Calls, func(from string, frame []byte) {
		h.mu.Lock()
		h.inboxBytes = maxInbox + 1
		h.mu.Unlock()
		h.Kick()
		h.receive(from, frame)
		onLoop <- h.sockets.reading.Load()
	})
	frame := wire.Header{}.Append(nil)
	if _, err := wire.Decode(frame); err != nil {
		t.Fatal(err)
	}
	ends[1].SetAddress("a", ends[0].Addr())
	for done := false; !done; done = <-onLoop {
		ends[1].Send("a", transport.Calls, frame)
		ends[1].Flush()
	}
}
