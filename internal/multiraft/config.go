package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Member is one replica of a group.
type Member struct {
	// Replica is the member's Raft id. It is never used again in its group.
	Replica uint64
	Node    string
	// Incarnation is the identity that Node had when it was given the replica. Once the node has
	// a later one, the replica is lost for good.
	Incarnation uint64
	Learner     bool
}

// Settings are replicated with a group, so that a change binds every later leader at once.
type Settings struct {
	// MaxSize limits the database's size in bytes. Zero means the default.
	MaxSize int64
	// NotBefore revokes the tokens issued before it, in Unix microseconds.
	NotBefore int64
}

// Config is all that a group agrees on besides its file. A Config that has been handed out is
// never changed; changes work on a clone.
type Config struct {
	Name string
	// Members holds at most one replica per node.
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
}

const configFormat = 1

func (c *Config) clone() Config {
	clone := *c
	clone.Members = slices.Clone(c.Members)
	clone.Want = slices.Clone(c.Want)
	return clone
}

func (c *Config) member(replica uint64) *Member {
	for i := range c.Members {
		if c.Members[i].Replica == replica {
			return &c.Members[i]
		}
	}
	return nil
}

func (c *Config) memberAt(node string) *Member {
	for i := range c.Members {
		if c.Members[i].Node == node {
			return &c.Members[i]
		}
	}
	return nil
}

func (c *Config) removed(replica uint64) bool {
	return replica < c.NextReplica && c.member(replica) == nil
}

func (c *Config) voters() int {
	n := 0
	for _, m := range c.Members {
		if !m.Learner {
			n++
		}
	}
	return n
}

// placed reports whether the group's voters are exactly where they are wanted.
func (c *Config) placed() bool {
	return len(c.Members) == len(c.Want) && !slices.ContainsFunc(c.Members, func(m Member) bool {
		return m.Learner || !slices.Contains(c.Want, m.Node)
	})
}

func (c *Config) confState() *pb.ConfState {
	state := pb.EnsureConfState(nil)
	for _, m := range c.Members {
		if m.Learner {
			state.Learners = append(state.Learners, m.Replica)
		} else {
			state.Voters = append(state.Voters, m.Replica)
		}
	}
	return state
}

func (c *Config) append(b []byte) []byte {
	b = appendUints(b, configFormat, c.Index, c.NextReplica, bit(c.Deleted),
		uint64(c.Settings.MaxSize), uint64(c.Settings.NotBefore))
	b = appendBytes(b, c.Name)
	b = appendUints(b, uint64(len(c.Members)))
	for _, m := range c.Members {
		b = appendBytes(appendUints(b, m.Replica, m.Incarnation, bit(m.Learner)), m.Node)
	}
	b = appendUints(b, uint64(len(c.Want)))
	for _, node := range c.Want {
		b = appendBytes(b, node)
	}
	return b
}

func (d *decoder) config() Config {
	d.expectFormat(configFormat)
	c := Config{Index: d.uint(), NextReplica: d.uint(), Deleted: d.bool()}
	c.Settings = Settings{MaxSize: d.int(), NotBefore: d.int()}
	c.Name = d.string()
	for range d.count() {
		m := Member{Replica: d.uint(), Incarnation: d.uint(), Learner: d.bool(), Node: d.string()}
		c.Members = append(c.Members, m)
	}
	for range d.count() {
		c.Want = append(c.Want, d.string())
	}
	return c
}
