package database

import (
	"encoding/binary"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Rehearse reads what a new leader of a database must beside the pages that keep changing: the schema, the summaries
// and the newest keys, and the inner pages of every B-tree. Those are all over the file, so a new leader would wait for
// each in turn.
//
// An error costs only time. The file's own store has noted any that concerns it.
func Rehearse(file *pages.Rehearsal) { readInnerPages(file, rehearse(file)) }

// rehearse returns the root pages.
func rehearse(file sqlite.Source) (roots []int64) {
	const memory = 16 << 20
	var err error
	defer sqlite.Contain(&err)
	conn, err := sqlite.Open(file, sqlite.Options{MemoryLimit: memory, CacheSize: cacheSize})
	if err != nil {
		return nil
	}
	defer conn.Close()
	keys.Rehearse(conn)
	conn.SetAccess(sqlite.System)
	conn.StartClock(0)
	_ = conn.QueryPrivate("SELECT rootpage FROM sqlite_schema WHERE rootpage > 0", nil, func(row *sqlite.Stmt) {
		roots = append(roots, row.Column(0).Int)
	})
	return roots
}

// A wantedSource is a [pages.Rehearsal].
type wantedSource interface {
	sqlite.Source
	Want(offsets []int64) error
	Expect(leaves []int64, size int)
}

// maxInnerPages are those of a database of about 2 GB. Of a larger one the top levels are read.
const maxInnerPages = 2048

// readInnerPages goes down all the trees together, a level at a time, and tells the file which leaves each has.
// See https://sqlite.org/fileformat.html#b_tree_pages.
func readInnerPages(file wantedSource, roots []int64) {
	var size [2]byte
	if _, err := file.ReadAt(size[:], 16); err != nil {
		return
	}
	page := make([]byte, max(int(binary.BigEndian.Uint16(size[:])), int(size[1])<<16, 512)) // 1 stands for 65,536
	offset := func(no int64) int64 { return (no - 1) * int64(len(page)) }
	children := func(no int64) []int64 {
		if _, err := file.ReadAt(page, offset(no)); err != nil {
			return nil
		}
		return childrenOf(page)
	}
	level, leaves := make([]treePage, len(roots)), make([][]int64, len(roots))
	for tree, no := range roots {
		level[tree] = treePage{tree, no}
	}
	for left := maxInnerPages; len(level) > 0 && left > 0; {
		level = level[:min(len(level), left)]
		left -= len(level)
		offsets := make([]int64, len(level))
		for i, p := range level {
			offsets[i] = offset(p.no)
		}
		if file.Want(offsets) != nil {
			return
		}
		var next []treePage
		// A tree's pages on one level are all of one kind. Its last is where a table grows, so it is worth having.
		areInner := make(map[int]bool, len(roots))
		for _, p := range slices.Backward(level) {
			below := children(p.no)
			if _, known := areInner[p.tree]; !known && len(below) > 0 {
				areInner[p.tree] = len(children(below[len(below)-1])) > 0
			}
			for _, no := range slices.Backward(below) {
				if !areInner[p.tree] {
					leaves[p.tree] = append(leaves[p.tree], offset(no))
				} else if len(next) < left {
					next = append(next, treePage{p.tree, no})
				}
			}
		}
		slices.Reverse(next)
		level = next
	}
	for _, offsets := range leaves {
		file.Expect(offsets, len(page))
	}
}

// A treePage is a page of one of the trees, which are numbered from zero.
type treePage struct {
	tree int
	no   int64
}

// childrenOf returns none for a leaf. The page may be malformed.
func childrenOf(page []byte) (children []int64) {
	const innerOfIndex, innerOfTable, headerSize = 2, 5, 12
	if page[0] != innerOfIndex && page[0] != innerOfTable {
		return nil
	}
	be := binary.BigEndian
	for i := range min(int(be.Uint16(page[3:])), (len(page)-headerSize)/2) {
		if cell := int(be.Uint16(page[headerSize+2*i:])); cell+4 <= len(page) {
			children = append(children, int64(be.Uint32(page[cell:])))
		}
	}
	return append(children, int64(be.Uint32(page[8:])))
}
