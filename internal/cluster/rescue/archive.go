package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// The backup may have what only the lost nodes knew. So a rescue treats it like one more node: it goes on
// from the backup's state if that is the furthest, and is refused while the backup is silent, unless the
// operator gives it up.

// archivePatience bounds what is asked of the backup about one group, apart from its file.
const archivePatience = 6 * env.Patience

// RootMark is a table that the root has from its rescue until package migrate has dealt with that. Its
// column saved has [Saved.Restrictions].
const RootMark = "rescued"

// An Option changes one rescue.
type Option int

// WithoutBackup has a rescue go by the nodes alone.
const WithoutBackup Option = 1

// Archive is what a rescue needs of the backup.
type Archive interface {
	// Consult returns a function that says what had been saved of the root or a tenant by the call, or later.
	Consult() func(ctx context.Context, name string, group uint64) (Saved, error)
	// Claims returns the databases that had a name in a shard when it was last saved, but for some known groups.
	Claims(ctx context.Context, s topology.Shard, known map[uint64]bool) ([]directory.Claim, error)
	// Fetch lends use a tenant's file at an entry, or if that is lost at the last before it that is not, and says
	// which. The error is multiraft.ErrDamaged if there is none.
	Fetch(ctx context.Context, name string, at membership.Origin, use func(*io.SectionReader, membership.Origin) error) error
	// Vacate has a running node send what waits in its spool, and refuses if some may be left.
	Vacate(ctx context.Context, node string) error
}

// Saved is what the backup knows of a group. It is zero while backup is off.
type Saved struct {
	// At is a tenant's last state that can be restored. Its Group is another if the directory has
	// forgotten an earlier rescue.
	At                membership.Origin
	MaxSize           int64
	MaxSizeVersion    uint64
	Suspension        membership.Suspension
	SuspensionVersion uint32
	Deleted           bool

	// Revoked, Restrictions and Feed are the root's.
	Feed         feed.Setting `json:",omitzero"`
	Revoked      auth.Revoked
	Restrictions string
}

// UseArchive must precede the first rescue.
func (op *Operator) UseArchive(a Archive) { op.archive = a }

// consult notes what the backup has of a group, and frees the name of one that it knows to be deleted.
func (r *rescue) consult(ctx context.Context, p *target) (err error) {
	if r.savedOf == nil || topology.IsSystem(p.name) && p.name != topology.RootName {
		return nil
	}
	if failed := r.archiveFailed.Load(); failed != nil {
		return *failed // or each database would wait in turn
	}
	asking, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	if p.saved, err = r.savedOf(asking, p.name, p.Group); err != nil {
		err := silentArchive(err)
		r.archiveFailed.Store(&err)
		return err
	}
	if r.from != "" {
		p.saved.At = membership.Origin{}
	}
	if !p.saved.Deleted {
		return nil
	}
	r.Log.Warn("the backup knows that a database was deleted, so it is not rescued", "database", p.name)
	_, err = r.janitor.Bury(ctx, p.name, p.Route, nil, "")
	return cmp.Or(systemsql.Harmless(err), outcome.NoDatabase(p.name))
}

func silentArchive(why error) error {
	return fmt.Errorf("%w: the backup may have later changes, and cannot be read (%v); mend that, "+
		"or give them up with --without-backup", outcome.ErrRefused, why)
}

// withSaved adds to the claims on a shard's names the databases that only the backup knows.
func (r *rescue) withSaved(ctx context.Context, s topology.Shard, listed []directory.Entry, claims []directory.Claim) (
	[]directory.Claim, error) {
	if r.savedOf == nil {
		return claims, nil
	}
	known := map[uint64]bool{}
	for _, e := range listed {
		known[e.Group] = true
	}
	for _, c := range claims {
		known[c.Group] = true
	}
	ctx, cancel := context.WithTimeout(ctx, 10*archivePatience) // it may be asked about thousands
	defer cancel()
	saved, err := r.archive.Claims(ctx, s, known)
	if err != nil {
		return nil, silentArchive(err)
	}
	for i := range saved {
		if saved[i].Nodes = r.lost; len(r.lost) == 0 { // no node has it, so any is a fair hint
			saved[i].Nodes = s.Nodes
		}
	}
	return append(claims, saved...), nil
}

// namedByDamaged returns a group's members, if none is in service and its furthest copy is damaged: that one's log
// still names them. It returns nil for a copy that the group has moved on from, as far as the directory tells.
func (p *target) namedByDamaged() []multiraft.Member {
	if p.Config != nil || len(p.sources) == 0 {
		return nil
	}
	s := p.sources[0]
	unnamed := func(node string) bool { return !slices.Contains(s.Config.Nodes(), node) }
	if !s.Damaged || s.Forked || s.Config.Deleted || slices.ContainsFunc(p.Nodes, unnamed) {
		return nil
	}
	return s.Config.Members
}

func (r *rescue) isLost(node string) bool {
	return slices.Contains(r.lost, node) || r.members.View().GivenUp(node)
}

