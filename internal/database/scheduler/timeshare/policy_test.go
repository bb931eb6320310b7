package timeshare

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const ms = time.Millisecond

// A node has one processor, of which reads get a share.
type node struct {
	policy
	share   float64
	now     time.Duration
	present []*report
}

type report struct {
	*read
	size, took time.Duration
}

func newNode(share float64) *node {
	return &node{policy: policy{slots: 1, places: 16, tenants: map[uint64]*tenant{}}, share: share}
}

func (n *node) submit(tenant uint64, size time.Duration) *report {
	r := &report{read: n.join(Arrival{Tenant: tenant}, n.now, func() {}), size: size}
	n.present = append(n.present, r)
	return r
}

// pass lets time go by. As with threads of two priorities, a quick read goes before any other.
func (n *node) pass(d time.Duration) {
	for end := n.now + d; n.now < end; {
		if n.now += ms; n.now%reviewEvery == 0 {
			n.review(n.now)
		}
		var current *report
		for _, r := range n.present {
			if r.state == running && (current == nil || r.class() == quick) {
				current = r
			}
		}
		if current != nil {
			n.yield(current.read, time.Duration(n.share*float64(ms)), n.now)
		}
		n.present = slices.DeleteFunc(n.present, func(r *report) bool {
			if r.used >= r.size || r.verdict == refused {
				r.took = n.now - r.arrived
				n.leave(r.read, 0, n.now)
			}
			return r.took > 0
		})
	}
}

func (r *report) served() bool { return r.took > 0 && r.verdict != refused }

func TestShortReadsPassLongOnesWhichStillGetOn(t *testing.T) {
	n := newNode(1)
	slow := n.submit(1, time.Second)
	n.pass(100 * ms)
	middling := n.submit(2, 45*ms)
	n.pass(10 * ms)
	brief := n.submit(1, 2*ms)
	if n.pass(100 * ms); brief.took != 2*ms || !middling.served() || middling.took > 65*ms {
		t.Errorf("2 ms took %v, and 45 ms took %v", brief.took, middling.took)
	}
	for i := range uint64(200) { // more than there is time for
		n.submit(10+i, 40*ms)
		n.pass(30 * ms)
	}
	if !slow.served() {
		t.Errorf("the long read has had %v", slow.used)
	}
}

func TestTenantsShareEquallyHoweverManyReadsTheyHave(t *testing.T) {
	n := newNode(1)
	var many []*report
	for range 5 {
		many = append(many, n.submit(1, time.Hour))
	}
	one := n.submit(2, time.Hour)
	n.pass(10 * time.Second)
	if one.used < 4500*ms || one.used > 5500*ms {
		t.Errorf("a tenant's one read had %v of 10 s", one.used)
	}
	for _, r := range many {
		if r.used < 900*ms {
			t.Errorf("one of the other's five had %v", r.used)
		}
	}
}

func TestAFloodFromOneTenantRefusesNoOther(t *testing.T) {
	n := newNode(1)
	var others []*report
	for i := range uint64(1000) {
		if n.submit(1, 50*ms); i%50 == 0 {
			others = append(others, n.submit(2+i, 30*ms))
		}
		n.pass(10 * ms)
	}
	for _, r := range others {
		if !r.served() || r.took > 150*ms {
			t.Errorf("another tenant's read: served %v, after %v", r.served(), r.took)
		}
	}
}

func TestAnAcceptedReadIsNotPassedForEverByOtherTenants(t *testing.T) {
	n := newNode(1)
	n.submit(1, time.Second)
	n.pass(time.Second)
	var again *report
	for i := range uint64(100) {
		if n.submit(2+i, 40*ms); i == 5 {
			again = n.submit(1, 30*ms)
		}
		n.pass(35 * ms)
	}
	if !again.served() || again.took > overdueAfter+200*ms {
		t.Errorf("served %v, after %v", again.served(), again.took)
	}
}

func TestOverloadIsRefusedSoonAndWastesLittle(t *testing.T) {
	served := func(rate float64) (count int) {
		n, rng := newNode(0.4), rand.New(rand.NewPCG(1, 2))
		var all []*report
		for n.now < 2*time.Minute {
			size := min(time.Duration(float64(12*ms)/rng.Float64()), 2*time.Second)
			all = append(all, n.submit(rng.Uint64N(80), size))
			n.pass(time.Duration(rng.ExpFloat64() / rate * float64(time.Second)))
		}
		n.pass(time.Minute)
		for _, r := range all {
			switch {
			case r.took == 0 || r.took > time.Minute:
				t.Errorf("at %v/s a read of %v did not end in time", rate, r.size)
			case r.served():
				count++
			case r.took > time.Second || rate < 4:
				t.Errorf("at %v/s a read of %v was refused after %v", rate, r.size, r.took)
			}
		}
		if n.age(n.now); len(n.tenants)+n.accepted+len(n.reads) > 0 {
			t.Errorf("something is left: %+v", n.policy)
		}
		return count
	}
	if light, full, over := served(3), served(8), served(24); light > full || full > over {
		t.Errorf("served %d, %d and %d as the load grew", light, full, over)
	}
}

func TestASlotIsNotKeptByAReadThatIsStuckOrWaitsForTheDisk(t *testing.T) {
	n := newNode(1)
	first, second, third := n.submit(1, time.Hour), n.submit(2, time.Hour), n.submit(3, time.Hour)
	if n.standAside(first.read, 0); second.state != running || third.state != waiting {
		t.Fatal("the slot was not passed on")
	}
	if n.review(stuckAfter); third.state != running {
		t.Fatal("a silent read kept its slot")
	}
	if n.yield(second.read, ms, stuckAfter); second.state != waiting {
		t.Fatal("a read took its slot back")
	}
}

func TestATenantWhoseReadsAreStuckGetsNoMore(t *testing.T) {
	n := newNode(1)
	var stuck []*read
	for range 20 {
		if r := n.join(Arrival{Tenant: 1}, n.now, func() {}); r != nil {
			stuck = append(stuck, r)
		}
		n.now += stuckAfter
		n.review(n.now)
	}
	if len(stuck) > 4 {
		t.Fatalf("it has %d threads that cannot be stopped", len(stuck))
	}
	if n.submit(2, ms).state != running {
		t.Error("another tenant's read does not run")
	}
	if n.leave(stuck[0], time.Minute, n.now); n.submit(1, ms).read == nil {
		t.Error("it is still refused after one has ended")
	}
}

func TestNoMoreRunAtOnceThanThereAreSlots(t *testing.T) {
	s := New(2, 64)
	var reads sync.WaitGroup
	var atOnce atomic.Int64
	for tenant := range uint64(16) {
		reads.Go(func() {
			r, err := s.Join(Arrival{Tenant: tenant})
			if err != nil {
				t.Error(err)
				return
			}
			defer r.Leave(0)
			for i := 0; i < 100 && err == nil; i++ {
				// On a starved machine a read may be taken for stuck.
				if atOnce.Add(1) > 4 && time.Since(s.born) < stuckAfter {
					t.Error("too many run")
				}
				if atOnce.Add(-1); i%10 == 0 {
					r.StandAside()
				}
				err = r.Yield(ms)
			}
		})
	}
	if reads.Wait(); s.Len() != 0 {
		t.Errorf("%d reads are left", s.Len())
	}
}
