// Package spent remembers, in a table of a tenant's database, the keys and transactions whose rows
// have expired. It keeps a fingerprint of each for a day. A lookup needs nothing but the table, so a leader's
// start does not grow with their number. A filter of bounded size, which it fills by and by, spares most lookups that.
//
// An index by hash would dirty a random page for each key. So the table is a buffer tree, in which
// fingerprints move in batches. Each row is a node of a trie over their first bits, and holds
// about a page of them, unsorted. New ones join the root. A full root is emptied into its children,
// then the fullest of those if it is full, and so on down. A fingerprint is thus somewhere on the path
// that its bits spell, and a call that adds some writes at most one set of children for each level.
// journal/decisions/spent-keys.md compares this with other layouts.
package spent

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// The table. The root's id is 1, and a child's is its parent's followed by fanBits more bits. hour is
// when the row was written. An entry is a fingerprint, and the low byte of the hour that it was added in.
const (
	Table  = sqlite.ReservedPrefix + "_spent"
	Create = "CREATE TABLE " + Table + " (id INTEGER PRIMARY KEY, hour INTEGER, entries BLOB)"
	// FindUnsound finds a row that no Set has written, and that would make every call dear.
	FindUnsound = "SELECT 1 FROM " + Table + " WHERE length(entries) > 1 << 20 OR " +
		"typeof(entries) NOT IN ('blob', 'null') LIMIT 1"

	find          = "SELECT 1 FROM sqlite_schema WHERE name = '" + Table + "'"
	selectEntries = "SELECT entries FROM " + Table + " WHERE id = ?"
	selectNodes   = "SELECT id, hour, entries FROM " + Table + " WHERE id BETWEEN ? AND ?"
	selectNext    = "SELECT id, entries FROM " + Table + " WHERE id > ? ORDER BY id LIMIT ?"
	selectLast    = "SELECT id, hour FROM " + Table + " ORDER BY id DESC LIMIT 1"
	replaceNode   = "INSERT INTO " + Table + " VALUES (?1, ?2, ?3) " +
		"ON CONFLICT DO UPDATE SET hour = ?2, entries = ?3"
	deleteNode = "DELETE FROM " + Table + " WHERE id = ?"
)

// Lifetime is how long a fingerprint is kept at least.
const Lifetime = 24 * time.Hour

const (
	rootID  = 1
	fanBits = 5
	fanOut  = 1 << fanBits
	// maxDepth has room for 10¹⁰ fingerprints. Beyond that, its nodes grow.
	maxDepth = 5

	entrySize = len(Fingerprint{}) + 1
	// fullNode leaves a node room in a page of 4 KiB for what it gets before it is emptied.
	fullNode = 340 * entrySize
	// pruneBatch is the most rows that one call deletes for their age.
	pruneBatch = 2 * fanOut

	// One lookup in scanEvery reads scanRows rows for the filter, which adds about a tenth to what they cost meanwhile.
	scanEvery, scanRows = 16, 4
	allRows             = math.MaxInt64
)

// selectPath reads the nodes of a path below the root, by its depth.
var selectPath = func() (sql [maxDepth + 1]string) {
	for depth := range sql {
		sql[depth] = strings.Join(slices.Repeat([]string{selectEntries}, depth), " UNION ALL ")
	}
	return sql
}()

// A Fingerprint is 72 evenly distributed bits. Among the 17 million of a day at 200 a second, a new
// one finds its double once in 3·10¹⁴ times.
type Fingerprint [9]byte

// Of makes a fingerprint of a hash and the low byte of more.
func Of(hash, more uint64) (f Fingerprint) {
	binary.BigEndian.PutUint64(f[:], hash)
	f[8] = byte(more)
	return f
}

// Compare orders fingerprints.
func (f Fingerprint) Compare(other Fingerprint) int { return bytes.Compare(f[:], other[:]) }

// nodeAt returns the node at a depth on the path of a fingerprint or entry.
func nodeAt(depth int, f []byte) int64 {
	return int64(rootID<<(depth*fanBits) | binary.BigEndian.Uint64(f)>>(64-depth*fanBits))
}

