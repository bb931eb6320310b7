package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A model is what a log should hold, with nothing ever freed.
type model struct {
	streams map[uint64]modelStream
	meta    map[string]string
}

type modelStream struct {
	state   State
	base    Base
	origin  Base    // of the last reset
	entries []Entry // all since then; never changed in place
}

func (s modelStream) term(i uint64) uint64 {
	if i == s.origin.Index {
		return s.origin.Term
	}
	return s.entries[i-s.origin.Index-1].Term
}

func (m model) clone() model { return model{maps.Clone(m.streams), maps.Clone(m.meta)} }

func (m model) compare(l *Log) error {
	if len(l.Streams()) != len(m.streams) || len(l.MetaKeys()) != len(m.meta) {
		return errors.New("wrong number of streams or records")
	}
	for key, want := range m.meta {
		if got := l.Meta(key); got == nil || string(got) != want {
			return fmt.Errorf("record %s differs", key)
		}
	}
	for _, s := range l.Streams() {
		if err := m.streams[s.Group()].compare(s); err != nil {
			return fmt.Errorf("group %d: %w", s.Group(), err)
		}
	}
	return nil
}

func (s modelStream) compare(got *Stream) error {
	b := got.Base()
	if got.State() != s.state || b.Index != s.base.Index || b.Term != s.base.Term ||
		!bytes.Equal(b.Data, s.base.Data) {
		return errors.New("state or base differs")
	}
	if got.Last() != s.origin.Index+uint64(len(s.entries)) ||
		got.First() > b.Index+1 || got.First() <= s.origin.Index {
		return fmt.Errorf("holds %d to %d", got.First(), got.Last())
	}
	for i := got.First() - 1; i <= got.Last(); i++ {
		if term, ok := got.Term(i); !ok || term != s.term(i) {
			return fmt.Errorf("term of %d differs", i)
		}
	}
	want := s.entries[got.First()-s.origin.Index-1:]
	if len(want) == 0 {
		return nil
	}
	var entries []Entry
	for len(entries) < len(want) {
		more, err := got.Read(got.First()+uint64(len(entries)), got.Last()+1, 1<<30).Run()
		if err != nil {
			return err
		}
		if entries = append(entries, more...); got.spill == nil {
			break // one read must bring them all
		}
	}
	if !slices.EqualFunc(entries, want, sameEntry) {
		return errors.New("entries differ")
	}
	return nil
}

func sameEntry(a, b Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Type == b.Type && bytes.Equal(a.Data, b.Data)
}

// A trial drives a log and a model with the same random calls.
type trial struct {
	t       *testing.T
	rng     *rand.Rand
	mem     *disk.Mem
	options Options
	keep    int64
	log     *Log

	now, sealed, durable model
	batch                *Batch
	chore                *Chore
	spill                *Spill
	reads                []func()
}

func newTrial(t *testing.T, seed uint64) *trial {
	rng := rand.New(rand.NewPCG(seed, 0))
	tr := &trial{t: t, rng: rng, mem: disk.NewMem(rng)}
	tr.options.SegmentSize = blockSize << rng.IntN(4)
	tr.durable = model{map[uint64]modelStream{}, map[string]string{}}
	tr.sealed = tr.durable
	tr.restart()
	return tr
}

func (tr *trial) data(most int) []byte {
	return bytes.Repeat([]byte{byte(tr.rng.Uint32())}, tr.rng.IntN(most))
}

// recovered opens a crashed disk, and returns which of the two legal outcomes it holds.
func (tr *trial) recovered(mem *disk.Mem) (*Log, model) {
	l, err := Open(mem, "a/log", tr.options)
	if err != nil {
		tr.t.Fatal(err)
	}
	if tr.sealed.compare(l) == nil {
		return l, tr.sealed
	}
	if err := tr.durable.compare(l); err != nil {
		tr.t.Fatal(err)
	}
	return l, tr.durable
}

