package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/proof"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// A rescue makes one replica the whole of a group that has lost its majority. It takes three steps:
//
//  1. It asks every node what it holds. It goes on only if each node that may have a voter has
//     answered, or is named as lost and heard by nobody. For a system database, every node must.
//  2. It disowns the missing members' identities at every node that answers, and in the topology
//     for the rest. From then on those members cannot be a second majority.
//  3. The survivor becomes the only voter, and repair makes new replicas from it.
//
// It keeps no state, and a group that has been rescued has a majority, so it may simply be run
// again after any interruption.

const (
	// rescuePage is how many names one call of RescueAll covers.
	rescuePage = 1000
	// rescuesAtOnce lets many rescues share each sync of a survivor's log.
	rescuesAtOnce = 64
	// beforeTenants and afterTenants sort before and after every valid name.
	beforeTenants, afterTenants = "-", "~"
)

// RescueOutcome is what came of one database's rescue.
type RescueOutcome struct {
	Name string `json:"name"`
	// Node is where the surviving replica was, if it was rescued.
	Node string `json:"node,omitempty"`
	// Error says why it was not, and what to do.
	Error string `json:"error,omitempty"`

	err error
}

// RescuePage is one part of the rescue of everything. It leaves out what needed no rescue. Next is
// empty on the last page.
type RescuePage struct {
	Databases []RescueOutcome `json:"databases"`
	// Checked counts the tenants' databases that the page covers.
	Checked int    `json:"checked"`
	Next    string `json:"next"`
}

// Rescue makes one replica the whole of a database whose majority is lost for good, and returns its
// node: the given one, or if that is empty, the one with the latest writes. Writes that had not
// reached it are lost. The name may be that of a system database.
func (c *Cluster) Rescue(ctx context.Context, db Ref, node string, lost []string) (string, error) {
	if !isSystem(db.Name) {
		if err := c.checkName(db.Name); err != nil {
			return "", err
		}
	}
	r, err := beginRescue(ctx, c, lost)
	if err != nil {
		return "", err
	}
	if r.from = node; node != "" && c.view().Node(node) == nil {
		return "", fmt.Errorf("node %q %w", node, ErrNotFound)
	}
	p, err := r.find(ctx, db)
	if err != nil {
		return "", err
	}
	o := r.run(ctx, []target{p})[0]
	return o.Node, o.err
}

// RescueAll rescues, each from its best replica, the databases without a majority on the page that
// follows after. The first page is that of the system databases.
func (c *Cluster) RescueAll(ctx context.Context, after string, lost []string) (RescuePage, error) {
	page := RescuePage{Databases: []RescueOutcome{}}
	r, err := beginRescue(ctx, c, lost)
	if err != nil {
		return page, err
	}
	var outcomes []RescueOutcome
	if after == "" {
		outcomes, page.Next = r.runSystems(ctx), beforeTenants
	} else {
		var tenants []target
		if tenants, page.Next, err = r.findPage(ctx, after); err != nil {
			return page, err
		}
		outcomes, page.Checked = r.run(ctx, tenants), len(tenants)
	}
	for _, o := range outcomes {
		if errors.Is(o.err, errUnneeded) || errors.Is(o.err, ErrNotFound) {
			continue
		}
		if o.err != nil {
			o.Error = strings.TrimPrefix(o.err.Error(), ErrRefused.Error()+": ")
		}
		if o.err != nil && after == "" && !errors.Is(o.err, errStartedEmpty) {
			page.Next = "" // tenants cannot be listed, or what is lost cannot be recorded
		}
		page.Databases = append(page.Databases, o)
	}
	return page, nil
}

var errUnneeded = errors.New("needs no rescue")

// rescue is one call of Rescue, RescueAll or Remove.
type rescue struct {
	*Cluster
	lost []string // as the operator has named them
	from string   // the node whose replica to keep; empty for the best
	// roll is the inventory of the system databases, for which every member was asked.
	roll *inventory
	// replacing is held while a shard is replaced: each replacement would overtake the others.
	replacing sync.Mutex
}

// target is a group that may need rescue.
type target struct {
	route.Route
	name string
	proof.Standing
	// doubt, if set, says why it is not sure that this group is the database of that name.
	doubt error
}

func beginRescue(ctx context.Context, c *Cluster, lost []string) (*rescue, error) {
	roll, err := takeRoll(ctx, c, lost)
	return &rescue{Cluster: c, lost: lost, roll: roll}, err
}

