// Package membership owns a group's configuration: its members, where they should be, and its
// settings. A replica id is given out once, so any Config can tell who has been removed.
package membership

import (
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// Member is one replica of a group.
type Member struct {
	// Replica is the member's Raft id. It is never used again in its group.
	Replica uint64
	Node    string
	// Incarnation is the identity that Node had when it was given the replica. While the node has
	// another, the replica is out of reach.
	Incarnation uint64
	Learner     bool
	Swap        Swap `json:",omitempty"`
}

// Settings are replicated with a group, so that a change binds every later leader at once.
type Settings struct {
	// MaxSize limits the database's size in bytes. Zero means the default.
	MaxSize int64
	// MaxSizeVersion counts the times that MaxSize was set, so that a late change can be told.
	MaxSizeVersion uint64
	// NotBefore revokes the tokens issued before it, in Unix microseconds.
	NotBefore int64
	// Suspension is set by operators, and SuspensionVersion is to it what MaxSizeVersion is to MaxSize.
	Suspension        Suspension `json:",omitempty"`
	SuspensionVersion uint32     `json:",omitempty"`

	// Serial is higher for a later group of the same name. It is fixed at founding, like Origin, and is
	// zero in a group from before there were serials.
	Serial uint64
	// Origin is zero unless a rescue has made the group.
	Origin Origin
}

// Suspension says which of its clients' calls a database refuses. The values are stored.
type Suspension uint8

// The kinds of suspension.
const (
	NotSuspended Suspension = iota
	WritesSuspended
	Suspended
)

// Origin is the group that another succeeds, and the last of its entries that the successor has.
type Origin struct{ Group, Term, Index uint64 }

// Config is all that a group agrees on besides its file. A Config that has been handed out is
// never changed; changes work on a clone.
type Config struct {
	Name string
	// Members holds one replica per node, in the order of their ids. A node has a second only while a
	// learner is built to replace the voter of another of its incarnations.
	Members []Member
	// Want lists the nodes that should have a replica. Whoever leads moves Members towards it.
	Want     []string
	Deleted  bool
	Settings Settings

	// Index is the log entry that made this Config; zero for the founding one.
	Index uint64
	// NextReplica is above every replica id given out so far. So an id below it that is not in
	// Members has been removed.
	NextReplica uint64
	// Rescue is the group's latest, or zero.
	Rescue Rescue
	// Terms is not agreed on: each replica adds to its own as it applies entries. See [Lineage].
	Terms []TermStart `json:",omitempty"`
}

// Rescue is the moment at which an earlier release made one replica the whole group. Nothing does that any
// more, but such groups live on, and so may the replicas that they left behind.
type Rescue struct {
	// Every replica with an id below Below, apart from Survivor, is from before. The group may lack
	// writes that those had, so nothing that it commits is proof against them.
	Below, Survivor uint64
	// Count says how many rescues the group has had, this one included.
	Count uint64
}

// Founding returns the first Config of a group that is to have the members of c.
func Founding(c Config) Config {
	c = c.Clone()
	c.Index, c.Want, c.Terms = 0, nil, nil
	for _, m := range c.Members {
		c.NextReplica = max(c.NextReplica, m.Replica+1)
		c.Want = append(c.Want, m.Node)
	}
	return c
}

// System reports whether the group is one of the cluster's own, whose names no tenant can have.
func (c *Config) System() bool { return strings.HasPrefix(c.Name, "_") }

// Clone returns a Config that may be changed.
func (c *Config) Clone() Config {
	clone := *c
	clone.Members = slices.Clone(c.Members)
	clone.Want = slices.Clone(c.Want)
	return clone
}

// Member returns the member with a replica id, or nil.
func (c *Config) Member(replica uint64) *Member {
	return c.find(func(m *Member) bool { return m.Replica == replica })
}

// MemberAt returns the newest member on a node, or nil.
func (c *Config) MemberAt(node string) *Member {
	return c.find(func(m *Member) bool { return m.Node == node })
}

func (c *Config) find(is func(*Member) bool) *Member {
	for i := range slices.Backward(c.Members) {
		if is(&c.Members[i]) {
			return &c.Members[i]
		}
	}
	return nil
}

// Nodes returns where the members are.
func (c *Config) Nodes() (nodes []string) {
	for _, m := range c.Members {
		if !slices.Contains(nodes, m.Node) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// Removed reports whether a replica was once a member and is no longer.
func (c *Config) Removed(replica uint64) bool {
	return replica < c.NextReplica && c.Member(replica) == nil
}

// enoughVoters outlast the loss of any one disk. A system group begins with as many, and grows to more.
const enoughVoters = 3

// Replaced reports whether a committed Config is proof that a replica is no longer needed: the group
// itself has removed it, and has enough voters or all that it wants.
func (c *Config) Replaced(replica uint64) bool {
	return c.Removed(replica) && c.Descends(replica) && c.Voters() >= min(len(c.Want), enoughVoters)
}

// Descends reports whether the group has all that was ever committed with a replica's help. It has,
// unless a rescue left that replica behind.
func (c *Config) Descends(replica uint64) bool {
	return replica < c.NextReplica && !c.LeftBehind(replica)
}

// LeftBehind reports whether a replica belongs to the group as it was before its latest rescue. That
// includes any that the dropped voters have added since, if they have gone on by themselves.
func (c *Config) LeftBehind(replica uint64) bool {
	return replica < c.Rescue.Below && replica != c.Rescue.Survivor
}

// Voters counts the members that are not learners.
func (c *Config) Voters() int {
	n := 0
	for _, m := range c.Members {
		if !m.Learner {
			n++
		}
	}
	return n
}

// Placed reports whether the group's voters are exactly where they are wanted.
func (c *Config) Placed() bool {
	return len(c.Members) == len(c.Want) && !slices.ContainsFunc(c.Members, func(m Member) bool {
		return m.Learner || !slices.Contains(c.Want, m.Node)
	})
}

// ConfState returns the members as Raft wants them.
func (c *Config) ConfState() *pb.ConfState {
	state := pb.EnsureConfState(nil)
	joint := c.Joint()
	for _, m := range c.Members {
		switch {
		case m.Learner:
			state.Learners = append(state.Learners, m.Replica)
		case m.Swap == Outgoing:
			state.LearnersNext = append(state.LearnersNext, m.Replica)
		default:
			state.Voters = append(state.Voters, m.Replica)
		}
		if joint && !m.Learner && m.Swap != Incoming {
			state.VotersOutgoing = append(state.VotersOutgoing, m.Replica)
		}
	}
	return state
}

// Append encodes the Config.
func (c *Config) Append(b []byte) []byte {
	version := uint64(format.Membership)
	if c.Joint() {
		version = format.MembershipWithSwap
	} else if c.Settings.SuspensionVersion != 0 {
		version = format.MembershipWithSuspension
	} else if c.Settings.Serial != 0 || c.Settings.Origin != (Origin{}) {
		version = format.MembershipWithOrigin
	} else if len(c.Terms) > 0 {
		version = format.MembershipWithTerms
	}
	b = codec.AppendUints(b, version, c.Index, c.NextReplica, codec.Bit(c.Deleted),
		uint64(c.Settings.MaxSize), c.Settings.MaxSizeVersion, uint64(c.Settings.NotBefore),
		c.Rescue.Below, c.Rescue.Survivor, c.Rescue.Count)
	b = codec.AppendBytes(b, c.Name)
	b = codec.AppendUints(b, uint64(len(c.Members)))
	for _, m := range c.Members {
		b = codec.AppendUints(b, m.Replica, m.Incarnation, codec.Bit(m.Learner))
		b = codec.AppendBytes(b, m.Node)
	}
	b = codec.AppendUints(b, uint64(len(c.Want)))
	for _, node := range c.Want {
		b = codec.AppendBytes(b, node)
	}
	if version >= format.MembershipWithTerms {
		b = appendTerms(b, c.Terms)
	}
	if s := &c.Settings; version >= format.MembershipWithOrigin {
		b = codec.AppendUints(b, s.Serial, s.Origin.Group, s.Origin.Term, s.Origin.Index)
	}
	if s := &c.Settings; version >= format.MembershipWithSuspension {
		b = codec.AppendUints(b, uint64(s.Suspension), uint64(s.SuspensionVersion))
	}
	if version >= format.MembershipWithSwap {
		for _, m := range c.Members {
			b = codec.AppendUints(b, uint64(m.Swap))
		}
	}
	return b
}

// Decode reads what Append wrote.
func Decode(d *codec.Decoder) Config {
	version := d.Uint()
	if version < format.Membership || version > format.MembershipWithSwap {
		d.Fail(codec.ErrVersion)
	}
	c := Config{Index: d.Uint(), NextReplica: d.Uint(), Deleted: d.Bool()}
	c.Settings = Settings{MaxSize: d.Int(), MaxSizeVersion: d.Uint(), NotBefore: d.Int()}
	c.Rescue = Rescue{Below: d.Uint(), Survivor: d.Uint(), Count: d.Uint()}
	c.Name = d.Text()
	members := d.Count()
	c.Members = slices.Grow(c.Members, members)
	for range members {
		m := Member{Replica: d.Uint(), Incarnation: d.Uint(), Learner: d.Bool(), Node: d.Text()}
		c.Members = append(c.Members, m)
	}
	wanted := d.Count()
	c.Want = slices.Grow(c.Want, wanted)
	for range wanted {
		c.Want = append(c.Want, d.Text())
	}
	if version >= format.MembershipWithTerms {
		c.Terms = decodeTerms(d)
	}
	if version >= format.MembershipWithOrigin {
		c.Settings.Serial, c.Settings.Origin = d.Uint(), Origin{d.Uint(), d.Uint(), d.Uint()}
	}
	if version >= format.MembershipWithSuspension {
		c.Settings.Suspension, c.Settings.SuspensionVersion = Suspension(d.Uint()), uint32(d.Uint())
	}
	if version >= format.MembershipWithSwap {
		for i := range c.Members {
			c.Members[i].Swap = Swap(d.Uint())
		}
	}
	return c
}
