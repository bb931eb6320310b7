package timeshare

import (
	"testing"
	"time"
)

// ask returns nil if the read is refused untried.
func (n *node) ask(a Arrival, size time.Duration) *report {
	r := &report{read: n.join(a, n.now, func() {}), size: size}
	if r.read == nil {
		return nil
	}
	n.present = append(n.present, r)
	return r
}

// flood offers one read in each gap for a minute, and returns the share of the time that went to those which were served.
func (n *node) flood(gap, size time.Duration, arrival func(i uint64) Arrival) float64 {
	var tried []*report
	for i := range uint64(time.Minute / gap) {
		if r := n.ask(arrival(i), size); r != nil {
			tried = append(tried, r)
		}
		n.pass(gap)
	}
	var useful time.Duration
	for _, r := range tried {
		if r.served() {
			useful += size
		}
	}
	return float64(useful) / float64(time.Minute)
}

func TestAFloodOfReadsLeavesTheTimeToThoseThatAreServed(t *testing.T) {
	for name, c := range map[string]struct {
		gap, size time.Duration
		arrival   func(i uint64) Arrival
		least     float64
	}{
		"repeats":          {5 * ms, 200 * ms, func(i uint64) Arrival { return Arrival{Tenant: i % 80, Statement: Statement{1, 1}} }, 0.85},
		"with new values":  {ms, 200 * ms, func(i uint64) Arrival { return Arrival{Statement: Statement{1, i}} }, 0.85},
		"of medium ones":   {ms, 20 * ms, func(i uint64) Arrival { return Arrival{Statement: Statement{1, i}} }, 0.85},
		"never seen again": {40 * ms, 200 * ms, func(i uint64) Arrival { return Arrival{Tenant: i, Statement: Statement{1, 1}} }, 0.75},
	} {
		if share := newNode(1).flood(c.gap, c.size, c.arrival); share < c.least {
			t.Errorf("%s: they had %.2f of it", name, share)
		}
	}
}

func TestOnlyWhatIsKnownToBeLongIsRefusedUntried(t *testing.T) {
	n, long, medium := newNode(1), Statement{1, 1}, Statement{2, 1}
	n.ask(Arrival{Statement: long}, 200*ms)
	n.ask(Arrival{Statement: medium}, 20*ms)
	n.pass(time.Second)
	taken := 0
	for taken < 100 && n.ask(Arrival{Statement: long}, time.Hour) != nil {
		taken++
	}
	if taken != n.places/2 {
		t.Fatalf("a tenant got %d of %d places", taken, n.places)
	}
	for name, a := range map[string]Arrival{
		"a medium one":        {Statement: medium},
		"other values":        {Statement: Statement{1, 2}},
		"another tenant's":    {Tenant: 1, Statement: long},
		"a transaction's 2nd": {Statement: long, Continues: true},
	} {
		r := n.ask(a, 20*ms)
		if n.pass(2 * time.Second); r == nil || !r.served() {
			t.Errorf("%s is not served", name)
		}
	}
}

func TestCostsAreForgotten(t *testing.T) {
	var c costs
	for tenant := range uint64(10 * maxCosts) {
		c.note(tenant, Statement{1, 1}, cost{time: time.Second}, 0)
	}
	if kept := len(c.newer) + len(c.older); kept > 2*maxCosts {
		t.Errorf("%d are kept", kept)
	}
	if _, known := c.of(10*maxCosts-1, Statement{1, 1}, 2*costLife); known {
		t.Error("an old one is kept")
	}
}
