package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// Every write stamps the file with a number of its own, and was made on top of a file that bore
// another. So the writes to a database form a tree, and the promises come to this:
//
//   - All that any client has been shown lies on one path from the root: one order, nothing lost.
//   - No refused write lies on that path.
//   - A call sees at least as much of the path as was known when it began: linearizability.
//   - A file with a given stamp has exactly the bytes of that write: all of it or nothing.
const stampSize = 8

// version is the content of a database after one write.
type version struct {
	stamp, depth int
	parent       *version
	content      []byte

	refused, unknown bool
	// stagedOn says that a write has begun to stage its blocks after it.
	stagedOn bool
}

// extends reports whether v has all the writes of other.
func (v *version) extends(other *version) bool {
	for v.depth > other.depth {
		v = v.parent
	}
	return v == other
}

// history is one path through the tree. A database has only one, unless a script has an old disk believed.
type history struct {
	db *database
	// committed has each version that a client has been shown, and all before it. tip is the last.
	committed map[*version]bool
	tip       *version
	// If faults have destroyed every copy of lost, which was the tip then, only left is still owed to
	// the clients. That may be nothing. Where writes are split, both may be of one that was under way.
	lost *version
	left find
	// revoked is the latest setting of NotBefore that was acknowledged.
	revoked int64
	leaders map[uint64]*process // by term
	// config is the latest that any replica has applied.
	config multiraft.Config
}

func (db *database) newHistory(tip *version) *history {
	h := &history{db: db, tip: tip, committed: map[*version]bool{}, leaders: map[uint64]*process{}}
	for v := tip; v != nil; v = v.parent {
		h.committed[v] = true
	}
	return h
}

func (h *history) noteConfig(c multiraft.Config) {
	if h.config.Members == nil || c.Index > h.config.Index {
		h.config = c
	}
}

// database is one group, as the directory and the checker know it.
type database struct {
	w    *world
	id   uint64
	name string

	versions []*version // by stamp
	*history
	// forked is set by a script that has had an old disk believed.
	forked bool

	// A database is founded once, may then be asked to die, and is gone when that was acknowledged
	// or its founding failed.
	founded, dying, gone bool
	// lastLeader is where clients try first.
	lastLeader *node

	// rotten are the nodes on which one of its files has had a bit flipped, or has been removed.
	// fileLost are the latter. Where it was the hot file, hotLost, the rest is an older checkpoint.
	rotten, fileLost, hotLost [maxNodes]bool
	// struck are the directories that each node had of it when a storm did that.
	struck [maxNodes][]string
	// fileHad is the last entry that each node has applied while its file was in use.
	fileHad [maxNodes]uint64
	// fileless are the nodes whose replica had no usable file when they were last seen. If a disk is
	// lost beside one such, the last writes may take its log and a third disk's file: they are split.
	// The group can join those, and has to. Salvage reads one disk at a time.
	fileless [maxNodes]bool
	// hurt is set if it has lost a replica, and doomed if that may have been one too many.
	hurt, doomed bool
	// unsoundCopies is set if it was doomed with rot on some disks. Those may go on acknowledging writes
	// that no file can be made of.
	unsoundCopies bool
	// unsettledAt is the number of versions at the time that a replica last came back. Its removal
	// may be waiting in some log until a later version has committed.
	unsettledAt int
	// needsRestart is set if more of its replicas have panicked than it can replace.
	needsRestart bool
}

func (w *world) database(name string) *database {
	for _, db := range w.databases {
		if db.name == name {
			return db
		}
	}
	return nil
}

// derive adds a version, and stamps content with it.
func (db *database) derive(parent *version, content []byte) *version {
	v := &version{stamp: len(db.versions), parent: parent, content: content}
	if parent != nil {
		v.depth = parent.depth + 1
	}
	if len(content) > 0 {
		binary.LittleEndian.PutUint64(content, uint64(v.stamp))
	}
	db.versions = append(db.versions, v)
	return v
}

type file interface {
	io.ReaderAt
	Size() int64
}

// identify returns the version that a file shows, having compared the bytes in [from, to).
func (db *database) identify(f file, from, to int64) (*version, error) {
	var stamp [stampSize]byte
	if n, err := f.ReadAt(stamp[:], 0); n < stampSize && err != io.EOF {
		return nil, err
	}
	from, to = min(from, f.Size()), min(to, f.Size())
	content := make([]byte, to-from)
	if n, err := f.ReadAt(content, from); n < len(content) {
		return nil, err
	}
	if i := binary.LittleEndian.Uint64(stamp[:]); i < uint64(len(db.versions)) {
		v := db.versions[i]
		if own := int64(len(v.content)); v.fits(f.Size()) && bytes.HasPrefix(content, v.content[min(from, own):min(to, own)]) {
			return v, nil
		}
	}
	db.w.failf("atomicity: %s shows bytes that no write made", db.name)
	return nil, db.w.err
}

// moment is what was known when a call began.
type moment struct {
	history *history
	tip     *version
	revoked int64
	gone    bool
}

func (h *history) moment() moment { return moment{h, h.tip, h.revoked, h.db.gone} }

// observe checks an answer that showed v to a client.
func (h *history) observe(v *version, began moment) {
	db, w := h.db, h.db.w
	switch {
	case began.gone && db.founded:
		w.failf("linearizability: %s answered after its deletion", db.name)
	case h.committed[v] && h.committed[began.tip] && v.depth < began.tip.depth:
		w.failf("linearizability: %s showed %v after %v", db.name, v, began.tip)
	}
	if h.committed[v] {
		return
	}
	fork := v
	for ; !h.committed[fork]; fork = fork.parent {
		if h.committed[fork] = true; fork.refused {
			w.failf("refusal: %s applied %v, which it had refused", db.name, fork)
		} else if fork.unknown {
			w.mark("unknown write had applied")
		}
	}
	if fork != h.tip {
		w.failf("durability: %s showed %v, which lacks the acknowledged %v", db.name, v, h.tip)
	}
	h.tip = v
}

// refuse checks an answer that v was not applied.
func (db *database) refuse(v *version) {
	if v.refused = true; db.committed[v] {
		db.w.failf("refusal: %s refused %v, which it had applied", db.name, v)
	}
}

func (v *version) String() string { return fmt.Sprintf("write %d (depth %d)", v.stamp, v.depth) }

// mayFork reports whether so much was done to the group that it may have two histories.
func (db *database) mayFork() bool { return db.forked || db.doomed }