func (tr *trial) restart() {
	tr.log, tr.durable = tr.recovered(tr.mem)
	tr.now, tr.sealed = tr.durable.clone(), tr.durable
	tr.batch, tr.chore, tr.spill, tr.reads = nil, nil, nil, nil
}

// crashDuring runs some I/O, and restarts from the disk as it was before one of its calls.
func (tr *trial) crashDuring(io func() error) {
	mem, calls := tr.mem, 0
	tr.mem = mem.Clone()
	mem.SetFault(func(disk.Op, string) error {
		if calls++; tr.rng.IntN(calls) == 0 {
			tr.mem = mem.Clone()
		}
		return nil
	})
	if err := io(); err != nil && !isFull(err) {
		tr.t.Fatal(err)
	}
	if tr.rng.IntN(3) > 0 {
		tr.mem.PowerLoss()
	}
	tr.restart()
}

func (tr *trial) change() {
	group := tr.rng.Uint64N(8)
	s, m := tr.log.streams[group], tr.now.streams[group]
	fresh := Base{tr.rng.Uint64N(50), tr.rng.Uint64N(9), tr.data(200)}
	switch roll := tr.rng.IntN(100); {
	case s == nil:
		m = modelStream{state: State{Term: tr.rng.Uint64()}, base: fresh, origin: fresh}
		tr.log.Create(group, fresh, m.state)
	case group < 2 && roll > 0: // these sleep, and must be moved forward
		if s.Age() == 0 {
			return
		}
		m.base = Base{s.Last(), m.term(s.Last()), fresh.Data}
		s.SetBase(m.base)
	case roll < 45:
		m.entries = tr.append(s, m)
	case roll < 55:
		m.state = State{tr.rng.Uint64(), tr.rng.Uint64N(4), tr.rng.Uint64N(999)}
		s.SetState(m.state)
	case roll < 90:
		index := s.Last()
		if roll < 65 {
			index -= tr.rng.Uint64N(s.Last() + 2 - s.First())
		}
		m.base = Base{index, m.term(index), fresh.Data}
		s.SetBase(m.base)
	case roll < 92:
		m.base, m.origin, m.entries = fresh, fresh, nil
		s.Reset(fresh)
	case roll < 94:
		s.Remove()
		delete(tr.now.streams, group)
		return
	case roll < 95:
		tr.log.SetMeta(fmt.Sprint(group), nil)
		delete(tr.now.meta, fmt.Sprint(group))
	default:
		tr.log.SetMeta(fmt.Sprint(group), fresh.Data)
		tr.now.meta[fmt.Sprint(group)] = string(fresh.Data)
	}
	tr.now.streams[group] = m
}

func (tr *trial) append(s *Stream, m modelStream) []Entry {
	index, most := s.Last()+1, 600
	if tr.rng.IntN(5) == 0 {
		index -= tr.rng.Uint64N(index - s.Base().Index)
	}
	if tr.rng.IntN(30) == 0 {
		most = 3 * int(tr.options.SegmentSize)
	}
	es := make([]Entry, 1+tr.rng.IntN(3))
	for i := range es {
		es[i] = Entry{index + uint64(i), tr.rng.Uint64N(999), uint8(tr.rng.Uint32()), tr.data(most)}
	}
	s.Append(es)
	return slices.Concat(m.entries[:index-m.origin.Index-1], es)
}

func (tr *trial) write() {
	if tr.batch == nil {
		tr.batch, tr.sealed = tr.log.Seal(), tr.now.clone()
		return
	}
	if err := tr.batch.Write(); isFull(err) {
		return
	} else if err != nil {
		tr.t.Fatal(err)
	}
	tr.log.Done(tr.batch)
	tr.batch, tr.durable = nil, tr.sealed
}

func (tr *trial) maintain() {
	if c := tr.log.Maintain(tr.keep); c != nil {
		tr.chore = c
	} else if tr.chore != nil {
		check(tr.chore.Run())
		tr.log.Finish(tr.chore)
		tr.chore = nil
	}
}