// A Query runs one statement on the database.
type Query func(sql string, row func(*sqlite.Stmt), args ...sqlite.Value) error

// A Set is one connection's view of the table. Nothing else may write that meanwhile. After an error
// of Add, the Set must be dropped and its changes undone.
type Set struct {
	query Query

	opened, exists bool
	root           node
	last           node // the row with the highest id, and so one of the deepest, without its entries

	// filter has all that Add was given, and all in the rows up to scanned. Entries move only to rows with higher ids,
	// so it has all there are once scanned is allRows.
	filter  filter
	scanned int64
	lookups int
}

type node struct {
	id, hour int64
	entries  []byte
}

// New returns a Set that has read nothing yet.
func New(query Query) Set { return Set{query: query, root: node{id: rootID}} }

// Exists reports whether the Set has found its table, or made it.
func (s *Set) Exists() bool { return s.exists }

// Memory returns how much the Set holds between calls.
func (s *Set) Memory() int64 { return int64(cap(s.root.entries)) + s.filter.bytes() }

func (s *Set) open() error {
	if s.opened {
		return nil
	}
	err := s.query(find, func(*sqlite.Stmt) { s.exists = true })
	if err == nil && s.exists {
		err = s.read(rootID, rootID, func(n node) { s.root = n })
	}
	if err == nil && s.exists {
		err = s.readLast()
	}
	s.opened = err == nil
	return err
}

func (s *Set) read(first, last int64, found func(node)) error {
	return s.query(selectNodes, func(row *sqlite.Stmt) {
		found(node{row.Column(0).Int, row.Column(1).Int, bytes.Clone(row.Column(2).Bytes)})
	}, sqlite.Int(first), sqlite.Int(last))
}

func (s *Set) readLast() error {
	s.last = node{}
	return s.query(selectLast, func(row *sqlite.Stmt) {
		s.last = node{id: row.Column(0).Int, hour: row.Column(1).Int}
	})
}

// Has reports whether a fingerprint was added, and has not been dropped yet.
func (s *Set) Has(f Fingerprint) (bool, error) {
	if err := s.open(); err != nil {
		return false, err
	}
	if err := s.fillFilter(); err != nil {
		return false, err
	}
	if !s.exists || s.scanned == allRows && !s.filter.mayHave(f[:]) {
		return false, nil
	}
	return s.search(f)
}

// search is Has without the filter.
func (s *Set) search(f Fingerprint) (found bool, err error) {
	var path [maxDepth]sqlite.Value
	depth := 0
	for ; depth < maxDepth && s.last.id >= rootID<<((depth+1)*fanBits); depth++ {
		path[depth] = sqlite.Int(nodeAt(depth+1, f[:]))
	}
	if found = contains(s.root.entries, f); found || depth == 0 {
		return found, nil
	}
	err = s.query(selectPath[depth], func(row *sqlite.Stmt) {
		found = found || contains(row.Column(0).Bytes, f)
	}, path[:depth]...)
	return found, err
}

// fillFilter comes before each lookup, and now and then reads a few more rows.
func (s *Set) fillFilter() error {
	if s.scanned == allRows || s.filter.overflowed || !s.exists {
		return nil
	}
	if s.lookups++; s.lookups%scanEvery != 0 {
		return nil
	}
	rows := 0
	err := s.query(selectNext, func(row *sqlite.Stmt) {
		for entries := row.Column(1).Bytes; len(entries) >= entrySize; entries = entries[entrySize:] {
			s.filter.add(entries)
		}
		s.scanned, rows = row.Column(0).Int, rows+1
	}, sqlite.Int(s.scanned), sqlite.Int(scanRows))
	if err != nil {
		s.filter.overflow() // or a damaged row would fail every so many lookups
	} else if rows < scanRows {
		s.scanned = allRows
	}
	return err
}

func contains(entries []byte, f Fingerprint) bool {
	hash := binary.NativeEndian.Uint64(f[:])
	for ; len(entries) >= entrySize; entries = entries[entrySize:] {
		if binary.NativeEndian.Uint64(entries) == hash && Fingerprint(entries) == f {
			return true
		}
	}
	return false
}

