package overload

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestAdmit(t *testing.T) {
	waiting := func(calls int, lag time.Duration) Database {
		return Database{Open: true, Calls: int64(calls), Queued: calls, Lag: lag}
	}
	cold := func(calls int, wait time.Duration) Database {
		return Database{Open: true, Calls: int64(calls), Queued: calls, DiskWait: wait}
	}
	swamped := func(databases int64) Node {
		return Node{Swamped: true, Calls: SwampedCalls, Databases: databases, Workers: 1}
	}
	var (
		sound, settling = Node{}, Node{Settling: true}
		cpu, disk       = Node{ShortOfCPU: true}, Node{ShortOfDisk: true}
		worst           = Node{ShortOfCPU: true, ShortOfDisk: true, Swamped: true, Calls: 1e4, Bytes: 1 << 30, Databases: 100, Workers: 1}
		plain, step     = Call{Bytes: 1000}, Call{Bytes: 1000, Finishes: true}
	)
	for name, c := range map[string]struct {
		Node
		Database
		Call
		want Verdict
	}{
		"a burst":                            {sound, waiting(500, 700*ms), plain, Take},
		"a line of over a second":            {sound, waiting(1, 1100*ms), plain, RefuseForNode},
		"its first call there":               {sound, waiting(0, time.Minute), plain, Take},
		"a database to open there":           {sound, Database{Lag: 1100 * ms}, plain, RefuseForNode},
		"a start":                            {settling, waiting(500, 3*time.Second), plain, Take},
		"a database to open in a start":      {settling, Database{Lag: 3 * time.Second}, plain, Take},
		"a start with long rounds":           {Node{Settling: true, Swamped: true, Calls: 3000, Databases: 80, Workers: 1}, waiting(40, 0), plain, Take},
		"a start that stands still":          {settling, waiting(1, 6*time.Second), plain, RefuseForNode},
		"bulk work in a start":               {settling, Database{Open: true, Bulk: true, Calls: 1, Lag: 2 * time.Second}, plain, RefuseForNode},
		"short of CPU, a turn soon":          {cpu, waiting(FullTurn, 70*ms), plain, Take},
		"short of CPU, two turns":            {cpu, waiting(FullTurn+1, 70*ms), plain, RefuseForNode},
		"short of CPU, a quiet database":     {cpu, waiting(0, 900*ms), plain, Take},
		"a cold database":                    {sound, cold(100, 50*ms), plain, Take},
		"short of disk, a few cold calls":    {disk, cold(6, 50*ms), plain, Take},
		"short of disk, more":                {disk, cold(7, 50*ms), plain, RefuseForNode},
		"short of disk, a warm database":     {disk, waiting(1000, 0), plain, Take},
		"swamped, with few calls":            {Node{Swamped: true, Calls: 100, Databases: 100, Workers: 1}, waiting(50, 0), plain, Take},
		"swamped, a read that returns":       {swamped(80), waiting(100, 0), Call{Returns: true}, Take},
		"swamped, the cluster's own":         {swamped(80), waiting(100, 0), Call{System: true}, Take},
		"no room to open":                    {Node{NoRoomToOpen: true}, Database{}, plain, RefuseForNode},
		"no room, the cluster's own":         {Node{NoRoomToOpen: true}, Database{}, Call{System: true}, Take},
		"a database's most calls":            {sound, waiting(MaxCalls, 0), plain, RefuseForDatabase},
		"its most bytes":                     {sound, Database{Open: true, Calls: 1, Bytes: maxBytes}, plain, RefuseForDatabase},
		"its first call, of any size":        {sound, waiting(0, 0), Call{Bytes: 2 * maxBytes}, Take},
		"the node's most bytes":              {Node{Bytes: 2 * maxNodeBytes}, waiting(0, 0), Call{Bytes: 1 << 20}, RefuseForNode},
		"a quiet database at the worst":      {worst, waiting(0, time.Minute), plain, Take},
		"a transaction's step at the worst":  {worst, waiting(MaxCalls, time.Minute), step, Take},
		"a flood of calls that pass for one": {sound, waiting(2*MaxCalls, 0), step, RefuseForDatabase},
	} {
		if got := Admit(c.Node, c.Database, c.Call); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
	for databases, share := range map[int64]int{1: 512, 8: 64, 80: 16, 400: 3, 1200: 1, 6000: 1} {
		if n := swamped(databases); Admit(n, waiting(share-1, 0), plain) != Take || Admit(n, waiting(share, 0), plain) == Take {
			t.Errorf("on a swamped node, each of %d databases does not have %d calls", databases, share)
		}
	}
}
