package admission

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const upload = 5 << 20

// A plant works off the bodies that its intake lets in, one in each 50 ms.
type plant struct {
	intake
	cpu                           chan struct{}
	calls                         sync.WaitGroup
	served, refused, slowRefusals atomic.Int64
}

func newPlant() *plant { return &plant{intake: intake{cpus: 1}, cpu: make(chan struct{}, 1)} }

func (p *plant) call(database string, finishes bool) (served bool) {
	began := time.Now()
	pass := p.enter(database, upload, finishes)
	if pass == nil {
		if p.refused.Add(1); time.Since(began) > 0 {
			p.slowRefusals.Add(1)
		}
		return false
	}
	pass.arrived(upload)
	p.cpu <- struct{}{}
	time.Sleep(50 * time.Millisecond)
	<-p.cpu
	pass.leave()
	p.served.Add(1)
	return true
}

func (p *plant) offer(database string, rate, seconds int) {
	for range rate * seconds {
		p.calls.Go(func() { p.call(database, false) })
		time.Sleep(time.Second / time.Duration(rate))
	}
}

func TestABurstOfUploadsIsWorkedOffAndAFloodRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant()
		for range 80 {
			p.calls.Go(func() { p.call("a", false) })
		}
		if p.calls.Wait(); p.refused.Load() > 0 {
			t.Fatalf("%d of a burst were refused", p.refused.Load())
		}
		p.served.Store(0)
		p.offer("a", 100, 30)
		if served := p.served.Load(); served < 30*19 || p.slowRefusals.Load() > 0 {
			t.Errorf("in a flood %d were served, and %d refused after a wait", served, p.slowRefusals.Load())
		}
		p.calls.Go(func() { p.offer("a", 100, 3) })
		if time.Sleep(time.Second); !p.call("a", true) || !p.call("b", false) {
			t.Error("a step of a transaction was refused, or another database's upload")
		}
		time.Sleep(2 * time.Second)
		p.offer("a", 10, 2)
		before := p.refused.Load()
		if p.offer("a", 10, 10); p.refused.Load() > before {
			t.Error("refusals outlast the flood")
		}
		if p.calls.Wait(); len(p.inside)+len(p.line) > 0 {
			t.Error("something is left")
		}
	})
}

func TestAnUploadGoesAheadOfMostOfOtherDatabasesBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant()
		for i := range 60 {
			p.calls.Go(func() { p.call(fmt.Sprint(i%6), false) })
		}
		if synctest.Wait(); !p.call("quiet", false) || p.served.Load() > 15 {
			t.Errorf("it was refused, or %d were served by then", p.served.Load())
		}
		p.calls.Wait()
	})
}

func TestSlowUploadsKeepNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := intake{cpus: 1}
		for i := range 100 {
			began := time.Now()
			if in.enter(fmt.Sprint(i), upload, false) == nil || time.Since(began) > readTime {
				t.Fatalf("%d bodies that never arrive keep the next out", i)
			}
		}
		time.Sleep(readTime)
	})
}

func TestRefusalsAreHeldBackOnlyWhenTheyWouldTakeMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := intake{cpus: 1}
		for range 100 {
			if time.Sleep(time.Second / 50); in.holdBack(upload) {
				t.Fatal("one of fifty a second was")
			}
		}
		began := time.Now()
		for range 1000 {
			in.holdBack(upload)
		}
		if rate := 1000 * upload / time.Since(began).Seconds(); rate > 1.1*refusalRate {
			t.Errorf("a client that repeats at once is refused %.0f bytes a second", rate)
		}
	})
}

// countedBody is a body that counts what is read of it.
type countedBody struct{ read int }

func (s *countedBody) Read(p []byte) (int, error) {
	s.read += len(p)
	return len(p), nil
}

func TestASurplusBodyIsRefusedUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Controller{maxBody: DefaultMaxBody, bodies: newBudget(DefaultBudget, DefaultBudget, nil), intake: intake{cpus: 1}}
		var others sync.WaitGroup
		for range longLine / upload {
			others.Go(func() { g.intake.enter("", upload, false).arrived(upload) })
		}
		time.Sleep(standsAfter)
		for _, unsent := range []bool{false, true} {
			var body countedBody
			r, most := io.Reader(&body), Small
			if unsent {
				r, most = Unsent{r}, 0
			}
			start, _, p := g.ReadBody(Grant{}, r, upload)
			if p == nil {
				t.Fatal("it was taken")
			}
			if refusal := g.Refuse(&Exchange{Body: start, OwnClient: true}, r); refusal.Problem == nil || refusal.Pause == 0 || body.read > most {
				t.Errorf("got %+v after %d bytes", refusal, body.read)
			}
		}
		others.Wait()
		time.Sleep(workTime)
	})
}

