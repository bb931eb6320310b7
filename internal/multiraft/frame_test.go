package multiraft

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func (f *Frame) encode() []byte {
	b := f.header.append(nil)
	for _, it := range f.items {
		b = it.append(b)
	}
	return b
}

// Whatever decodes must survive another round trip unchanged.
func FuzzDecodeFrame(f *testing.F) {
	app := raftMessage{newMessage(pb.MsgApp, 1, 2, 3)}
	app.Entries = []*pb.Entry{newEntry(1, 3, pb.EntryNormal, []byte("delta"))}
	config := Config{Name: "db", Members: []Member{{1, "a", 7, true}}, Want: []string{"a"}}
	for _, body := range []body{
		app, absent{}, removed{}, probe{}, stranded{}, led{1}, offer{term: 2, bytes: 9},
		pull{id: 1, after: 5, blank: true}, logPiece{id: 1, message: app},
		decline{1}, committed{3, 2, 1}, bridge{2},
		filePiece{id: 1, copy: fileCopy{index: 4, config: config}, data: []byte("page")},
	} {
		encoded := (&Frame{items: []item{{9, 1, 2, body}}}).encode()
		if frame, err := DecodeFrame(encoded); err != nil || !bytes.Equal(frame.encode(), encoded) {
			f.Fatalf("%T does not survive the wire: %v", body, err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, err := DecodeFrame(b)
		if err != nil {
			return
		}
		again, err := DecodeFrame(frame.encode())
		if err != nil || !bytes.Equal(again.encode(), frame.encode()) {
			t.Fatalf("%v came back as %v: %v", frame, again, err)
		}
	})
}
