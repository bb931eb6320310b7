package timeshare

import "time"

const (
	// A statement that takes less than worthKnowing is forgotten. Any other is kept for one or two times costLife,
	// or until once or twice maxCosts others have run.
	worthKnowing, costLife, maxCosts = time.Millisecond, time.Minute, 8192
	// The same statement may be short with other values. So what it has taken counts for those only after so many runs
	// in a row of which none has ended soon.
	sureAfter = 8
)

// A Statement stands for a read's SQL: Shape without its values, and Exact with them. The zero value is not known.
type Statement struct{ Shape, Exact uint64 }

// A cost is the processor time of a statement's last run.
type cost struct {
	time   time.Duration
	whole  bool // it ran to its end
	exact  uint64
	streak int // see sureAfter
}

type costKey struct{ tenant, shape uint64 }

// costs remembers them for each tenant, since the same report is short in a small database.
type costs struct {
	newer, older map[costKey]cost
	turnedAt     time.Duration
}

func (c *costs) find(k costKey, now time.Duration) (found cost, ok bool) {
	if age := now - c.turnedAt; c.newer == nil || age >= costLife || len(c.newer) >= maxCosts {
		if c.older, c.newer, c.turnedAt = c.newer, map[costKey]cost{}, now; age >= 2*costLife {
			c.older = nil
		}
	}
	if found, ok = c.newer[k]; !ok {
		found, ok = c.older[k]
	}
	return found, ok
}

func (c *costs) of(tenant uint64, s Statement, now time.Duration) (_ cost, known bool) {
	found, ok := c.find(costKey{tenant, s.Shape}, now)
	if !ok || found.exact != s.Exact && found.streak < sureAfter {
		return cost{}, false
	}
	return found, true
}

func (c *costs) note(tenant uint64, s Statement, run cost, now time.Duration) {
	k := costKey{tenant, s.Shape}
	last, _ := c.find(k, now)
	if s.Shape == 0 || run.whole && run.time < worthKnowing {
		delete(c.newer, k)
		delete(c.older, k)
		return
	}
	if !run.whole && run.time == 0 {
		return
	} else if !run.whole && run.time <= last.time { // which is then no news
		run = last
	}
	if run.exact, run.streak = s.Exact, last.streak+1; run.time < last.time/4 {
		run.streak = 0
	}
	c.newer[k] = run
}
