package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/driver"
	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/internal/local"
)

// An outage is something done to one node, and later undone.
type outage struct {
	what, cure string
	silent     bool // the node cannot answer, so only requests to the others count
	inflict    func(*local.Node) (undo func() error, err error)
}

var killed = outage{"killed", "restarted", true, func(n *local.Node) (func() error, error) {
	return n.Start, n.Kill()
}}

func kill(s *stage) { s.suffer(killed) }

// secondKill kills a node while the leaders go back to another that has just become level.
func secondKill(s *stage) {
	const secondAbsence = 10 * time.Second
	s.endure(killed, s.victim(0), s.length)
	s.awaitEvenLeaders(s.endure(killed, s.victim(1), min(s.length, secondAbsence)))
}

func wipe(s *stage) {
	s.suffer(outage{"killed", "restarted empty", true, func(n *local.Node) (func() error, error) {
		return func() error { return errors.Join(n.Wipe(), n.Start()) }, n.Kill()
	}})
}

func power(s *stage) {
	s.suffer(outage{"loses power", "boots", true, func(n *local.Node) (func() error, error) {
		return n.Boot, n.LosePower()
	}})
}

func pause(s *stage) { s.suffer(outage{"paused", "resumed", true, (*local.Node).Pause}) }

func isolate(s *stage) {
	s.suffer(outage{"cut off", "reconnected", true, func(n *local.Node) (func() error, error) {
		return n.Cut(s.flotilla.Local.Nodes...)
	}})
}

func cut(s *stage) {
	other := s.victim(1)
	inflict := func(n *local.Node) (func() error, error) { return n.Cut(other) }
	s.suffer(outage{"cut from " + other.Name, "reconnected", false, inflict})
}

func slowDisk(s *stage)  { s.suffer(outage{"has a slow disk", "recovers", false, throttle(5)}) }
func stallDisk(s *stage) { s.suffer(outage{"has a stalled disk", "recovers", true, throttle(1)}) }

func slowSync(s *stage) {
	s.suffer(outage{"takes 200 ms to sync", "recovers", false, (*local.Node).DelaySyncs})
}

func starve(s *stage) {
	s.suffer(outage{"keeps a fifth of its CPU", "recovers", false, (*local.Node).Starve})
}

func throttle(iops int) func(*local.Node) (func() error, error) {
	return func(n *local.Node) (func() error, error) { return n.Throttle(iops) }
}

// victim returns a different node in each phase.
func (s *stage) victim(offset int) *local.Node {
	nodes := s.flotilla.Local.Nodes
	return nodes[(len(s.report.Phases)+offset)%len(nodes)]
}

func (s *stage) suffer(o outage) { s.awaitEvenLeaders(s.endure(o, s.victim(0), s.length)) }

// endure inflicts an outage, undoes it, and waits until the node is level. It returns when it was undone.
func (s *stage) endure(o outage, n *local.Node, length time.Duration) (cured time.Time) {
	led, avoid := s.wards(n.Name), ""
	logRate := s.logRate(n, 2*leadIn) // in which the sleepers, woken by the question, fall asleep again
	began := s.event("%s %s", n.Name, o.what)
	if o.silent {
		avoid = n.URL
		s.stream.Exclude(avoid)
	}
	undo, err := o.inflict(n)
	if s.check(err); err != nil {
		return
	}
	s.timeFailover(led, avoid, began)
	s.sleep(time.Until(began.Add(length - time.Second/2)))

	cured = s.event("%s %s", n.Name, o.cure)
	s.stream.Readmit(cured)
	s.check(undo())
	s.check(n.AwaitReady(s.ctx))
	s.took(readyAfter, time.Since(cured))
	missed := logRate * time.Since(began).Seconds()
	s.awaitLevel(cured)
	if copied := s.countCopies(cured); missed > 0 {
		s.figure(ofMissed, 100*copied/missed, "%")
	}
	return cured
}

// logRate watches a node for a while, and returns the bytes that it adds to its log in a second.
func (s *stage) logRate(n *local.Node, watch time.Duration) float64 {
	before, err := s.flotilla.Usage(s.ctx, n.URL)
	s.check(err)
	s.sleep(watch)
	after, err := s.flotilla.Usage(s.ctx, n.URL)
	s.check(err)
	return after.Since(before).Logged / watch.Seconds()
}

// watchOutage watches the first node while somebody else fails it and brings it back. The failure
// is dated from the last poll that the node answered, so no figure is too low.
func watchOutage(s *stage) {
	url := s.flotilla.URLs()[0]
	name, err := s.flotilla.NameOf(s.ctx, url)
	s.check(err)
	led := s.wards(name)
	s.sleep(2 * leadIn)
	s.progress.printf("  waiting for %s to fail\n", name)
	began := s.awaitReadiness(url, false)
	s.stream.Exclude(url)
	s.eventAt(began, name+" stops answering")
	s.timeFailover(led, url, began)

	cured := s.awaitReadiness(url, true)
	s.eventAt(cured, name+" is ready again")
	s.stream.Readmit(cured)
	s.awaitLevel(cured)
	s.countCopies(cured)
	s.awaitEvenLeaders(cured)
}

