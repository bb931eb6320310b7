package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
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
	// committed is set once a client has been shown this version or a later one.
	committed, refused, unknown bool
}

// database is one group, as the directory and the checker know it.
type database struct {
	w    *world
	id   uint64
	name string

	versions []*version // by stamp
	// tip is the latest committed version.
	tip *version
	// revoked is the latest setting of NotBefore that was acknowledged.
	revoked int64

	// A database is founded once, may then be asked to die, and is gone when that was acknowledged
	// or its founding failed.
	founded, dying, gone bool
	leaders              map[uint64]*process // by term
	// lastLeader is where clients try first.
	lastLeader *node

	// rotten are the nodes on which its file has had a bit flipped.
	rotten [maxNodes]bool
	// hurt is set if it has lost a replica, and doomed if that may have been one too many.
	hurt, doomed bool
	// revived is set if its sole voter may have forgotten a deletion that had no witness.
	revived bool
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
		if int64(len(v.content)) == f.Size() && bytes.Equal(v.content[from:to], content) {
			return v, nil
		}
	}
	db.w.failf("atomicity: %s shows bytes that no write made", db.name)
	return nil, db.w.err
}

// moment is what was known when a call began.
type moment struct {
	tip     *version
	revoked int64
	gone    bool
}

func (db *database) moment() moment { return moment{db.tip, db.revoked, db.gone} }

// observe checks an answer that showed v to a client.
func (db *database) observe(v *version, began moment) {
	w := db.w
	switch {
	case began.gone && db.founded && !db.revived:
		w.failf("linearizability: %s answered after its deletion", db.name)
	case v.committed && began.tip.committed && v.depth < began.tip.depth:
		w.failf("linearizability: %s showed %v after %v", db.name, v, began.tip)
	}
	if v.committed {
		return
	}
	fork := v
	for ; !fork.committed; fork = fork.parent {
		if fork.committed = true; fork.refused {
			w.failf("refusal: %s applied %v, which it had refused", db.name, fork)
		} else if fork.unknown {
			w.mark("unknown write had applied")
		}
	}
	if fork != db.tip {
		w.failf("durability: %s showed %v, which lacks the acknowledged %v", db.name, v, db.tip)
	}
	db.tip = v
}

// refuse checks an answer that v was not applied.
func (db *database) refuse(v *version) {
	if v.refused = true; v.committed {
		db.w.failf("refusal: %s refused %v, which it had applied", db.name, v)
	}
}

func (v *version) String() string { return fmt.Sprintf("write %d (depth %d)", v.stamp, v.depth) }
