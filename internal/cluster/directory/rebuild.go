package directory

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A shard that has lost its majority is rebuilt in a new group, which begins as a copy of its survivor,
// or empty. The survivor is the truth about every group whose serial it has reached. What the nodes hold
// adds the later ones. The topology names the new group only once that is done.

// A Claim is what the nodes know of a group whose creation has succeeded.
type Claim struct {
	// Entry has its Name, Group, Nodes, NodesAt, NotBefore and Serial.
	Entry
	// Origin is the group that it succeeds, if a rescue has made it.
	Origin uint64
	// Tombstone is set if a replica has applied its deletion.
	Tombstone *membership.Config
	// PastKnown is the backup's word that no other tool has migrated it. No replica can tell.
	PastKnown bool
}

// pastIsKnown is given the survivor's row of its name.
func (c Claim) pastIsKnown(row Entry) bool {
	goesOn := row.State == Live && row.Group == c.Origin
	return c.PastKnown || goesOn && !row.Schema.PastUnknown()
}

// later orders the groups of one name. Those without serials each began above the last one's NotBefore.
func later(a, b Claim) int {
	return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.NotBefore, b.NotBefore))
}

// horizon is how far a survivor had got: with the hashes below one, it has heard of all up to a serial.
type horizon struct {
	below, serial uint64
	notBefore     int64 // of the names that have no row
}

// missed reports whether a group got its name after all that the survivor knows, given its row.
func (h horizon) missed(c Claim, row Entry) bool {
	switch {
	case row.Group == c.Group && row.State != Gone:
		return row.State == Creating
	case row.Group == c.Origin && row.State == Live, topology.Hash(c.Name) >= h.below:
		return true
	case c.Serial != 0 || h.serial != 0:
		return c.Serial > h.serial
	case row.Group == 0:
		return c.NotBefore > h.notBefore
	}
	return c.NotBefore > row.NotBefore
}

// A Draft is a shard that is being rebuilt.
type Draft struct {
	directory *Directory // which knows only this shard
	shard     topology.Shard
	horizon   horizon
	// generation is above that of the shard which it succeeds.
	generation uint64
}

// drafted is the cluster as it will be once the topology names a draft.
type drafted struct {
	Cluster
	topology *topology.Topology
}

func (c drafted) Topology() *topology.Topology { return c.topology }

// Draft makes a new group answer for the names of the shard old, though only to the caller.
func (d *Directory) Draft(ctx context.Context, old topology.Shard, group topology.System) (*Draft, error) {
	t := d.cluster.Topology().Clone()
	s := topology.Shard{System: group, From: old.From, To: old.To}
	t.ReplaceShard(old.Group, group)
	draft := &Draft{directory: New(drafted{d.cluster, t}), shard: s, generation: uint64(t.Rescues) + 1}
	results, err := d.step(ctx, group, append(slices.Clip(schema),
		hrana.SQL(`SELECT below, not_before, `+lastSerial+` FROM span`))...)
	if err != nil {
		return nil, err
	}
	for _, row := range results[len(schema)].Rows {
		draft.horizon = horizon{below: uint64(row[0].Int), notBefore: row[1].Int, serial: uint64(row[2].Int)}
	}
	// The survivor may be from before a split, or from the middle of one that is now given up.
	reopen := append(prune(s.To), openSpan(s.To, 0), hrana.SQL(`UPDATE span SET below = ?`, s.To))
	_, err = d.step(ctx, group, reopen...)
	return draft, err
}

// Listed returns the groups that the survivor lists.
func (dr *Draft) Listed(ctx context.Context) ([]Entry, error) {
	return dr.directory.Locations(ctx, dr.shard)
}

// Complete brings the draft up to date, given the groups among the listed and the claims that are known
// to be deleted.
func (dr *Draft) Complete(ctx context.Context, listed []Entry, claims []Claim, deleted map[uint64]bool) error {
	d, latest := dr.directory, map[string]Claim{}
	groups, serial := make([]Entry, len(claims)), dr.generation<<generationShift
	for i, c := range claims {
		if other, ok := latest[c.Name]; !ok || later(c, other) > 0 {
			latest[c.Name] = c
		}
		groups[i], serial = c.Entry, max(serial, c.Serial)
	}
	rows, ended := d.GetMany(ctx, slices.Collect(maps.Keys(latest))), d.Deletions(ctx, groups)
	if len(rows) < len(latest) || len(ended) < len(groups) {
		return errNoAnswer
	}
	writes := []hrana.Statement{termsSchema}
	for name, c := range latest {
		row := rows[name]
		if !ended[c.Group].Deleted && dr.horizon.missed(c, row) {
			writes = append(writes, list(c.Entry, c.pastIsKnown(row)))
		}
	}
	for _, c := range claims {
		writes = append(writes, hrana.SQL(`UPDATE databases SET not_before = max(not_before, ?3),
			nodes = iif(nodes_at < ?4, ?5, nodes), nodes_at = max(nodes_at, ?4) WHERE name = ?1 AND id = ?2`,
			c.Name, c.Group, c.NotBefore, c.NodesAt, strings.Join(c.Nodes, " ")))
		if deleted[c.Group] {
			writes = append(writes, free(c.Name, c.Group, c.Tombstone, c.NotBefore, "")...)
		}
	}
	for _, e := range listed {
		if deleted[e.Group] {
			writes = append(writes, free(e.Name, e.Group, nil, 0, "")...)
		}
	}
	for part := range slices.Chunk(append(writes, raiseSerial(serial)), batch) {
		if _, err := d.step(ctx, dr.shard.System, part...); err != nil {
			return err
		}
	}
	return nil
}

func list(e Entry, pastKnown bool) hrana.Statement {
	migrated := PastUnknown
	if pastKnown {
		migrated = 0
	}
	return hrana.SQL(`INSERT INTO databases (name, hash, id, state, nodes, nodes_at, owner, migrated)
		VALUES (?1, ?2, ?3, 2, ?4, ?5, '', ?6)
		ON CONFLICT DO UPDATE SET id = ?3, state = 2, nodes = ?4, nodes_at = ?5, owner = '',
			migrated = ?6, refused = 0, refusal = '', rescues = 0`,
		e.Name, topology.Hash(e.Name), e.Group, strings.Join(e.Nodes, " "), e.NodesAt, migrated)
}
