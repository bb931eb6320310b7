package feeds

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// Every replica reports, and not only the leader. So no change is missed because a node has died with the news.

const callChanged rpc.Method[place, excerpt] = "feed-changed"

const (
	// A silent node adds nodePatience to a request, or listPatience if it is asked for all that it has.
	nodePatience, listPatience = time.Second, 15 * time.Second
	fanOut                     = 64
	// A request that waits asks all nodes again after minPause, or in a large cluster after pausePerNode for each.
	minPause, pausePerNode = 200 * time.Millisecond, 5 * time.Millisecond
)

// A Version is a database that may have changed. If a consumer has read it to its end since it last saw the same
// Version, it has not. That is empty if the database may have been deleted.
type Version struct {
	Name    string `json:"name"`
	Version string `json:"version"`
}

// Changes says which databases are worth reading.
type Changes struct {
	Databases []Version `json:"databases"`
	Next      string    `json:"next"`
	// Complete says that all are listed, changed or not. One that is not may have been deleted.
	Complete bool `json:"complete"`
	// SilentNodes have not answered. A commit is missed only while two of its replicas are on those, as in the SilentCells.
	SilentNodes []string `json:"silent_nodes,omitempty"`
	SilentCells []int    `json:"silent_cells,omitempty"`
}

// A mark is how far a consumer has read each node's ledger, by a checksum of the node's name.
type mark struct {
	edition int64
	places  map[uint32]place
}

func keyOf(node string) uint32 { return crc32.ChecksumIEEE([]byte(node)) }

func (m mark) text() string {
	le, b := binary.LittleEndian, codec.AppendUints(nil, uint64(m.edition))
	for key, p := range m.places {
		b = codec.AppendUints(b, uint64(key), uint64(p.Boot), p.Serial)
	}
	return base64.RawURLEncoding.EncodeToString(le.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func parseMark(text string) (mark, error) {
	m := mark{places: map[uint32]place{}}
	if text == "" {
		return m, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(text)
	end := len(b) - crc32.Size
	if err != nil || end < 1 || binary.LittleEndian.Uint32(b[end:]) != crc32.ChecksumIEEE(b[:end]) {
		return m, fmt.Errorf(`%w after: it must be the "next" of an earlier answer, or empty`, outcome.ErrInvalid)
	}
	d := codec.NewDecoder(b[:end])
	for m.edition = d.Int(); len(d.Rest()) > 0; {
		key := uint32(d.Uint())
		m.places[key] = place{uint32(d.Uint()), d.Uint()}
	}
	return m, nil
}

func (f *Feeds) changedHere(_ context.Context, p place) (excerpt, error) {
	if err := f.members.Check(); err != nil {
		return excerpt{}, err
	}
	return f.ledger.after(p), nil
}

// Changed lists the databases in a pattern that may have changed since an earlier answer. While there are none it asks
// again, until waiting ends.
func (f *Feeds) Changed(ctx, waiting context.Context, after string, match auth.Pattern) (Changes, error) {
	m, err := parseMark(after)
	if err = cmp.Or(err, f.check()); err != nil {
		return Changes{}, err
	}
	for {
		v := f.members.View()
		// What only a lost node has is lost with it, so its silence hides nothing.
		nodes := slices.DeleteFunc(slices.Clone(v.Members()), func(n topology.Node) bool { return n.Lost })
		var excerpts []*excerpt
		complete := after == "" || m.edition != v.Feed.Edition
		if !complete {
			excerpts = f.collect(ctx, nodes, m.places, nodePatience)
			complete = slices.ContainsFunc(excerpts, func(x *excerpt) bool { return x != nil && x.Lost })
		}
		if complete {
			excerpts, m.places = f.collect(ctx, nodes, nil, listPatience), nil
		}
		c := Changes{Databases: merge(excerpts, match, v.Feed.Edition), Complete: complete}
		c.SilentNodes, c.SilentCells = silent(nodes, excerpts)
		m = m.advanced(nodes, excerpts, v.Feed.Edition)
		if complete || len(c.Databases) > 0 || !work.Sleep(waiting, max(minPause, time.Duration(len(nodes))*pausePerNode)) {
			c.Next = m.text()
			return c, nil
		}
	}
}

// collect has nil for a node that is silent. Without places, it asks for all replicas.
func (f *Feeds) collect(ctx context.Context, nodes []topology.Node, places map[uint32]place, patience time.Duration) []*excerpt {
	excerpts := make([]*excerpt, len(nodes))
	work.Each(nodes, fanOut, func(i int, n topology.Node) {
		p, known := places[keyOf(n.Name)]
		if places != nil && !known {
			p.Serial = 1 // which no node can go on from, without its Boot
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if f.Down(n.Name) {
			return
		} else if x, err := callChanged.Call(ctx, f.Peers, n.Name, p); err == nil {
			excerpts[i] = &x
		}
	})
	return excerpts
}

func (m mark) advanced(nodes []topology.Node, excerpts []*excerpt, edition int64) mark {
	next := mark{edition, map[uint32]place{}}
	for i, n := range nodes {
		key := keyOf(n.Name)
		if p, known := m.places[key]; excerpts[i] != nil {
			next.places[key] = excerpts[i].Place
		} else if known {
			next.places[key] = p
		}
	}
	return next
}

// merge takes the furthest replica of each group. A name can have two groups for a while, of which one is gone.
func merge(excerpts []*excerpt, match auth.Pattern, edition int64) []Version {
	byGroup := map[uint64]row{}
	for _, x := range excerpts {
		for i := 0; x != nil && i < len(x.Rows); i++ {
			r := x.Rows[i]
			if known, found := byGroup[r.Group]; !found || !known.Gone && (r.Gone || r.isAfter(known)) {
				byGroup[r.Group] = r
			}
		}
	}
	versions := make([]Version, 0, len(byGroup))
	for _, r := range byGroup {
		if !match.Has(r.Name) {
			continue
		}
		v := Version{Name: r.Name}
		if !r.Gone {
			v.Version = r.versionText(edition)
		}
		versions = append(versions, v)
	}
	slices.SortFunc(versions, func(a, b Version) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version)) })
	return versions
}

func silent(nodes []topology.Node, excerpts []*excerpt) (names []string, cells []int) {
	heard := map[int]bool{}
	for i, n := range nodes {
		if heard[n.Cell] = heard[n.Cell] || excerpts[i] != nil; excerpts[i] == nil {
			names = append(names, n.Name)
		}
	}
	for cell, answered := range heard {
		if !answered {
			cells = append(cells, cell)
		}
	}
	slices.Sort(cells)
	return names, cells
}
