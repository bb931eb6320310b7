package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// There is only one build here, so an older one is played by translation. What a node on the older
// build finds in its log and its frames has one bit set in a format or a kind, under a good
// checksum. Every other node gets the same with the bit clear.

// newFeature is what an older build does not understand.
type newFeature int

const (
	nothingNew newFeature = iota
	newPieceFormat
	newPieceKind
	newDelta
	newConfig
	// newMessage is in every frame that has items, and in no log.
	newMessage
)

const novelBit = 0x40

var newFeatures = []newFeature{newPieceFormat, newPieceKind, newDelta, newConfig, newMessage}

// offsetIn returns the byte of an entry that would show the feature, or -1.
func (v newFeature) offsetIn(kind pb.EntryType, data []byte) int {
	switch {
	case len(data) == 0 || v == newMessage || (v == newConfig) != (kind != pb.EntryNormal):
		return -1
	case v == newConfig:
		var change pb.ConfChangeV2
		if proto.Unmarshal(data, &change) != nil {
			return -1
		}
		return bytes.Index(data, change.Context)
	case v == newPieceFormat:
		return 0
	case v == newPieceKind:
		return 1
	}
	d := codec.NewDecoder(data)
	version, role, number, _ := d.Uint(), d.Uint(), d.Uint(), d.Uint()
	if version&^novelBit == format.EntryWithReceipts {
		d.View()
	}
	if entries.Kind(role&^novelBit) == entries.Mark || number > 0 || len(d.Rest()) == 0 {
		return -1
	}
	return len(data) - len(d.Rest())
}

// translate makes an entry look as it would to a build that lacks v, and reports if that changed it.
func (v newFeature) translate(kind pb.EntryType, data []byte) (changed bool) {
	for _, other := range newFeatures {
		if at := other.offsetIn(kind, data); at >= 0 && (data[at]&novelBit != 0) != (other == v) {
			data[at] ^= novelBit
			changed = true
		}
	}
	return changed
}

// decode returns a frame as a build that lacks v would find it.
func (v newFeature) decode(encoded []byte) (*wire.Frame, error) {
	frame, err := wire.Decode(encoded)
	if err != nil {
		return frame, err
	}
	if v == newMessage && len(frame.Items) > 0 {
		return wire.Decode(codec.AppendUints(slices.Clone(encoded), 1, 1, 1, novelBit))
	}
	for _, it := range frame.Items {
		for _, entry := range raftMessageIn(it).GetEntries() {
			v.translate(entry.GetType(), entry.Data)
		}
	}
	return frame, nil
}

// translateLog returns the disk with one log as a build that lacks v would find it.
func (w *world) translateLog(mem *disk.Mem, dir string, v newFeature) *disk.Mem {
	return w.editLog(mem, dir, func(log *raftlog.Log) (changed bool) {
		for _, s := range log.Streams() {
			var stored []raftlog.Entry
			for next := s.First(); next <= s.Last(); next = stored[len(stored)-1].Index + 1 {
				more, err := s.Read(next, s.Last()+1, math.MaxInt32).Run()
				if stored = append(stored, more...); err != nil {
					return false
				}
			}
			first := len(stored)
			for i, e := range stored {
				if v.translate(pb.EntryType(e.Type), e.Data) {
					first, changed = min(first, i), true
				}
			}
			if first == len(stored) {
				continue
			}
			// Entries below the base count too: a copy of the file may move it back.
			base, before := s.Base(), min(s.Base().Index, stored[first].Index-1)
			term, _ := s.Term(before)
			s.SetBase(raftlog.Base{Index: before, Term: term, Data: base.Data})
			s.Append(stored[first:])
			s.SetBase(base)
		}
		return changed
	})
}

// editLog returns a copy of the disk with its log edited, or the disk itself if it has no sound log
// or edit has changed nothing.
func (w *world) editLog(mem *disk.Mem, dir string, edit func(*raftlog.Log) (changed bool)) *disk.Mem {
	edited := mem.Clone()
	edited.SetCapacity(diskSize)
	log, err := raftlog.Open(edited, dir, raftlog.Options{SegmentSize: w.limits.Segment})
	if err != nil || len(log.Streams()) == 0 || !edit(log) {
		return mem
	}
	if err := log.Close(); err != nil {
		w.failf("bug: editing a log: %v", err)
	}
	_, capacity, _ := mem.Space()
	edited.SetCapacity(capacity)
	return edited
}

// olderBuild takes a node back to a build that does not know what is in the entries.
func (w *world) olderBuild() func(*node) {
	v := pick(w.rng, newFeatures...)
	return func(n *node) {
		n.changeBuild(v)
		w.repair(func() { n.changeBuild(nothingNew) })
	}
}

