package salvage

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

func (d *db) setAside() (*Shelf, datadir.Copy) {
	d.sync()
	check(d.mem.MkdirAll("tmp"))
	return NewShelf(d.mem, "tmp"), must(datadir.New(d.mem, d.pool).Keep(d.stream.Extract(), "a test", time.Now()))
}

func rebuilt(s *Shelf, c datadir.Copy, history ...membership.TermStart) (content []byte, at uint64, _ error) {
	err := s.Rebuild(c, history, func(file *io.SectionReader, settings multiraft.Settings) error {
		content, at = must(io.ReadAll(file)), settings.Origin.Index
		return nil
	})
	return content, at, err
}

// A replica learns of a commit after the client does, so only the group's history rules an entry out.
func TestARescueKeepsEveryWriteThatIsNotRuledOut(t *testing.T) {
	d := newNode(1).create(1, "acme", 30000)
	d.commit(d.write())
	d.checkpoint()
	committed, second, last := d.commit(d.write()), d.write(), d.write()
	s, c := d.setAside()
	if status := must(s.Describe(c)); status.LastIndex != last || status.Damaged || status.Config.Name != "acme" {
		t.Errorf("it is described as %+v", status)
	}
	for start, want := range map[uint64]uint64{committed + 1: committed, second + 1: second, last + 1: last} {
		content, at, err := rebuilt(s, c, membership.TermStart{Index: start, Before: d.term, Term: d.term + 1})
		if err != nil || at != want || !bytes.Equal(content, d.states[want]) {
			t.Errorf("with the next term from %d, it ends at %d and not %d: %v", start, at, want, err)
		}
	}
	// The leader that refused a repeated COMMIT had forgotten where the next term began.
	much := membership.TermStart{Index: last + 20, Before: d.term + 8, Term: d.term + 9}
	if _, at, err := rebuilt(s, c, much); err != nil || at != committed {
		t.Errorf("with only a much later term known, it ends at %d and not %d: %v", at, committed, err)
	}
	if _, at, err := rebuilt(s, c); err != nil || at != last {
		t.Errorf("with no term known, it ends at %d and not %d: %v", at, last, err)
	}
	if left := must(d.mem.List("tmp")); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

// The limit may have been acknowledged, just like a write that the replica does not know to be committed.
func TestARescueKeepsSettingsThatAreOnlyInTheLog(t *testing.T) {
	d := newNode(1).create(1, "acme", 30000)
	next := d.base.Config.Clone()
	next.Settings.MaxSize, next.Settings.MaxSizeVersion = 1<<20, 1
	at := d.commit(d.write()) + 1
	d.stream.Append([]raftlog.Entry{{
		Index: at, Term: d.term, Type: uint8(pb.EntryConfChangeV2),
		Data: must(proto.Marshal(&pb.ConfChangeV2{Context: next.Append(nil)})),
	}})
	s, c := d.setAside()
	for start, want := range map[uint64]int64{at: 0, at + 1: 1 << 20} {
		history := []membership.TermStart{{Index: start, Before: d.term, Term: d.term + 1}}
		check(s.Rebuild(c, history, func(_ *io.SectionReader, settings multiraft.Settings) error {
			if settings.MaxSize != want {
				t.Errorf("with the next term from %d, it has %+v", start, settings)
			}
			return nil
		}))
	}
}

func TestNoRescueGoesOnFromARottenCopy(t *testing.T) {
	d := newNode(1).create(1, "acme", 30000)
	check(d.mem.FlipBit(d.file(), 8*20000))
	s, c := d.setAside()
	if _, _, err := rebuilt(s, c); !errors.Is(err, multiraft.ErrDamaged) {
		t.Error(err)
	}
}

func TestChoosePrefersARescuesSuccessor(t *testing.T) {
	lost, survivor := newNode(1), newNode(2)
	old, rescued := lost.create(1, "acme", 100), survivor.create(2, "acme", 100)
	old.commit(old.write())
	rescued.base.Config.Settings.Origin.Group = 1
	rescued.saveBase(1)
	chooseFrom(t, lost, survivor).want(true, map[string][]byte{"acme.db": rescued.content})
}