// read starts a read that runs much later, when its entries may be long replaced or freed.
func (tr *trial) read() {
	if len(tr.reads) > 1 {
		tr.reads[0]()
		tr.reads = tr.reads[1:]
	}
	group := tr.rng.Uint64N(8)
	s, m := tr.log.streams[group], tr.now.streams[group]
	if s == nil {
		return
	}
	if r := s.Read(s.First(), s.Last()+1, tr.rng.IntN(2000)); r != nil {
		want := m.entries[s.First()-m.origin.Index-1:]
		tr.reads = append(tr.reads, func() {
			if got := must(r.Run()); !slices.EqualFunc(got, want[:len(got)], sameEntry) {
				tr.t.Fatal("a slow read returned the wrong entries")
			}
		})
	}
}

func (tr *trial) step() {
	switch roll := tr.rng.IntN(100); {
	case roll < 45:
		tr.change()
	case roll < 70:
		tr.write()
	case roll < 90:
		tr.maintain()
	case roll < 96:
		tr.read()
	case roll < 97:
		tr.mem.SetCapacity([]int64{0, 1 << 30, 1 << 30}[tr.rng.IntN(3)])
	case roll < 99 && tr.chore != nil:
		tr.crashDuring(tr.chore.Run)
	case tr.batch != nil:
		tr.crashDuring(tr.batch.Write)
	default:
		tr.crashDuring(func() error { return nil })
	}
}

func TestCrashesLeaveWholeBatches(t *testing.T) {
	freed := 0
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tr := newTrial(t, seed)
			for range 1500 {
				tr.step()
			}
			freed += int(tr.log.segments.first.Load() / tr.options.SegmentSize)
		})
	}
	if t.Logf("%d segments freed", freed); freed == 0 {
		t.Fatal("reclamation was never exercised")
	}
}

// Whatever happens to a closed log, Open either says so or returns all that it held.
func TestDamageIsNeverSilent(t *testing.T) {
	damageClosedLogs(t, (*trial).step, (*trial).damage)
}

func damageClosedLogs(t *testing.T, step func(*trial), damage func(*trial, *disk.Mem) string) {
	noticed := 0
	for seed := range uint64(60) {
		tr := newTrial(t, seed)
		for range 400 {
			step(tr)
		}
		tr.mem.SetCapacity(1 << 30)
		if tr.batch != nil {
			tr.write()
		}
		check(tr.log.Close())
		for range 60 {
			mem := tr.mem.Clone()
			what := damage(tr, mem)
			l, err := Open(mem, "a/log", tr.options)
			if err == nil {
				err = tr.now.compare(l)
			}
			if errors.Is(err, ErrDamaged) {
				noticed++
			} else if err != nil {
				t.Fatalf("seed %d: %s: %v", seed, what, err)
			}
		}
	}
	if t.Logf("%d of 3600 noticed, the rest harmless", noticed); noticed == 0 {
		t.Fatal("no damage hit anything")
	}
}

func (tr *trial) damage(mem *disk.Mem) string {
	files := slices.DeleteFunc(mem.Files(), func(name string) bool {
		return isSpill(path.Base(name)) || path.Base(name) == slotsName
	})
	i, size := tr.rng.IntN(len(files)), tr.options.SegmentSize
	block := tr.rng.Int64N(size/blockSize) * blockSize
	remove := func(files []string) {
		for _, name := range files {
			check(mem.RemoveAll(name))
		}
	}
	switch tr.rng.IntN(8) {
	case 0:
		remove(files[i : i+1])
		return "a lost segment"
	case 1:
		remove(files[:i])
		return "lost first segments"
	case 2:
		remove(files[i+1:])
		return "lost last segments"
	case 3:
		check(must(mem.Open(files[i], disk.Existing)).Truncate(block))
		return "a short segment"
	case 4:
		must(must(mem.Open(files[i], disk.Existing)).WriteAt(make([]byte, blockSize), block))
		return "a zeroed block"
	}
	check(mem.FlipBit(files[i], 8*block+tr.rng.Int64N(8<<tr.rng.IntN(13))))
	return "a flipped bit"
}
