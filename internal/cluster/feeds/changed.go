package feeds

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// Every replica reports, and not only the leader. So no change is missed because a node has died with the news.

const callChanged rpc.Method[request, excerpt] = "feed-changed"

const (
	// A silent node adds nodePatience to a request, or listPatience if it is asked for all that it has.
	nodePatience, listPatience = time.Second, 15 * time.Second
	directoryPatience          = 5 * time.Second
	fanOut                     = 64
	// pageRows keeps a node's answer to a few megabytes.
	pageRows = 20_000
	// A request that waits asks all nodes again after minPause, or in a large cluster after pausePerNode for each.
	minPause, pausePerNode = 200 * time.Millisecond, 5 * time.Millisecond
)

// A Version is a database that may have changed. If a consumer has read it to its end since it last saw the same
// Version, it has not. That is empty if the database may have been deleted, or too few nodes hold it.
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
	// SilentNodes have not answered. SilentCells have enough of those for a commit that no other node has, or a directory
	// that has not.
	SilentNodes []string `json:"silent_nodes,omitempty"`
	SilentCells []int    `json:"silent_cells,omitempty"`
	// Certain says that there is no such cell. A node of release 0.2 names only one that is wholly silent, and never sets this.
	Certain bool `json:"certain"`
}

// MayLackCommits reports whether some may have been made that it does not show.
func (c *Changes) MayLackCommits() bool {
	return !c.Certain && (len(c.SilentCells) > 0 || len(c.SilentNodes) > 1)
}

// Silence says who has not answered.
func (c *Changes) Silence() error {
	if len(c.SilentNodes) == 0 {
		return fmt.Errorf("the directory of the cells %v does not answer", c.SilentCells)
	}
	return fmt.Errorf("the nodes %v do not answer", c.SilentNodes)
}

// EditionOf returns that of the setting for all, as the node knew it that listed a version, or zero.
func EditionOf(version string) (edition int64) {
	if parts := strings.Split(version, "."); len(parts) > 3 {
		edition, _ = strconv.ParseInt(parts[3], 16, 64)
	}
	return edition
}