// awaitReadiness polls a node until it is ready, or is not. It returns the time of the last
// poll that said otherwise.
func (s *stage) awaitReadiness(url string, want bool) (before time.Time) {
	const every, timeout = 10 * time.Millisecond, 400 * time.Millisecond
	for before = time.Now(); s.sleep(every); {
		sent := time.Now()
		if s.flotilla.Ready(s.ctx, url, timeout) == want {
			break
		}
		before = sent
	}
	return before
}

// wards are the databases that a node leads: all the busy ones, and two samples of the sleeping.
type wards struct{ busy, wokenAtOnce, wokenLater []*ledger.Firm }

func (s *stage) wards(node string) wards {
	sample := func() []*ledger.Firm { return s.ledBy(node, s.sleepers(100)) }
	return wards{s.ledBy(node, s.busy), sample(), sample()}
}

func (s *stage) timeFailover(led wards, avoid string, began time.Time) {
	woken := make(chan time.Duration)
	go func() { woken <- s.probe(led.wokenAtOnce, avoid, began) }()
	s.took(busyWroteAfter, s.probe(led.busy, avoid, began))
	s.took("sleeping ones, woken at once, after", <-woken)
	s.sleep(time.Until(began.Add(min(3*time.Second, s.length/2))))
	s.took("sleeping ones then all took their first within",
		s.probe(led.wokenLater, avoid, time.Now()))
}

// awaitEvenLeaders gives the leaders a minute from now, and then fills a window.
func (s *stage) awaitEvenLeaders(since time.Time) {
	s.awaitEven("leaders", since, time.Since(since)+time.Minute, func(n driver.Node) int { return n.Leaders })
	s.sleep(leadOut)
}

// countCopies reports what replicas have pulled since a moment, and how fast. It returns the bytes.
func (s *stage) countCopies(since time.Time) float64 {
	const mib = 1 << 20
	took := time.Since(since)
	s.sleep(time.Second) // for the meter
	copied := s.total(since, time.Now()).Usage.Copied
	s.figure("  copied", copied/mib, "MiB")
	s.figure(copiedAt, copied/mib/took.Seconds(), "MiB/s")
	return copied
}

// total adds up the seconds that begin from the one that holds from, until to.
func (s *stage) total(from, to time.Time) (sum report.Second) {
	for second := from.Sub(s.start).Truncate(time.Second); second < to.Sub(s.start); second += time.Second {
		sum.Add(s.stream.Peek(int(second / time.Second)))
	}
	return sum
}

func (s *stage) ledBy(node string, firms []*ledger.Firm) []*ledger.Firm {
	return s.placed(firms, func(db driver.Database) bool { return db.Leader == node })
}

// placed returns the firms whose databases are placed in some way.
func (s *stage) placed(firms []*ledger.Firm, so func(driver.Database) bool) (found []*ledger.Firm) {
	var mu sync.Mutex
	s.check(forEach(s.ctx, firms, 4, func(ctx context.Context, f *ledger.Firm) error {
		db, err := s.flotilla.Describe(ctx, f.Name)
		mu.Lock()
		defer mu.Unlock()
		if so(db) {
			found = append(found, f)
		}
		return err
	}))
	return found
}

// probe returns how long after since the last of the firms had a new posting acknowledged. The
// load alone would not tell: the least busy firm posts only a few times a second.
func (s *stage) probe(firms []*ledger.Firm, avoid string, since time.Time) time.Duration {
	_, longest := s.probeEach(firms, avoid, since)
	return longest
}

// probeEach also returns when the first had. Each firm is tried ten times a second, or less often if that would
// be a load of its own.
func (s *stage) probeEach(firms []*ledger.Firm, avoid string, since time.Time) (shortest, longest time.Duration) {
	const patience = time.Minute
	every := min(max(100, time.Duration(len(firms))), 500) * time.Millisecond
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, f := range firms {
		waiting, acknowledged := context.WithCancel(s.ctx)
		succeed := sync.OnceFunc(func() {
			acknowledged()
			mu.Lock()
			defer mu.Unlock()
			longest = time.Since(since)
			shortest = cmp.Or(shortest, longest)
		})
		attempt := func() {
			if s.post(load.Call{Firm: f, Avoid: avoid}) {
				succeed()
			}
		}
		wg.Go(func() {
			for wg.Go(attempt); sleep(waiting, every); wg.Go(attempt) {
				if time.Since(since) > patience {
					s.fail(errors.New(f.Name + " took no write for a minute"))
				}
			}
		})
	}
	wg.Wait()
	return shortest, longest
}

// awaitLevel waits until every node is up, and no replica is missing or catching up.
func (s *stage) awaitLevel(since time.Time) {
	s.await("level", since, 10*time.Minute, func() bool {
		nodes, err := s.flotilla.Nodes(s.ctx)
		for _, n := range nodes {
			if n.State != "up" {
				return false
			}
		}
		status, statusErr := s.flotilla.Status(s.ctx)
		return s.check(errors.Join(err, statusErr)) && status == driver.Status{}
	})
}

