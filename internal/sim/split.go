package sim

import (
	"errors"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// A replica may commit a write with one that has no file. If the first then loses its disk, or its file
// rots or has rotted unseen, that write is split: it takes the log of the second and the file of a third.
// The audit joins those by itself, apart from salvage, and accepts nothing but the very bytes.

// joins reports whether what is owed can be made of a find and the synced log of a replica without a
// file, in a group that has lost a copy.
func (h *history) joins(finds []find) bool {
	db := h.db
	if h != db.history || !db.hurt {
		return false
	}
	for _, n := range db.w.nodes {
		if !db.fileless[n.index] {
			continue
		}
		stream, _ := n.readSynced(db)
		if stream == nil {
			continue
		}
		base, err := datadir.DecodeBase(stream.Base().Data)
		if err != nil || db.mayDestroy(base.Replica) {
			continue
		}
		for _, f := range finds {
			if f.group != db.id || f.replica == base.Replica || db.mayDestroy(f.replica) {
				continue
			}
			if v := db.continued(f, stream); v != nil && v.extends(h.owed()) {
				return true
			}
		}
	}
	return false
}

// continued returns the version that the entries of a stream make of a find, or nil.
func (db *database) continued(f find, stream *raftlog.Stream) *version {
	if term, _ := stream.Term(f.index); term != f.term || term == 0 {
		return nil
	}
	mem := disk.NewMem(db.w.rng)
	file, err := mem.Open("joined", disk.Create)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, written := file.WriteAt([]byte(f.content), 0)
	start, err := pages.Measure(file)
	if errors.Join(written, err) != nil {
		return nil
	}
	patcher := pages.NewPatcher(file, pages.Position{Index: f.index, Version: start})
	var unit entries.Assembler
	for index := f.index + 1; index <= stream.Last(); index++ {
		read := stream.Read(index, index+1, 1)
		if read == nil {
			return nil
		}
		logged, err := read.Run()
		if err != nil || len(logged) == 0 {
			return nil
		}
		delta, _, err := unit.Add(entries.FromLog(logged)[0])
		if err != nil || len(delta.First) > 0 && patcher.Add(index, delta.First, delta.Rest...) != nil {
			return nil
		}
	}
	if _, err := patcher.Flush(); err != nil {
		return nil
	}
	content, _ := disk.ReadFile(mem, "joined")
	return db.versionOf(content)
}
