package placement

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func cellWithRoom(room ...int64) (cell []*Node) {
	for i, bytes := range room {
		cell = append(cell, &Node{Name: string(rune('a' + i)), Up: true, Room: bytes})
	}
	return cell
}

func TestRoomStopsWellShortOfTheReserve(t *testing.T) {
	const total, reserve, owed = 1600, 100, 50
	for free := range int64(total) {
		room := Room(free, total, owed, reserve)
		if left := free - owed - room; room < 0 || room > 0 && left != 2*reserve {
			t.Fatalf("with %d free it has room for %d, which leaves %d", free, room, left)
		}
	}
}

func TestRepairPlansNoMoreThanFits(t *testing.T) {
	const size = 1 << 20
	cell := cellWithRoom(0, 0, 0, 3*Footprint(size), 4*Footprint(size))
	cell[2].Up, cell[2].Leaving = false, true
	var groups []*Group
	for range 10 {
		groups = append(groups, &Group{Want: cell[:3], Voters: cell[:3], Size: size})
	}
	v := &View{Self: cell[0], Cell: cell, Replicas: 3, Rand: rand.New(rand.NewPCG(1, 1))}
	if moves := v.Repair(groups, &Budget{100, 100 * size}); len(moves) != 7 || v.NoRoom != 3 {
		t.Errorf("%d moves, and no room for %d", len(moves), v.NoRoom)
	}
	system := &Group{System: true, Want: cell[:3], Voters: cell[:3], Size: size}
	if v.mend(system) == nil {
		t.Error("a system database is left short of a replica")
	}
}

func TestAMoveGivesUpANodeThatCannotTakeItsReplica(t *testing.T) {
	for _, c := range []struct{ stuck, want string }{{"", ""}, {"b", ""}, {"d", "abe"}, {"de", ""}} {
		cell := cellWithRoom(1<<30, 1<<30, 0, 1<<30, 1<<30)
		cell[2].Up, cell[2].Leaving = false, true
		for _, n := range cell {
			n.Stuck = strings.Contains(c.stuck, n.Name)
		}
		v := &View{Self: cell[0], Cell: cell, Replicas: 3, Rand: rand.New(rand.NewPCG(1, 1))}
		g := &Group{Want: []*Node{cell[0], cell[1], cell[3]}, Voters: cell[:3], Size: 1 << 20, Moving: true}
		if got := strings.Join(Names(v.mend(g)), ""); got != c.want {
			t.Errorf("with %q stuck, a rebuild on d is sent to %q, not %q", c.stuck, got, c.want)
		}
	}
}

func TestShortfall(t *testing.T) {
	share := func(nodes string, bytes int64) Share { return Share{strings.Split(nodes, ""), bytes} }
	for _, c := range []struct {
		room   []int64
		shares []Share
		want   int64
	}{
		{[]int64{0, 0, 0, 5, 5}, []Share{share("abc", 10), share("bcd", 99)}, 0},
		{[]int64{0, 0, 0, 5, 4}, []Share{share("abc", 10)}, 1},
		{[]int64{99, 99, 99, 5, 0}, []Share{share("abc", 10)}, 5}, // the room is in the wrong place
		{[]int64{0, 0, 0, 0, 10}, []Share{share("abc", 8), share("abd", 8)}, 6},
		{[]int64{0, 0, 0}, []Share{share("abc", 10)}, 0}, // it lacks a node, not space
	} {
		if got := Shortfall(cellWithRoom(c.room...), c.shares, "a"); got != c.want {
			t.Errorf("%+v: it is %d", c, got)
		}
	}
}

func TestReservations(t *testing.T) {
	var r Reservations
	now := time.Now()
	if !r.Reserve(now, 1, 5, 10) || !r.Reserve(now, 1, 6, 10) || r.Reserve(now, 2, 6, 10) {
		t.Fatal("room is promised twice, or not at all")
	}
	if r.Release(1); !r.Reserve(now, 2, 6, 10) || !r.Reserve(now, 3, 4, 10) {
		t.Fatal("released room is not free")
	}
	r.Renew(now.Add(ReservationLasts/2), 3, 4)
	now = now.Add(ReservationLasts + time.Second)
	if r.Expire(now); r.Reserve(now, 4, 7, 10) || !r.Reserve(now, 4, 6, 10) {
		t.Fatal("the wrong reservations have expired")
	}
}