// Start returns the cursor ahead of all that the listed database has, or "" if it may be deleted. Unlike "", that has its
// reader told of a deletion.
func (v Version) Start() string {
	group, _, _ := strings.Cut(v.Version, ".")
	if id, err := strconv.ParseUint(group, 16, 64); err == nil {
		return feed.Cursor{Group: id}.Text(v.Name)
	}
	return ""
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

func (f *Feeds) changedHere(_ context.Context, q request) (excerpt, error) {
	if err := f.members.Check(); err != nil {
		return excerpt{}, err
	}
	return f.ledger.after(q), nil
}

// Changed lists the databases in a pattern that may have changed since an earlier answer. While there are none it asks
// again, until waiting ends.
func (f *Feeds) Changed(ctx, waiting context.Context, after string, match auth.Pattern) (Changes, error) {
	m, err := parseMark(after)
	if err = cmp.Or(err, f.check()); err != nil {
		return Changes{}, err
	}
	for {
		v, nodes := f.members.View(), f.present()
		var excerpts []*excerpt
		complete := after == "" || m.edition != v.Feed.Edition
		if !complete {
			excerpts = f.collect(ctx, nodes, m.places, nodePatience)
			complete = slices.ContainsFunc(excerpts, func(x *excerpt) bool { return x != nil && x.Lost })
		}
		if complete {
			excerpts, m.places = f.collect(ctx, nodes, nil, listPatience), nil
		}
		majority, witnesses := v.Replicas/2+1, 1
		if complete {
			witnesses = min(majority, len(nodes))
		}
		c := Changes{Databases: merge(excerpts, witnesses, match, v.Feed.Edition), Complete: complete}
		c.SilentNodes, c.SilentCells = silent(nodes, excerpts, majority)
		if complete {
			f.addUnheard(ctx, &c, match)
		}
		c.Certain, m = len(c.SilentCells) == 0, m.advanced(nodes, excerpts, v.Feed.Edition)
		if complete || len(c.Databases) > 0 || !work.Sleep(waiting, max(minPause, time.Duration(len(nodes))*pausePerNode)) {
			c.Next = m.text()
			return c, nil
		}
	}
}

// addUnheard checks a complete list against the directory, which also has the databases that no node holds just now, as during
// a rescue. A cell whose directory does not answer is silent.
func (f *Feeds) addUnheard(ctx context.Context, c *Changes, match auth.Pattern) {
	cells := slices.DeleteFunc(f.members.View().Cells(), func(cell int) bool { return slices.Contains(c.SilentCells, cell) })
	unheard, failed := make([][]Version, len(cells)), make([]error, len(cells))
	work.Each(cells, fanOut, func(i, cell int) {
		unheard[i], failed[i] = unlisted(c.Databases, match, func(after string) ([]directory.Entry, bool, error) {
			ctx, cancel := context.WithTimeout(ctx, directoryPatience)
			defer cancel()
			return f.members.Directory().InCell(cell).List(ctx, after, pageRows)
		})
	})
	for i, cell := range cells {
		if c.Databases = append(c.Databases, unheard[i]...); failed[i] != nil {
			c.SilentCells = append(c.SilentCells, cell)
		}
	}
}

// unlisted returns the names in a directory's pages that a sorted list lacks.
func unlisted(listed []Version, match auth.Pattern, next func(after string) ([]directory.Entry, bool, error)) (rest []Version, err error) {
	for after, more := "", true; more && err == nil; {
		var page []directory.Entry
		page, more, err = next(after)
		for _, e := range page {
			_, found := slices.BinarySearchFunc(listed, e.Name, func(v Version, name string) int { return cmp.Compare(v.Name, name) })
			if after = e.Name; !found && match.Has(e.Name) {
				rest = append(rest, Version{Name: e.Name})
			}
		}
	}
	return rest, err
}

// collect has nil for a node that is silent. Without places, it asks for all replicas.
func (f *Feeds) collect(ctx context.Context, nodes []topology.Node, places map[uint32]place, patience time.Duration) []*excerpt {
	excerpts := make([]*excerpt, len(nodes))
	work.Each(nodes, fanOut, func(i int, n topology.Node) {
		p, known := places[keyOf(n.Name)]
		if places != nil && !known {
			p.Serial = 1 // which no node can go on from, without its Boot
		}
		excerpts[i] = readPages(p, func(q request) (excerpt, error) {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return askAround(ctx, f, callChanged, n, q)
		})
		if excerpts[i] != nil {
			excerpts[i].node = n.Name
		}
	})
	return excerpts
}

// askAround is [rpc.Method.CallAround], less its last resort for a node that is down: a direct call, which would only wait.
func askAround[Q, A any](ctx context.Context, f *Feeds, call rpc.Method[Q, A], n topology.Node, q Q) (answer A, err error) {
	mates := topology.Names(f.members.View().Cell(n.Cell))
	if !f.Down(n.Name) {
		return call.CallAround(ctx, f.Peers, n.Name, mates, q)
	}
	err = rpc.ErrUnreachable
	for _, via := range mates {
		if errors.Is(err, rpc.ErrUnreachable) && via != f.Self.Name && !f.Down(via) {
			answer, err = call.CallVia(ctx, f.Peers, via, n.Name, q)
		}
	}
	return answer, err
}

// readPages returns all that follows a place in a node's ledger, or nil if some of it is not to be had.
func readPages(p place, ask func(request) (excerpt, error)) *excerpt {
	var rows []row
	for q := (request{place: p, Limit: pageRows}); ; q.All = (p == place{}) {
		x, err := ask(q)
		if err != nil || x.Lost && q.All {
			return nil
		}
		if rows, q.place = append(rows, x.Rows...), x.Place; !x.More {
			x.Rows = rows
			return &x
		}
	}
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

// merge takes the furthest replica of each group. A name can have two groups for a while, of which one is gone. A group
// that fewer nodes than witnesses report may be deleted, since those may have been away.
//
// A version also has the boot of the group's leader, or failing that of a reporter. Nodes whose disks have all gone back elect
// the same terms again, and give the same indexes to other commits.
func merge(excerpts []*excerpt, witnesses int, match auth.Pattern, edition int64) []Version {
	type report struct {
		row
		nodes, lastNode int
	}
	byGroup, boots := map[uint64]report{}, map[string]uint32{}
	for node, x := range excerpts {
		if x != nil && x.node != "" {
			boots[x.node] = x.Place.Boot
		}
		for i := 0; x != nil && i < len(x.Rows); i++ {
			r := x.Rows[i]
			known, found := byGroup[r.Group]
			if !found || !known.Gone && (r.Gone || r.isAfter(known.row) || known.Leader == "" && !known.isAfter(r)) {
				known.row = r
			}
			if !found || known.lastNode != node { // a row that changes can be in two of a node's pages
				known.nodes, known.lastNode = known.nodes+1, node
			}
			byGroup[r.Group] = known
		}
	}
	versions := make([]Version, 0, len(byGroup))
	for _, r := range byGroup {
		if !match.Has(r.Name) {
			continue
		}
		v := Version{Name: r.Name}
		if !r.Gone && r.nodes >= witnesses {
			v.Version = fmt.Sprintf("%s.%x", r.versionText(edition), cmp.Or(boots[r.Leader], excerpts[r.lastNode].Place.Boot))
		}
		versions = append(versions, v)
	}
	slices.SortFunc(versions, func(a, b Version) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version)) })
	return versions
}

// silent names a cell if a majority of some database's replicas may be on its silent nodes.
func silent(nodes []topology.Node, excerpts []*excerpt, majority int) (names []string, cells []int) {
	size, unheard := map[int]int{}, map[int]int{}
	for i, n := range nodes {
		if size[n.Cell]++; excerpts[i] == nil {
			names = append(names, n.Name)
			unheard[n.Cell]++
		}
	}
	for cell, count := range unheard {
		if count >= min(majority, size[cell]) {
			cells = append(cells, cell)
		}
	}
	slices.Sort(cells)
	return names, cells
}
