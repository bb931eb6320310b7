package wire

import (
	"bytes"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
	"github.com/flotilla-db/flotilla/internal/pages"
)

func (f *Frame) encode() []byte {
	b := f.Header.Append(nil)
	for _, it := range f.Items {
		b = it.Append(b)
	}
	return b
}

// Whatever decodes must survive another round trip unchanged.
func FuzzDecode(f *testing.F) {
	app := RaftMessage{NewMessage(pb.MsgApp, 1, 2, 3)}
	app.Entries = []*pb.Entry{entries.New(1, 3, pb.EntryNormal, []byte("delta"))}
	config := membership.Founding(membership.Config{Name: "db", Members: []membership.Member{{Node: "a"}}})
	config.Terms = []membership.TermStart{{Index: 2, Before: 1, Term: 70}}
	header := Header{Flags: FlagBusy, Vouched: witness.Standing{Boot: 5}, Usage: Usage{50, 9, 7, 300}}
	header.Declaration, header.Marks = []byte{1, 0, 0}, []witness.Mark{{Standing: header.Vouched, Shared: true}}
	header.Seen = witness.Sightings{{Incarnation: 3, Boot: 4, Position: 5}}
	header.Former, header.Kept, header.Counted, header.Asked, header.Echoed = 1, 2, 3, 4, 5
	for _, body := range []Body{
		app, Absent{}, Removed{}, Probe{}, Stranded{}, Led{1}, Offer{Term: 2, Bytes: 9, Kept: 7, Commit: 8},
		Pull{ID: 1, After: 5, Blank: true}, LogPiece{ID: 1, Message: app},
		Decline{1, true}, Committed{3, 2, 1}, Bridge{2}, RoomRequest{1, 2, 3, true}, RoomReply{1, true},
		NoRoom{4, true}, SaveCommit{5}, CommitSaved{5}, NoFile{}, Skip{1, 2, 3, 4, config, true},
		Invite{9, true}, Accept{}, Answer{Boot: 7}, Answer{7, header.Seen},
		AskEnds{5}, Ends{5, []End{{1, 2, 3, 4}}}, Farewell{}, AskPage{3, 4}, Page{[]byte("page")},
		Removed{true, config.Lineage()}, Offer{Lineage: config.Lineage()}, Offer{File: true},
		Pull{Most: 4, Term: 2, Hashes: true}, Pull{Ranges: []pages.Range{{Offset: 1, Length: 2}, {Offset: 8, Length: 1}}},
		Absent{Ended: true},
		FilePiece{ID: 1, Copy: FileCopy{Index: 4, Config: config}, Data: []byte("page")},
	} {
		encoded := (&Frame{Header: header, Items: []Item{{9, 1, 2, body}}}).encode()
		if frame, err := Decode(encoded); err != nil || !bytes.Equal(frame.encode(), encoded) {
			f.Fatalf("%T does not survive the wire: %v", body, err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, err := Decode(b)
		if err != nil {
			return
		}
		again, err := Decode(frame.encode())
		if err != nil || !bytes.Equal(again.encode(), frame.encode()) {
			t.Fatalf("%v came back as %v: %v", frame, again, err)
		}
	})
}

func TestPeersCannotSendLocalMessages(t *testing.T) {
	for _, kind := range []pb.MessageType{pb.MsgHup, pb.MsgProp, pb.MsgSnap, pb.MsgStorageApply} {
		frame := Frame{Items: []Item{{9, 1, 2, RaftMessage{NewMessage(kind, 1, 2, 3)}}}}
		if _, err := Decode(frame.encode()); err == nil {
			t.Errorf("%v was let through", kind)
		}
	}
}

func TestDataIsCopiedAndNeverDescribed(t *testing.T) {
	encoded := (&Frame{Items: []Item{{9, 1, 2, FilePiece{Data: []byte("secret")}}}}).encode()
	frame, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	clear(encoded)
	data, text := frame.Items[0].Body.(FilePiece).Data, frame.String()
	if string(data) != "secret" || strings.Contains(text, "secret") {
		t.Errorf("data %q, described as %s", data, text)
	}
}