// Add adds a few hundred fingerprints at most, and drops some that have had their time. now is by a
// clock that belongs to the database, and never goes back.
func (s *Set) Add(fingerprints []Fingerprint, now time.Duration) error {
	hour := int64(now / time.Hour)
	err := s.open()
	if err == nil && !s.exists {
		err, s.exists = s.query(Create, nil), true
	}
	if err == nil {
		err = s.prune(hour)
	}
	if err != nil {
		return err
	}
	s.root.expire(hour)
	if len(s.root.entries)+len(fingerprints)*entrySize > fullNode {
		if err := s.pushDown(0, s.root); err != nil {
			return err
		}
		s.root.entries = s.root.entries[:0]
	}
	for _, f := range fingerprints {
		s.root.entries = append(append(s.root.entries, f[:]...), byte(hour))
		s.filter.add(f[:])
	}
	return s.write(s.root)
}

// Each visits all of a database's fingerprints.
func Each(query Query, visit func(Fingerprint)) error {
	exists := false
	if err := query(find, func(*sqlite.Stmt) { exists = true }); err != nil || !exists {
		return err
	}
	return query("SELECT entries FROM "+Table, func(row *sqlite.Stmt) {
		for entries := row.Column(0).Bytes; len(entries) >= entrySize; entries = entries[entrySize:] {
			visit(Fingerprint(entries))
		}
	})
}

// tooOld is given the difference of two hours. One more than Lifetime's may be only just over that.
func tooOld(hours int64) bool { return hours > int64(Lifetime/time.Hour) }

// expire brings a node to the present hour. It was no more than a day older than the node, so an
// entry's byte is enough to tell its age.
func (n *node) expire(hour int64) {
	kept := n.entries[:0]
	for rest := n.entries; len(rest) >= entrySize; rest = rest[entrySize:] {
		if age := hour - n.hour + int64(byte(n.hour)-rest[entrySize-1]); !tooOld(age) {
			kept = append(kept, rest[:entrySize]...)
		}
	}
	n.hour, n.entries = hour, kept
}

// pushDown copies the entries of a node to its children, and goes on with the fullest of those. The
// others can wait: each visit empties one that holds at least as much as a visit brings.
func (s *Set) pushDown(depth int, parent node) error {
	var children [fanOut]node
	first := parent.id << fanBits
	if err := s.read(first, first+fanOut-1, func(n node) { children[n.id-first] = n }); err != nil {
		return err
	}
	var stored [fanOut]int
	for i := range children {
		stored[i], children[i].id = len(children[i].entries), first+int64(i)
		children[i].expire(parent.hour)
	}
	for entry := range slices.Chunk(parent.entries, entrySize) {
		child := &children[nodeAt(depth+1, entry)%fanOut]
		child.entries = append(child.entries, entry...)
	}
	fullest := slices.MaxFunc(children[:], func(a, b node) int { return len(a.entries) - len(b.entries) })
	if len(fullest.entries) > fullNode && depth+1 < maxDepth {
		if err := s.pushDown(depth+1, fullest); err != nil {
			return err
		}
		children[fullest.id-first].entries = nil
	}
	for i, child := range children {
		if stored[i] > 0 || len(child.entries) > 0 {
			if err := s.write(child); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Set) write(n node) error {
	if n.id >= s.last.id {
		s.last = node{id: n.id, hour: n.hour}
	}
	return s.query(replaceNode, nil, sqlite.Int(n.id), sqlite.Int(n.hour),
		sqlite.Value{Type: sqlite.Blob, Bytes: n.entries})
}

// prune deletes the deepest rows once nothing has been added to them for a day, as after a peak. The
// others lose their old entries whenever they get new ones.
func (s *Set) prune(hour int64) error {
	for range pruneBatch {
		if s.last.id <= rootID || !tooOld(hour-s.last.hour) {
			break
		}
		if err := s.query(deleteNode, nil, sqlite.Int(s.last.id)); err != nil {
			return err
		}
		if err := s.readLast(); err != nil {
			return err
		}
	}
	return nil
}
