package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// halfRevoked makes a database, and leaves it as a node does that dies in the middle of a
// revocation: the directory has the new cut-off, and the group the old one.
func (p *process) halfRevoked(name string) (before cluster.Ref) {
	group := p.create(name)
	before, err := p.node.Identify(p.ctx, name)
	if err == nil {
		_, err = p.node.Fleet().Directory().Revoke(p.ctx, name, group, 0, before.Cutoff+1)
	}
	if err != nil {
		p.w.t.Fatal(err)
	}
	return before
}

func (p *process) cutoffOf(group uint64) int64 {
	return read(p, func() int64 { return p.w.groups[group].config.Settings.NotBefore })
}

func TestARepeatedRevocationFinishesTheFirst(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		db := p.halfRevoked("acme")
		if err := p.node.Revoke(p.ctx, db); !errors.Is(err, cluster.ErrRefused) {
			t.Fatalf("the repeat: %v", err)
		}
		if got := p.cutoffOf(db.ID); got != db.Cutoff+1 {
			t.Errorf("the tokens are said to be revoked, and the cut-off has risen by %d",
				got-db.Cutoff)
		}
	})
}

func TestATokenOutlivesARevocationThatCameBeforeIt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		db := p.halfRevoked("acme")
		epoch, err := p.node.TokenEpoch(p.ctx, db.Name)
		if err != nil {
			t.Fatal(err)
		}
		p.node.Revoke(p.ctx, db)
		if time.Sleep(time.Hour); p.cutoffOf(db.ID) != epoch {
			t.Error("the token was ended by a revocation that the directory had already shown")
		}
	})
}

func TestARevocationDoesNotStopHalfwayWhenItsCallerLeaves(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		for patience := time.Duration(0); patience < 10*time.Millisecond; patience += latency {
			db := cluster.Ref{Name: fmt.Sprint("db-", patience.Microseconds())}
			group := p.create(db.Name)
			ctx, cancel := context.WithTimeout(p.ctx, patience)
			p.node.Revoke(ctx, db)
			cancel()
			time.Sleep(100 * time.Millisecond)
			now, err := p.node.Identify(p.ctx, db.Name)
			if err != nil || now.Cutoff != p.cutoffOf(group) {
				t.Errorf("after %v the directory has %d and the database %d: %v", patience,
					now.Cutoff, p.cutoffOf(group), err)
			}
		}
	})
}

func setClocks(ahead time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.ahead.Store(ahead.Microseconds())
	}
}

// restart returns once all are ready again. Those that crash keep only what their disks had.
func (w *world) restart(crash bool) { w.restartSome(crash, w.machines) }

func (w *world) restartSome(crash bool, machines []*machine) {
	records := map[*machine][]byte{}
	for _, m := range machines {
		records[m], _ = disk.ReadFile(m.fs, record.File)
	}
	w.kill(machines...)
	for _, m := range machines {
		if <-m.last.ended; crash {
			disk.WriteFile(m.fs, record.File, records[m])
		}
	}
	w.start(machines...)
	w.awaitReady(machines)
}

