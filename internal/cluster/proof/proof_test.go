package proof

import (
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// config has voters 1, 2, 3 and so on, one on each of nodes, each with incarnation 7.
func config(nodes string) multiraft.Config {
	c := multiraft.Config{Want: strings.Split(nodes, ""), NextReplica: uint64(len(nodes) + 1)}
	for i, node := range c.Want {
		c.Members = append(c.Members,
			multiraft.Member{Replica: uint64(i + 1), Node: node, Incarnation: 7})
	}
	return c
}

// moved gives the first member's place to a new replica on node, as the group itself would.
func moved(c multiraft.Config, node string) multiraft.Config {
	c = c.Clone()
	c.Members[0] = multiraft.Member{Replica: c.NextReplica, Node: node, Incarnation: 7}
	c.Want[0], c.NextReplica, c.Index = node, c.NextReplica+1, c.Index+10
	return c
}

// rescued is c after a rescue from its last member, and repair onto x and y.
func rescued(c multiraft.Config) multiraft.Config {
	c = c.Clone()
	c.NextReplica += 1 << 30
	c.Rescue = membership.Rescue{Below: c.NextReplica, Survivor: 3, Count: c.Rescue.Count + 1}
	for _, node := range []string{"x", "y"} {
		c = moved(c, node)
		c.Members[0], c.Members[1] = c.Members[1], c.Members[0]
	}
	c.Want, c.Index = c.Nodes(), 2
	return c
}

func deleted(c multiraft.Config) multiraft.Config {
	c.Deleted, c.Index = true, c.Index+1
	return c
}

func TestByConfig(t *testing.T) {
	abc := config("abc")
	leaving, short := abc.Clone(), abc.Clone()
	leaving.Want[0] = "d"
	short.Want[0], short.Members = "d", short.Members[1:]
	for name, c := range map[string]struct {
		config multiraft.Config
		want   Verdict
	}{
		"a member":                       {abc, Keep},
		"about to move":                  {leaving, Wait},
		"removed, and not yet replaced":  {short, Wait},
		"replaced":                       {moved(abc, "d"), Destroy},
		"dropped by a rescue":            {rescued(abc), SetAside},
		"dropped, and the group went on": {moved(rescued(abc), "z"), SetAside},
	} {
		if got := ByConfig(&c.config, &abc, "a", 1); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
	// The majority was named as lost, and went on to replace the survivor.
	own := abc.Clone()
	own.Rescue.Survivor, own.Rescue.Count = 1, 1
	if got := ByConfig(new(moved(abc, "d")), &own, "a", 1); got != Wait {
		t.Errorf("replaced by the lost majority: %v, want %v", got, Wait)
	}
}

func TestByTombstone(t *testing.T) {
	abc := config("abc")
	for name, c := range map[string]struct {
		tombstone, own multiraft.Config
		replica        uint64
		want           Verdict
	}{
		"a member":                     {deleted(abc), abc, 1, Destroy},
		"replaced before":              {deleted(moved(abc, "d")), abc, 1, Destroy},
		"dropped by a rescue before":   {deleted(rescued(abc)), abc, 1, SetAside},
		"the survivor of that rescue":  {deleted(rescued(abc)), rescued(abc), 3, Destroy},
		"deleted by the lost majority": {deleted(abc), rescued(abc), 3, SetAside},
	} {
		if got := ByTombstone(&c.tombstone, &c.own, c.replica); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

// inventory describes a group with one letter for each voter's node:
//
//	R has its replica     U has it, unpublished   D has it, damaged
//	- has none            A has set it aside      W was wiped
//	? is silent           L is named as lost
func inventory(states string) *Inventory {
	c := config("abcde"[:len(states)])
	inv := &Inventory{map[string]Node{}, map[uint64][]Copy{}, map[uint64][]string{}}
	for i, m := range c.Members {
		n := Node{Presence: Answering, Incarnation: m.Incarnation}
		switch state := states[i]; state {
		case 'R', 'U', 'D':
			inv.Copies[1] = append(inv.Copies[1], Copy{m.Node, multiraft.Status{
				Replica: m.Replica, Config: c, Unpublished: state == 'U', Damaged: state == 'D',
			}})
		case 'A':
			inv.SetAside[1] = append(inv.SetAside[1], m.Node)
		case 'W':
			n.Incarnation = 3
		case '?':
			n = Node{}
		case 'L':
			n = Node{Presence: Lost}
		}
		inv.Nodes[m.Node] = n
	}
	return inv
}

func standing(states string) Standing {
	return inventory(states).Standing(1, config("abcde"[:len(states)]).Want)
}

func TestUnlisted(t *testing.T) {
	for states, want := range map[string]Verdict{
		"UUU": Destroy, "UU?": Destroy, "U--": Destroy, "U??": Wait, "UWW": SetAside, "ULL": SetAside,
		"UAA": SetAside, "UUR": SetAside, "RRR": SetAside, "RR?": SetAside, "RWL": SetAside,
		"R??": SetAside, "R--": SetAside,
	} {
		if got := Unlisted(standing(states)); got != want {
			t.Errorf("%s: %v, want %v", states, got, want)
		}
	}
}

// everyStanding calls check with all the states that three voters can be in.
func everyStanding(check func(states string, s Standing)) {
	const letters = "RUD-AW?L"
	for i := range 8 * 8 * 8 {
		states := string([]byte{letters[i%8], letters[i/8%8], letters[i/64]})
		check(states, standing(states))
	}
}

func count(states, letters string) (n int) {
	for _, letter := range letters {
		n += strings.Count(states, string(letter))
	}
	return n
}

func TestOnlyAnUntoldMajorityDestroysAnUnlistedGroup(t *testing.T) {
	everyStanding(func(states string, s Standing) {
		if Unlisted(s) == Destroy && (count(states, "U-") < 2 || count(states, "RD") > 0) {
			t.Errorf("%s is destroyed", states)
		}
	})
}

func TestNothingIsRescuedBesideAMajorityOrASilentNode(t *testing.T) {
	everyStanding(func(states string, s Standing) {
		want := count(states, "RUD") <= 1 && count(states, "?") == 0 && count(states, "RUA") > 0
		if got := s.Prospect() == Rescuable; got != want {
			t.Errorf("%s is rescuable: %v", states, got)
		}
	})
}

func TestProspect(t *testing.T) {
	for states, want := range map[string]Prospect{
		"RR?": Unneeded, "RDD": Impaired, "RW?": Unproven, "LL?": Unproven, "DLL": NoCopy,
		"-WL": NoCopy, "AWL": Rescuable, "RWL": Rescuable, "RRLLL": Rescuable, "RRWW?": Unproven, "RRR??": Unneeded,
	} {
		if s := standing(states); s.Prospect() != want {
			t.Errorf("%s: %v, want %v", states, s.Prospect(), want)
		}
	}
}

func TestAStaleCopyDoesNotHideWhereTheGroupHasMoved(t *testing.T) {
	s := inventory("R--").Standing(1, []string{"x", "y", "z"})
	if s.Prospect() != Unproven || !slices.Equal(s.Silent, []string{"x", "y", "z"}) {
		t.Errorf("%+v", s)
	}
}

func TestTheFurthestCopyHasTheLatestTerm(t *testing.T) {
	inv := inventory("RRDWL")
	for i, last := range [][2]uint64{{1, 9}, {2, 5}, {3, 9}} {
		inv.Copies[1][i].LastTerm, inv.Copies[1][i].LastIndex = last[0], last[1]
	}
	s := inv.Standing(1, nil)
	missing := []topology.Identity{{Node: "d", Incarnation: 7}, {Node: "e", Incarnation: 7}}
	if len(s.Copies) != 2 || slices.MaxFunc(s.Copies, Further).Node != "b" || !slices.Equal(s.Missing, missing) {
		t.Errorf("%+v", s)
	}
}

func TestARescueOutranksTheTombstoneOfThoseItLeft(t *testing.T) {
	inv := inventory("RRR")
	copies := inv.Copies[1]
	copies[0].Config = deleted(moved(copies[0].Config, "d"))
	if s := inv.Standing(1, nil); s.Tombstone() == nil {
		t.Error("the tombstone is overlooked")
	}
	copies[2].Config = rescued(copies[2].Config)
	if s := inv.Standing(1, nil); s.Tombstone() != nil {
		t.Error("the rescued group counts as deleted")
	}
}

func TestNeeds(t *testing.T) {
	for states, want := range map[string]bool{
		"?RR": false, "?RD": false, "?DD": true, "?R?": true, "?RW": true, "???": true, "WRW": true,
	} {
		if s := standing(states); s.Needs("a") != want || s.Needs("z") {
			t.Errorf("%s needs its first node: %v", states, !want)
		}
	}
}

func TestHearer(t *testing.T) {
	inv := inventory("R??")
	inv.Nodes["a"] = Node{Presence: Answering, Hears: []string{"b"}}
	if got := []string{inv.Hearer("a"), inv.Hearer("b"), inv.Hearer("c")}; !slices.Equal(got,
		[]string{"a", "a", ""}) {
		t.Error(got)
	}
}