// awaitEven waits until every node's count of something is within 10% of the mean.
func (s *stage) awaitEven(what string, since time.Time, limit time.Duration,
	count func(driver.Node) int,
) {
	var spread float64
	s.await(what+" within 10% of even", since, limit, func() bool {
		nodes, err := s.flotilla.Nodes(s.ctx)
		mean := 0.0
		for _, n := range nodes {
			mean += float64(count(n)) / float64(len(nodes))
		}
		spread = 0
		for _, n := range nodes {
			spread = max(spread, math.Abs(float64(count(n))-mean)/max(mean, 10))
		}
		return s.check(err) && spread <= 0.1
	})
	s.figure("  furthest from even", 100*spread, "%")
}

func rebuild(s *stage) {
	n := s.victim(0)
	s.check(errors.Join(n.Kill(), n.Wipe()))
	began := s.event("%s restarted empty", n.Name)
	s.check(n.Start())
	s.check(n.AwaitReady(s.ctx))
	s.awaitLevel(began)
	share := min(1, 3/float64(len(s.flotilla.Local.Nodes)))
	s.figure("seeded rows rebuilt at",
		share*float64(s.report.SeedBytes)/1e6/time.Since(began).Seconds(), "MB/s")
}

func rolling(s *stage) {
	s.sleep(leadIn)
	for _, n := range s.flotilla.Local.Nodes {
		if s.ctx.Err() != nil {
			return // nothing has waited for the last node, so two would be down at once
		}
		began := s.event("%s gets SIGUSR1", n.Name)
		s.check(n.StopForRestart())
		s.took(n.Name+" exited after", time.Since(began))
		s.check(n.Start())
		s.check(n.AwaitReady(s.ctx))
		s.took(readyAfter, time.Since(began))
		s.awaitLevel(began)
	}
	s.awaitEvenLeaders(time.Now())
}

func killAll(s *stage) {
	s.sufferAll("all killed", "all restarted", (*local.Node).Kill, (*local.Node).Start)
}

func powerAll(s *stage) {
	losePower := func(n *local.Node) error { return errors.Join(n.LosePower(), n.Forget()) }
	s.sufferAll("all lose power", "all boot", losePower, (*local.Node).Boot)
}

func (s *stage) sufferAll(what, cure string, inflict, undo func(*local.Node) error) {
	nodes := s.flotilla.Local
	s.sleep(leadIn)
	s.event("%s", what)
	s.check(nodes.Each(inflict))
	s.sleep(time.Second)
	began := s.event("%s", cure)
	s.check(nodes.Each(undo))
	s.took("all processes had been started after", time.Since(began))
	first, last := s.probeEach(s.busy, "", began)
	s.took(anyWroteAfter, first)
	s.took("every busy database had taken one after", last)
	s.sleep(time.Until(began.Add(s.length + leadOut)))
}

// fallCold lets the databases fall asleep, and then empties the page caches.
func fallCold(s *stage) {
	s.progress.status("Waiting for the cluster to go quiet")
	s.sleep(min(fallAsleep, s.length))
	s.check(s.system.Machines().EmptyCaches())
}

// restartAll stops the nodes at full speed, since only their start is measured. Those with disks
// of their own also lose their page caches, as in a reboot.
func restartAll(s *stage) {
	f, machines := s.flotilla, s.system.Machines()
	s.progress.status("Restarting every node")
	s.check(errors.Join(f.Relax(), machines.Lift(), f.Local.Each((*local.Node).StopSlowly)))
	s.check(errors.Join(machines.EmptyCaches(), machines.Limit()))
	began := time.Now()
	if s.check(f.Local.Each((*local.Node).Start)) {
		s.check(f.Local.Each(func(n *local.Node) error { return n.AwaitReady(s.ctx) }))
	}
	s.took("all were ready after", time.Since(began))
	s.sleep(2 * driver.Probe) // for the generator to notice
}

// arrive makes an event of the load's start, so that the report says from when p99 holds.
func arrive(s *stage) {
	s.eventAt(s.start, "the load arrives")
	s.hold()
}

func grow(s *stage) {
	const patience = 10 * time.Minute
	f, replicas := s.flotilla, func(n driver.Node) int { return n.Replicas }
	s.sleep(leadIn)
	began := s.event("a node joins")
	n, err := f.Local.Join(s.ctx)
	if !s.check(err) || !s.check(f.Add(n.URL)) {
		return
	}
	s.awaitEven("replicas", began, patience, replicas)
	s.sleep(leadOut)

	began = s.event("%s is drained", n.Name)
	s.check(f.Drain(s.ctx, n.Name))
	drained := s.await("drained", began, patience, func() bool {
		nodes, err := f.Nodes(s.ctx)
		for _, node := range nodes {
			if node.Name == n.Name {
				return node.State == "drained"
			}
		}
		return !s.check(err)
	})
	if !drained {
		return
	}
	f.Remove(n.URL)
	s.sleep(time.Second) // for the calls that it still has
	s.event("%s is removed", n.Name)
	s.check(errors.Join(n.StopSlowly(), f.Forget(s.ctx, n.Name), f.Local.Leave()))
	s.awaitEven("replicas", began, patience, replicas)
	s.sleep(leadOut)
}