func TestNoClockDecidesWhetherATokenIsRevoked(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for name, fault := range map[string]func(w *world){
		"all are right":    func(*world) {},
		"all are set back": func(w *world) { setClocks(-time.Hour, w.machines...) },
		"all are set back and restart": func(w *world) {
			setClocks(-time.Hour, w.machines...)
			w.restart(false)
		},
		"all are set back and crash": func(w *world) {
			setClocks(-time.Hour, w.machines...)
			w.restart(true)
		},
		"all are set back and all but one crash": func(w *world) {
			setClocks(-time.Hour, w.machines...)
			w.restartSome(true, w.machines[1:])
		},
		"one is ahead": func(w *world) { setClocks(year, w.machines[0]) },
		"two were ahead as they started": func(w *world) {
			setClocks(year, w.machines[:2]...)
			w.restart(true)
			setClocks(0, w.machines...)
		},
		"all were ahead as they stopped": func(w *world) {
			setClocks(year, w.machines...)
			w.restart(false)
			setClocks(0, w.machines...)
			w.restart(false)
		},
	} {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			db := cluster.Ref{Name: "acme"}
			group, last := w.any().create(db.Name), int64(0)
			// A token works if it has the group's epoch, so a later one ends all that went before.
			expectNewEpoch := func(after string) {
				p := w.any()
				epoch, err := p.node.TokenEpoch(p.ctx, db.Name)
				if err != nil || epoch != p.cutoffOf(group) || epoch <= last {
					t.Errorf("%s: after %s the epoch has gone from %d to %d, and a new token has %d: %v",
						name, after, last, p.cutoffOf(group), epoch, err)
				}
				if epoch < time.Now().Add(100*year).UnixMicro() {
					t.Errorf("%s: the epoch %d may once have been a clock's reading", name, epoch)
				}
				last = epoch
			}
			expectNewEpoch("a creation")
			fault(w)
			w.settle()
			w.eventually("its tokens are revoked", func() error { return w.any().node.Revoke(w.t.Context(), db) })
			expectNewEpoch("a revocation")
			w.eventually("it is deleted", func() error { return w.any().node.Delete(w.t.Context(), db) })
			group = w.any().create(db.Name)
			expectNewEpoch("a deletion")
		})
	}
}

func TestADeadlineGoesByItsIssuersMonotonicClock(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		issuer, other := w.machines[0], w.machines[1]
		expect := func(deadline, when string, want error) {
			for _, m := range []*machine{issuer, other} {
				if err := w.running(m).node.CheckDeadline(w.t.Context(), deadline); !errors.Is(err, want) {
					t.Errorf("%s, %s says: %v", when, m.name, err)
				}
			}
		}
		setClocks(time.Hour, other)
		deadline := w.running(issuer).node.Deadline(10 * time.Second)
		time.Sleep(9 * time.Second)
		expect(deadline, "in time", nil)
		setClocks(-time.Minute, w.machines...)
		time.Sleep(time.Second)
		expect(deadline, "late", cluster.ErrRefused)

		deadline = w.running(issuer).node.Deadline(10 * time.Second)
		setClocks(0, issuer)
		expect(deadline, "after its machine was suspended", cluster.ErrRefused)

		deadline = w.running(issuer).node.Deadline(time.Hour)
		w.restart(false)
		expect(deadline, "after a restart", cluster.ErrRefused)
		expect("", "given none", cluster.ErrInvalid)
	})
}

// One node has missed the revocation, one is restored to before it, and one has started without its volume.
func TestAWholeCellThatHasNotReadTheRootMayHaveMissedARevocation(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		absent, restored, emptied := w.machines[0], w.machines[1], w.machines[2]
		old, err := disk.ReadFile(restored.fs, record.File)
		must(t, err)
		w.kill(absent)
		w.eventually("the token is revoked", func() error {
			return w.running(emptied).node.RevokeToken(w.t.Context(), "ISSUEDLEAKED")
		})
		w.kill(restored, emptied)
		for _, m := range w.machines {
			<-m.last.ended
		}
		must(t, disk.WriteFile(restored.fs, record.File, old))
		w.locked(func() {
			w.retire(restored)
			w.format(emptied)
		})
		w.start(w.machines...)
		time.Sleep(time.Minute)
		for _, m := range w.machines {
			if aware := w.running(m).node.LearnRevocations(w.t.Context()); aware != auth.Unconfirmed {
				t.Errorf("%s has awareness %d", m.name, aware)
			}
		}
	})
}

func TestARevocationOutlastsAFailedPull(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.settle()
		p, until := w.running(w.machines[0]), time.Now().Add(200*time.Millisecond)
		w.locked(func() {
			w.loses = func(from, to *machine) bool { return from != to && to == p.machine && time.Now().Before(until) }
		})
		must(t, p.node.RevokeToken(p.ctx, "3E7AB56CXVX3EFSFZEZXO6SZVY-1799585021"))
	})
}