// fencesAllOf reports whether the rescue gives up every replica that a group may still have. A disk that has only
// been unmounted could return and serve, unless some copy names it or its node is lost.
//
// After a move, the directory may still name nodes that the group has left. One that answers with its only disk
// has nothing to return with. Unless most of those named are lost, the group may be anywhere, so that must hold for all nodes.
func (r *rescue) fencesAllOf(ctx context.Context, p *target) bool {
	v := r.members.View()
	left := slices.DeleteFunc(slices.Clone(p.Nodes), r.isLost)
	switch {
	case p.Config != nil || len(left) == 0:
		return true
	case r.savedOf == nil || len(r.lost) == 0 && len(left) == len(p.Nodes):
		return false
	case 2*len(left) >= len(p.Nodes):
		left = slices.DeleteFunc(topology.Names(v.Members()), r.isLost)
	}
	r.disksAsked.Do(func() {
		r.disks = r.groups.Inventory(v, remote.Selection{Lost: r.roll.Answering()}) // which only lists their identities
		r.disks.Ask(ctx, r.roll.Answering())
	})
	return topology.SameSet(r.disks.Answering(), r.roll.Answering()) && len(r.roll.Silent(left)) == 0 &&
		!slices.ContainsFunc(r.disks.Identities, func(id topology.Identity) bool {
			return slices.Contains(left, id.Node) && !r.answers(id) && !v.Disowns(id)
		})
}

// foundWithoutCopy makes a tenant's successor from the backup alone, on another node than some that are full.
func (r *rescue) foundWithoutCopy(ctx context.Context, q founding, full []string) (successor, error) {
	v := r.members.View()
	nodes := slices.DeleteFunc(slices.Clone(r.roll.Answering()), func(node string) bool {
		return v.Node(node) == nil || v.Node(node).State != topology.Active || slices.Contains(full, node)
	})
	if len(nodes) == 0 && len(full) > 0 {
		return successor{}, fmt.Errorf("%w: make room on %s, or add a node", multiraft.ErrDiskFull, full[0])
	} else if len(nodes) == 0 {
		nodes = []string{r.Self.Name}
	}
	next, err := callFound.Call(ctx, r.Peers, nodes[q.Group%uint64(len(nodes))], q)
	if errors.Is(err, multiraft.ErrDamaged) {
		err = r.noSource(&target{name: q.Config.Name})
	}
	return next, err
}

// foundOnlyFromArchive is the other node's side of that.
func (op *Operator) foundOnlyFromArchive(ctx context.Context, q founding, c multiraft.Config, next *successor) error {
	q.Saved.update(&c.Settings)
	if done, err := op.foundFromArchive(ctx, q, c, next); done {
		return err
	}
	return multiraft.ErrDamaged
}

// update gives a copy's settings those that the backup has later versions of.
func (s *Saved) update(settings *multiraft.Settings) {
	if s.SuspensionVersion > settings.SuspensionVersion {
		settings.Suspension, settings.SuspensionVersion = s.Suspension, s.SuspensionVersion
	}
	if s.MaxSizeVersion > settings.MaxSizeVersion || settings.MaxSizeVersion == 0 && settings.MaxSize == 0 {
		settings.MaxSize, settings.MaxSizeVersion = s.MaxSize, s.MaxSizeVersion // a fork begins with a limit
	}
}

// passes reports whether the backup has an entry that a copy lacks, given the copy's last.
func (s *Saved) passes(last membership.Origin) bool {
	return s.At.Group != 0 && (s.At.Group != last.Group ||
		cmp.Or(cmp.Compare(s.At.Term, last.Term), cmp.Compare(s.At.Index, last.Index)) > 0)
}

// warning is what the operator must know of a successor, if anything.
func (s successor) warning(name string) string {
	if name == topology.RootName && s.Group != 0 && s.from.Node == "" {
		return "No replica of _root was left, so it has been made anew from the other nodes and the backup. Run " +
			"'flotilla migrate' with your folder, since a migration that was not yet released is missing."
	}
	if s.passedOver != "" && !s.Short {
		return fmt.Sprintf("The copy of %q on %s had got further, but is damaged or has no room, so writes may be missing. "+
			"It stays set aside, and 'flotilla salvage' reads it.", name, s.passedOver)
	} else if !s.Short {
		return ""
	}
	return fmt.Sprintf("The backup had later writes of %q, but they are lost or damaged: it goes on from an earlier state.", name)
}

// foundFromArchive founds a successor from the backup, if that has got further than the copy that c is from.
func (op *Operator) foundFromArchive(ctx context.Context, q founding, c multiraft.Config, next *successor) (done bool, _ error) {
	if !q.Saved.passes(c.Settings.Origin) {
		return false, nil
	}
	err := op.archive.Fetch(ctx, c.Name, q.Saved.At, func(file *io.SectionReader, at membership.Origin) error {
		if next.Short = at.Index < q.Saved.At.Index; next.Short {
			op.Log.Warn("the backup has lost a database's last writes", "database", c.Name, "had", q.Saved.At.Index, "has", at.Index)
		}
		if sound := (Saved{At: at}); !sound.passes(c.Settings.Origin) {
			return multiraft.ErrDamaged
		} else if at.Group == c.Settings.Origin.Group {
			c.Settings.Origin = at
		}
		return op.Host.Found(ctx, q.Group, c, file, true)
	})
	if errors.Is(err, multiraft.ErrDamaged) {
		op.Log.Warn("a rescue passes over the backup, which is damaged", "database", c.Name, "error", err)
		next.Short = true
		return false, nil
	} else if err == nil {
		op.Log.Info("a rescue goes on from the backup, which had got further", "database", c.Name)
	}
	return true, err
}

// markRoot must precede the first use of a root's successor.
func (r *rescue) markRoot(ctx context.Context, root topology.System, saved string) error {
	return systemsql.Retry(ctx, func() error {
		_, err := r.members.Open(root).Transaction(ctx,
			hrana.SQL(`CREATE TABLE IF NOT EXISTS `+RootMark+` (saved TEXT NOT NULL)`),
			hrana.SQL(`INSERT INTO `+RootMark+` VALUES (?)`, saved))
		return err
	})
}