// A crawler is a body on a node that is short of CPU: to read it takes longer the more are being read.
type crawler struct{ reading, most *atomic.Int64 }

func (c crawler) Read(p []byte) (int, error) {
	at := c.reading.Add(1)
	defer c.reading.Add(-1)
	c.most.Store(max(c.most.Load(), at))
	time.Sleep(time.Duration(at) * 40 * time.Millisecond * time.Duration(len(p)) / piece)
	return len(p), nil
}

func TestANodeThatReadsSlowlyLetsInNoMoreForThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Controller{maxBody: DefaultMaxBody, bodies: newBudget(1<<30, 1<<30, nil), intake: intake{cpus: 1}}
		c := crawler{new(atomic.Int64), new(atomic.Int64)}
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				_, hold, p := g.ReadBody(Grant{}, Unsent{c}, DefaultMaxBody)
				if hold.Release(); p != nil {
					t.Error(p)
				}
			})
		}
		if calls.Wait(); c.most.Load() > 1 {
			t.Errorf("%d were read at once", c.most.Load())
		}
	})
}

func TestABodyThatHasLostItsPlaceWaitsForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := intake{cpus: 1}
		slow := in.enter("a", maxInside, false)
		time.Sleep(2 * readTime)
		next := in.enter("b", upload, false)
		next.arrived(upload)
		time.AfterFunc(workTime/2, next.leave)
		began := time.Now()
		slow.renew(maxInside, readTime)
		if slow.leave(); time.Since(began) != workTime/2 {
			t.Errorf("it went on after %v", time.Since(began))
		}
	})
}

func TestOneDatabaseKeepsNoOtherWaiting(t *testing.T) {
	for _, size := range []int64{upload, DefaultMaxBody} {
		for _, finishes := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				in := intake{cpus: 1}
				var stop atomic.Bool
				var calls sync.WaitGroup
				for range 40 { // which are never answered, as behind a lock
					calls.Go(func() {
						for ; !stop.Load(); time.Sleep(time.Second) {
							in.enter("a", size, finishes).arrived(size)
						}
					})
				}
				for range 40 {
					time.Sleep(500 * time.Millisecond)
					began := time.Now()
					pass := in.enter("b", upload, false)
					if pass.leave(); pass == nil || time.Since(began) > 0 {
						t.Errorf("beside bodies of %d bytes, it was taken after %v: %v", size, time.Since(began), pass != nil)
					}
				}
				stop.Store(true)
				calls.Wait()
				time.Sleep(maxWait)
			})
		}
	}
}

func TestBodiesBehindALockKeepOutNeitherItsHolderNorABusyNeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := intake{cpus: 1}
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() { in.enter("a", 2<<20, false).arrived(2 << 20) })
		}
		for i := range 100 {
			time.Sleep(50 * time.Millisecond)
			database, began := "b", time.Now()
			if i%10 == 0 {
				database = "a"
			}
			pass := in.enter(database, 12<<20, database == "a")
			if pass.leave(); pass == nil || time.Since(began) > 0 {
				t.Errorf("one of %s was taken after %v: %v", database, time.Since(began), pass != nil)
				break
			}
		}
		calls.Wait()
		time.Sleep(maxWait)
	})
}

func TestASlowBodyIsNotTakenForAStepOfATransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := intake{cpus: 1}
		slow := in.enter("a", maxInside, false)
		time.Sleep(2 * readTime)
		next := in.enter("a", maxInside, false)
		next.arrived(maxInside)
		time.AfterFunc(workTime/2, next.leave)
		began := time.Now()
		step := func(where string) {
			came := time.Now()
			if in.enter("a", upload, true).leave(); time.Since(came) > 0 {
				t.Errorf("a step waited %v for the slow body %s", time.Since(came), where)
			}
		}
		time.AfterFunc(workTime/4, func() { step("in line") })
		if slow.arrived(maxInside); time.Since(began) != workTime/2 {
			t.Errorf("it went on after %v", time.Since(began))
		}
		step("inside")
		slow.leave()
		time.Sleep(2 * workTime)
	})
}