// takeRoll asks every member for its replicas of system databases. It refuses to take a node for
// lost that any of them still hears.
func takeRoll(ctx context.Context, c *Cluster, lost []string) (*inventory, error) {
	if err := c.member(); err != nil {
		return nil, err
	}
	v, q := c.view(), selection{Lost: lost}
	for _, node := range lost {
		if v.Node(node) == nil {
			return nil, fmt.Errorf("node %q %w", node, ErrNotFound)
		}
	}
	for group := range v.systems {
		q.Groups = append(q.Groups, group)
	}
	roll := newInventory(v, q)
	roll.ask(ctx, c, topology.Names(v.Members()))
	for _, node := range lost {
		switch hearer := roll.Hearer(node); hearer {
		case "":
		case node:
			return nil, fmt.Errorf("%w: %s answers, so it is not lost; leave it out",
				ErrRefused, node)
		default:
			return nil, fmt.Errorf("%w: %s still hears %s, so it is not lost; mend the network, "+
				"or stop it", ErrRefused, hearer, node)
		}
	}
	if roll.version > v.Version {
		// Without the root, the newest topology is the one that any node has.
		if c.pull(ctx, roll.ahead); c.view() != v {
			return takeRoll(ctx, c, lost)
		}
	}
	return roll, systemsql.Harmless(ctx.Err())
}

// systems returns the root, and then the shards in order.
func (inv *inventory) systems(v *view) []target {
	all := []target{inv.target(rootName, v.Root.Group, v.Root.Nodes)}
	for i, s := range v.Shards {
		all = append(all, inv.target(fmt.Sprint(shardPrefix, i), s.Group, s.Nodes))
	}
	for i, s := range v.Shards {
		if s.Heir != nil {
			name := fmt.Sprint(shardPrefix, i, "-heir")
			all = append(all, inv.target(name, s.Heir.Group, s.Heir.Nodes))
		}
	}
	return all
}

func (inv *inventory) target(name string, group uint64, hinted []string) target {
	p := target{name: name, Standing: inv.Standing(group, hinted)}
	if p.Route = (route.Route{Group: group, Nodes: hinted}); p.Config != nil {
		p.Nodes = union(p.Config.Nodes(), hinted)
	}
	return p
}

// requireSystems refuses unless some system databases have their majority.
func (r *rescue) requireSystems(groups ...uint64) error {
	for _, p := range r.roll.systems(r.view()) {
		if slices.Contains(groups, p.Group) && !p.HasMajority() {
			return fmt.Errorf("%w: Flotilla's own database %s has no majority; bring its nodes "+
				"back, or rescue it first, as 'flotilla db rescue --all' does", ErrRefused, p.name)
		}
	}
	return nil
}

