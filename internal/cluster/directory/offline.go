package directory

import (
	"errors"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A Listing is what a copy of a shard says of the names that it answers for.
type Listing struct {
	// Live has the group of each Live name.
	Live map[string]uint64
	// Deleted are the groups that have a [Deletion], but for those that were rescued.
	Deleted []uint64
	// Abandoned are groups that lost their name without one, as when a creation fails.
	Abandoned []uint64
	// Rescued are those in whose place a rescue has put another.
	Rescued []uint64
	// PastUnknown are the Live groups whose Schema says so.
	PastUnknown []uint64
}

// ReadListing reads a copy of a shard.
func ReadListing(shard *sqlite.Conn) (Listing, error) {
	l := Listing{Live: map[string]uint64{}}
	collect := func(groups *[]uint64) func(*sqlite.Stmt) {
		return func(row *sqlite.Stmt) { *groups = append(*groups, uint64(row.Column(0).Int)) }
	}
	err := shard.Query(`SELECT name, id FROM databases WHERE state = 2 AND `+owned, nil,
		func(row *sqlite.Stmt) { l.Live[string(row.Column(0).Bytes)] = uint64(row.Column(1).Int) })
	if err != nil && strings.Contains(err.Error(), "no such table") {
		return l, nil // it was founded, and never put to use
	}
	err = errors.Join(err,
		shard.Query(`SELECT id FROM databases WHERE state = 2 AND migrated < 0 AND `+owned, nil, collect(&l.PastUnknown)),
		shard.Query(`SELECT id FROM deletions WHERE mark != '`+Rescued+`'`, nil, collect(&l.Deleted)),
		shard.Query(`SELECT id FROM deletions WHERE mark = '`+Rescued+`'`, nil, collect(&l.Rescued)),
		shard.Query(`SELECT id FROM databases WHERE state = 0 AND id NOT IN (SELECT id FROM deletions)
			AND `+owned, nil, collect(&l.Abandoned)))
	return l, err
}

// ReadShards returns the groups of the shards that a copy of the root database names.
func ReadShards(root *sqlite.Conn) (groups []uint64, _ error) {
	t, err := readTopology(root)
	if t == nil {
		return nil, err
	}
	for _, s := range t.Shards {
		groups = append(groups, s.Group)
	}
	return groups, err
}

// NotesPasts reports whether, by a copy of the root database, [Directory.NoteAllPastsUnknown] is done or was never needed.
func NotesPasts(root *sqlite.Conn) (bool, error) {
	t, err := readTopology(root)
	return t != nil && t.Allows(format.Third), err
}

func readTopology(root *sqlite.Conn) (*topology.Topology, error) {
	var document []byte
	err := root.Query(`SELECT document FROM topology`, nil,
		func(row *sqlite.Stmt) { document = slices.Clone(row.Column(0).Bytes) })
	if err != nil && strings.Contains(err.Error(), "no such table") {
		return nil, nil // the founding never got that far
	} else if err != nil {
		return nil, err
	}
	return topology.Decode(document)
}