func (n *node) changeBuild(lacking newFeature) {
	if n.lacks != lacking {
		n.w.tracef("%s changes to a build that lacks feature %d", n.name, lacking)
		n.crash(false)
		n.lacks, n.w.mixedBuilds = lacking, true
		n.boot()
	}
}

// A forgery returns a copy of a disk as a later build might leave it, or the disk if it cannot.
type forgery func(*world, *disk.Mem) *disk.Mem

var forgeries = []forgery{(*world).forgeRecord, (*world).forgeBase, (*world).forgeSegments}

// refusedStart has an older build find something unknown as it opens the log.
func (w *world) refusedStart() func(*node) {
	forge := pick(w.rng, forgeries...)
	return func(n *node) {
		n.refuseToStart(forge)
		w.repair(n.boot)
	}
}

// refuseToStart checks that the node does not start on a forged disk, and leaves it as it was.
// The right build can therefore go on from the disk that the forgery was made of.
func (n *node) refuseToStart(forge forgery) {
	w := n.w
	n.crash(false)
	forged := forge(w, n.disk)
	if forged == n.disk || n.forgetful { // which may be about to set that log aside
		return
	}
	forged.SetCapacity(diskSize)
	before := contents(forged)
	_, err := n.open(&process{node: n, disk: forged})
	switch {
	case !errors.Is(err, disk.ErrUnknownFormat):
		w.failf("format: %s met something unknown, and its start ended with: %v", n.name, err)
	case !maps.Equal(before, contents(forged)):
		w.failf("format: %s changed a disk that it did not understand", n.name)
	}
	w.mark("start refused for an unknown format")
}

// contents returns a hash for each file.
func contents(mem *disk.Mem) map[string]uint64 {
	hashes, quiet := map[string]uint64{}, mem.Clone()
	for _, name := range quiet.Files() {
		data, _ := disk.ReadFile(quiet, name)
		hashes[name] = xxh3.Hash(data)
	}
	return hashes
}

func (w *world) forgeBase(mem *disk.Mem) *disk.Mem {
	return w.editLog(mem, datadir.Log, func(log *raftlog.Log) bool {
		s := pick(w.rng, log.Streams()...)
		base := s.Base()
		base.Data = append([]byte{base.Data[0] | novelBit}, base.Data[1:]...)
		s.SetBase(base)
		return true
	})
}

func (w *world) forgeSegments(mem *disk.Mem) *disk.Mem {
	forged := w.editLog(mem, datadir.Log, func(*raftlog.Log) bool { return true })
	for _, name := range forged.Files() {
		if forged != mem && isSegment(name) {
			_ = forged.Rename(name, name+"0") // a copy has no faults
		}
	}
	return forged
}

func isSegment(name string) bool {
	return path.Dir(name) == datadir.Log && strings.HasPrefix(path.Ext(name), ".v")
}

// forgeRecord logs a batch of one record, and then changes the record's kind and mends the hashes.
func (w *world) forgeRecord(mem *disk.Mem) *disk.Mem {
	const key, headerSize = "a record of a later build", 40
	forged := w.editLog(mem, datadir.Log, func(log *raftlog.Log) bool {
		log.Conserve(false)
		log.SetMeta("none", nil)
		open := log.Seal() // it may have records from before
		if err := open.Write(); err != nil {
			w.failf("bug: forging a record: %v", err)
		}
		log.Done(open)
		log.SetMeta(key, []byte{1})
		return true
	})
	if forged == mem {
		return mem
	}
	forged.SetCapacity(diskSize)
	for _, name := range forged.Files() {
		if !isSegment(name) {
			continue
		}
		data, _ := disk.ReadFile(forged, name)
		at := bytes.Index(data, []byte(key))
		if at < 0 {
			continue
		}
		var start, size, id uint64
		_, err := fmt.Sscanf(path.Base(name), "%x-%x-%x", &start, &size, &id)
		batch, le := data[at&^(disk.Alignment-1):], binary.LittleEndian
		batch[headerSize] |= novelBit
		hash := xxh3.Hash(batch[headerSize:le.Uint64(batch[8:])])
		le.PutUint64(batch[16:], hash)
		le.PutUint64(batch[24:], hash) // without entries, the records are their own outline
		le.PutUint64(batch[32:], xxh3.HashSeed(batch[:32], id))
		if err := errors.Join(err, disk.WriteFile(forged, name, data)); err != nil {
			w.failf("bug: forging a record: %v", err)
		}
	}
	return forged
}