func (r *rescue) find(ctx context.Context, db Ref) (target, error) {
	v, name := r.view(), db.Name
	if isSystem(name) {
		to, err := r.locateAny(ctx, name)
		if err == nil && name != rootName {
			err = r.requireSystems(v.Root.Group)
		}
		return r.roll.target(name, to.Group, to.Nodes), cmp.Or(err, db.Check(to.Group))
	}
	if err := r.requireSystems(v.Root.Group, v.ShardFor(name).Group); err != nil {
		return target{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	e, err := r.directory.Get(ctx, name)
	if err = cmp.Or(err, db.Check(e.ID())); err != nil {
		return target{}, err
	}
	found, err := r.examine(ctx, name, name, []directory.Entry{e})
	if err != nil || len(found) == 0 {
		return target{}, cmp.Or(err, notFound(name))
	}
	return found[0], nil
}

func (r *rescue) findPage(ctx context.Context, after string) (_ []target, next string, _ error) {
	if err := r.requireSystems(r.roll.selection.Groups...); err != nil {
		return nil, "", err
	}
	ctx, cancel := context.WithTimeout(ctx, 6*patience)
	defer cancel()
	entries, more, err := r.directory.List(ctx, after, rescuePage)
	if err != nil {
		return nil, "", err
	}
	if more {
		next = entries[len(entries)-1].Name
	}
	found, err := r.examine(ctx, after+"\x00", cmp.Or(next, afterTenants), entries)
	return found, next, err
}

// examine returns the tenants whose names lie between first and last. They are the entries, and any
// that a rescued shard has forgotten, which it lists again.
func (r *rescue) examine(ctx context.Context, first, last string, entries []directory.Entry) (
	[]target, error) {
	inv := newInventory(r.view(), selection{First: first, Last: last, Lost: r.lost})
	inv.ask(ctx, r.Cluster, r.roll.answering())
	byName := map[string]target{}
	var unlisted, suspects []directory.Entry
	for _, e := range entries {
		if e.State != directory.Live {
			continue
		}
		t := inv.target(e.Name, e.Group, e.Nodes)
		if byName[e.Name] = t; !t.HasMajority() {
			suspects = append(suspects, e) // it may have been deleted since it was listed
		}
	}
	for group, copies := range inv.Copies {
		if s := &copies[0].Status; byName[s.Config.Name].Group != group {
			unlisted = append(unlisted, hintOf(s))
		}
	}
	deletions := r.directory.Deletions(ctx, slices.Concat(suspects, unlisted))
	if len(deletions) < len(suspects)+len(unlisted) {
		return nil, fmt.Errorf("%w: the directory does not answer", ErrNotApplied)
	}
	maps.DeleteFunc(byName, func(_ string, t target) bool { return deletions[t.Group].Deleted })

	claims := make([]target, len(unlisted))
	err := parallel(unlisted, 16, func(i int, u directory.Entry) (err error) {
		if !deletions[u.Group].Deleted {
			claims[i], err = r.claim(ctx, inv, u.Name, u.Group)
		}
		return err
	})
	for _, t := range claims {
		if t.name != "" && byName[t.name].doubt == nil {
			byName[t.name] = t
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b target) int {
		return cmp.Compare(a.name, b.name)
	}), systemsql.Harmless(err)
}

// claim does a janitor's work for a group that was not listed. It returns what the name then stands
// for, or nothing if the group has no claim to it.
func (r *rescue) claim(ctx context.Context, inv *inventory, name string, group uint64) (
	target, error) {
	standing := inv.Standing(group, nil)
	if !standing.Published() || standing.Tombstone() != nil {
		return target{}, nil
	}
	e, err := r.directory.Get(ctx, name)
	if err == nil && (e.Group != group || e.State != directory.Live) {
		if inv.relist(ctx, r.Cluster, group, e) == proof.SetAside {
			return target{}, nil
		}
		e, err = r.directory.Get(ctx, name)
	}
	if e.State != directory.Live {
		if e.Group == group && e.State == directory.Gone && len(standing.Silent) == 0 {
			return target{}, err // deleted just now
		}
		e = directory.Entry{}
	}
	t := inv.target(name, e.Group, e.Nodes)
	if e.Group != group {
		t.doubt = forgotten(name, union(standing.Silent, t.Silent))
	}
	return t, err
}

func forgotten(name string, silent []string) error {
	if len(silent) > 0 {
		return unproven(name, silent)
	}
	return fmt.Errorf("%w: two databases have had the name %q, and the rescued directory cannot "+
		"tell which is the later; compare them with 'flotilla salvage', then rescue the listed one "+
		"by naming its node", ErrRefused, name)
}

func unproven(name string, silent []string) error {
	return fmt.Errorf("%w: %q may be alive, or newer, on nodes that do not answer; bring them "+
		"back, or if they are gone for good, name them with --lost %s",
		ErrRefused, name, strings.Join(silent, ","))
}

// runSystems rescues the root and then the shards, since their rescue is recorded in it.
func (r *rescue) runSystems(ctx context.Context) []RescueOutcome {
	systems := r.roll.systems(r.view())
	outcomes := r.run(ctx, systems[:1])
	if err := outcomes[0].err; err != nil && !errors.Is(err, errUnneeded) {
		return outcomes
	}
	outcomes = append(outcomes, r.run(ctx, systems[1:])...)
	for i, s := range r.view().Shards {
		// An earlier rescue may have been cut short before it gave a new shard its tables.
		if i+1 < len(outcomes) && errors.Is(outcomes[i+1].err, errUnneeded) {
			outcomes[i+1].err = cmp.Or(r.initShard(ctx, s), outcomes[i+1].err)
		}
	}
	return outcomes
}

// run rescues those of some groups that need it. They are the root alone, or shards, or tenants.
func (r *rescue) run(ctx context.Context, targets []target) []RescueOutcome {
	outcomes := make([]RescueOutcome, len(targets))
	each(targets, rescuesAtOnce, func(i int, p target) {
		outcomes[i].Name = p.name
		outcomes[i].Node, outcomes[i].err = r.survivor(ctx, &p)
	})
	var chosen []int
	missing := slices.Clone(r.roll.identities)
	for i, o := range outcomes {
		if o.err == nil {
			chosen = append(chosen, i)
			missing = append(missing, targets[i].Missing...)
		}
	}
	if len(chosen) == 0 {
		return outcomes
	}
	missing = distinct(missing)
	name := targets[chosen[0]].name
	var err error
	if name == rootName {
		// It can record only once it is rescued, and a second run would find nothing to do.
		ctx = context.WithoutCancel(ctx)
	} else {
		err = r.record(ctx, missing, isSystem(name))
	}
	if err == nil {
		err = r.disown(ctx, missing)
	}
	each(chosen, rescuesAtOnce, func(_ int, i int) {
		o := &outcomes[i]
		if o.err = err; o.err == nil {
			o.err = r.takeOver(ctx, &targets[i], o.Node)
		}
		if o.err == nil && name == rootName {
			o.err = r.record(ctx, missing, true)
		}
		if o.err != nil && !errors.Is(o.err, errStartedEmpty) {
			o.Node, o.err = "", fmt.Errorf("%w: rescue %q again: %v", ErrUnknown, o.Name, o.err)
		}
	})
	return outcomes
}

// record commits to the topology what a rescue gives up.
func (r *rescue) record(ctx context.Context, missing []topology.Identity, system bool) error {
	err := r.amend(ctx, func(t *topology.Topology) error {
		if t.GiveUp(missing, r.lost); system {
			t.CountRescue()
		}
		return nil
	})
	if err == nil && system {
		// Nodes should doubt a shard by the time it answers again. Asking offers them the version.
		each(r.roll.answering(), 64, func(_ int, node string) { r.inquire(ctx, node, nil) })
	}
	return err
}

func distinct(identities []topology.Identity) []topology.Identity {
	slices.SortFunc(identities, func(a, b topology.Identity) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	return slices.Compact(identities)
}

// survivor returns the node to rescue a group from, or why there is none. A shard that has none can
// start empty, and then both are zero.
func (r *rescue) survivor(ctx context.Context, p *target) (node string, _ error) {
	if p.doubt != nil && (r.from == "" || p.Config == nil) {
		return "", p.doubt
	}
	if p.Tombstone() != nil {
		return "", r.deleted(ctx, p.name, p.Route, multiraft.ErrDeleted)
	}
	prospect := p.Prospect()
	if prospect == proof.Impaired {
		prospect = proof.Unneeded
		if _, _, err := r.confirm(ctx, p.Route); errors.Is(err, ErrNotApplied) && ctx.Err() == nil {
			prospect = p.ProspectWithoutMajority()
		}
	}
	if prospect != proof.Unneeded && isSystem(p.name) {
		// The survivor may not know where databases have moved, so their majorities may be on any
		// node. Later rescues trust what it says.
		silent := r.roll.Silent(topology.Names(r.view().Members()))
		if p.Silent = union(silent, p.Silent); len(p.Silent) > 0 {
			prospect = proof.Unproven
		}
	}
	switch {
	case prospect == proof.Unneeded:
		return "", fmt.Errorf("%w: %q has a majority of its replicas, and %w",
			ErrRefused, p.name, errUnneeded)
	case prospect == proof.Unproven:
		return "", unproven(p.name, p.Silent)
	case prospect == proof.NoCopy && r.from == "" && r.shard(p.Group) != nil:
		return "", nil
	case prospect == proof.NoCopy:
		where := "on the lost disks"
		if len(p.SetAside) > 0 {
			where = "set aside on " + strings.Join(p.SetAside, ", ")
		}
		return "", fmt.Errorf("%w: no node has a sound replica of %q in service; "+
			"'flotilla salvage' reads what is damaged or %s", ErrRefused, p.name, where)
	}
	for _, c := range p.Copies {
		if r.from == "" || r.from == c.Node {
			return r.agree(ctx, p, c.Node)
		}
	}
	return "", fmt.Errorf("%w: %s has no sound replica of %q; the best is on %s",
		ErrRefused, r.from, p.name, p.Copies[0].Node)
}

// choice proposes the node to rescue a group from.
type choice struct {
	Group    uint64
	Survivor string
}

// agree returns node, unless another rescue that runs at the same time has chosen differently.
func (r *rescue) agree(ctx context.Context, p *target, node string) (string, error) {
	arbiter := p.ArbiterNode()
	if arbiter == "" {
		return node, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	switch chosen, err := callAgree.Call(ctx, r.peers, arbiter, choice{p.Group, node}); {
	case err != nil:
		return "", systemsql.Harmless(err)
	case chosen != node:
		return "", fmt.Errorf("%w: another rescue has just chosen the replica of %q on %s; "+
			"let it finish, or wait two minutes", ErrRefused, p.name, chosen)
	}
	return node, nil
}

// disown has the nodes that answered stop listening to some identities.
func (r *rescue) disown(ctx context.Context, ids []topology.Identity) error {
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return parallel(r.roll.answering(), 64, func(_ int, node string) error {
		_, err := callDisown.Call(ctx, r.peers, node, ids)
		return err
	})
}

// takeover asks a node to make its replica the whole of a group.
type takeover struct {
	Group uint64
	// Answering are identities that must not be given up.
	Answering []topology.Identity
}

func (r *rescue) takeOver(ctx context.Context, p *target, node string) error {
	if node == "" {
		return r.replaceShard(ctx, p.Group)
	}
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	if _, err := callRescue.Call(ctx, r.peers, node, takeover{p.Group, p.Answering}); err != nil {
		return err
	}
	r.log.Warn("rescued a database from one replica", "database", p.name, "peer", node)
	return nil
}

// rescueHere serves a takeover.
func (c *Cluster) rescueHere(ctx context.Context, q takeover) (none, error) {
	// The engine disowns the voters that it cannot reach, and a node that has only just started
	// may hold another database's last replica.
	s, _ := c.host.Status(q.Group)
	for _, m := range s.Config.Members {
		id := topology.Identity{Node: m.Node, Incarnation: m.Incarnation}
		for slices.Contains(q.Answering, id) && c.host.Peer(m.Node) != multiraft.PeerUp {
			if !sleep(ctx, 50*time.Millisecond) {
				return none{}, fmt.Errorf("%s does not hear %s", c.self.Name, m.Node)
			}
		}
	}
	err := c.rescueReplica(ctx, q.Group)
	for errors.Is(err, multiraft.ErrStarting) && sleep(ctx, 100*time.Millisecond) {
		err = c.rescueReplica(ctx, q.Group)
	}
	if s, ok := c.host.Status(q.Group); ok && err == nil {
		c.hints.add(s)
	}
	return none{}, err
}

func (r *rescue) shard(group uint64) *topology.Shard {
	shards := r.view().Shards
	i := slices.IndexFunc(shards, func(s topology.Shard) bool { return s.Group == group })
	if i >= 0 {
		return &shards[i]
	}
	return nil
}

var errStartedEmpty = errors.New("no replica was left of this part of the directory, so it has " +
	"started empty; the databases that still have a replica are listed again, and the others are " +
	"not, but 'flotilla salvage' can read them from the lost disks")

// replaceShard puts an empty shard in the place of one that has no replica left. Its names would
// otherwise be out of reach for good, however healthy their databases.
func (r *rescue) replaceShard(ctx context.Context, old uint64) error {
	r.replacing.Lock()
	defer r.replacing.Unlock()
	var system topology.System
	err := errOvertaken
	for tries := 0; errors.Is(err, errOvertaken) && tries < 10; tries++ {
		v := r.view()
		choices, refused := r.choose(ctx, order{Databases: 1, System: true})
		if refused != nil {
			return refused
		}
		system = topology.System{Group: newGroup(), Nodes: siteNames(choices[0])}
		config := multiraft.Config{Name: shardName(v.Version, system.Group)}
		f := founding{Group: system.Group, Config: config, Campaign: true}
		if err := r.foundGroup(ctx, f, choices[0], nil); err != nil {
			return err
		}
		err = r.amend(ctx, func(t *topology.Topology) error {
			if t.Version != v.Version && t.System(system.Group) == nil {
				return errOvertaken
			}
			t.ReplaceShard(old, system)
			return nil
		})
	}
	if err != nil {
		return err
	}
	s := r.shard(system.Group)
	if s == nil {
		return errOvertaken
	}
	r.log.Warn("a part of the directory had no replica left, and starts empty")
	return cmp.Or(r.initShard(ctx, *s), fmt.Errorf("%w: %w", ErrRefused, errStartedEmpty))
}

func (r *rescue) initShard(ctx context.Context, s topology.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return r.directory.Init(ctx, s)
}
