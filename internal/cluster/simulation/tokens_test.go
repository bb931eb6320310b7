package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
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

// What a crash may have left unrecorded counts only beside a clock that is behind.
func TestACrashPutsNoCutoffAheadOfRightClocks(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		db := cluster.Ref{Name: "acme"}
		group := w.any().create(db.Name)
		time.Sleep(time.Minute)
		w.restart(true)
		w.eventually("tokens are revoked", func() error { return w.any().node.Revoke(w.t.Context(), db) })
		if ahead := w.any().cutoffOf(group) - time.Now().UnixMicro(); ahead > 0 {
			t.Errorf("the cut-off is %d µs ahead", ahead)
		}
	})
}

func TestClocksThatAreSetBackLeaveNoOldTokenWorking(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *world, leader *process, issued int64){
		"while the nodes run": func(w *world, _ *process, _ int64) {
			setClocks(-time.Hour, w.machines...)
		},
		"and the nodes are restarted": func(w *world, _ *process, _ int64) {
			setClocks(-time.Hour, w.machines...)
			w.restart(false)
		},
		"and the nodes crash after the token was used": func(w *world, leader *process, issued int64) {
			leader.clock.Admit(issued)
			time.Sleep(time.Millisecond)
			setClocks(-time.Hour, w.machines...)
			w.restart(true)
		},
		"and all nodes crash before it is used": func(w *world, _ *process, _ int64) {
			setClocks(-time.Hour, w.machines...)
			w.restart(true)
		},
		"and all nodes but one crash before it is used": func(w *world, _ *process, _ int64) {
			setClocks(-time.Hour, w.machines...)
			w.restartSome(true, w.machines[1:])
		},
	} {
		for _, deleted := range []bool{false, true} {
			simulate(t, 1, 5, func(w *world) {
				w.settle()
				db := cluster.Ref{Name: "acme"}
				group := w.any().create(db.Name)
				time.Sleep(time.Minute)
				issued := time.Now().UnixMicro()
				time.Sleep(time.Millisecond)
				p := w.any()
				fault(w, read(p, func() *process { return w.groups[group].leader.process }), issued)
				end := w.any().node.Revoke
				if deleted {
					end = w.any().node.Delete
				}
				w.eventually("the token is ended", func() error { return end(w.t.Context(), db) })
				if p = w.any(); deleted {
					group = p.create(db.Name)
				}
				if p.cutoffOf(group) <= issued {
					t.Errorf("clocks are set back %s: it works (next database: %v)", name, deleted)
				}
			})
		}
	}
}

func TestACreationVoidsEarlierTokensThoughClocksWereSetBack(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		issued := time.Now().UnixMicro()
		time.Sleep(time.Millisecond)
		setClocks(-time.Hour, w.machines...)
		if p := w.any(); p.cutoffOf(p.create("acme")) <= issued {
			t.Error("a token that was made before the database opens it")
		}
	})
}

func TestAClockThatWasAheadForAMomentSpoilsNoLaterToken(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		p := w.any()
		setClocks(time.Hour, w.machines...)
		p.create("meanwhile")
		setClocks(0, w.machines...)
		group := p.create("acme")
		err := p.node.Revoke(p.ctx, cluster.Ref{Name: "acme"})
		if err != nil || p.cutoffOf(group) > time.Now().UnixMicro() {
			t.Errorf("a new token would be refused: %v", err)
		}
	})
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

func TestATokenFromAFastClockIsRevoked(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		p := w.any()
		group := p.create("acme")
		issued := time.Now().Add(time.Hour).UnixMicro()
		w.eventually("its tokens are revoked", func() error {
			return p.node.Revoke(p.ctx, cluster.Ref{Name: "acme"})
		})
		var broken error
		if p.cutoffOf(group) <= issued {
			broken = errors.New("the token works once its time has come")
		}
		knownbug.Expect(t, "token-dated-beyond-the-cluster", broken)
	})
}

// The nodes crash before they have recorded that their clocks were put right.
func TestATokenFromJustAfterAStepOfTheClocksIsRevoked(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		group := w.any().create("acme")
		w.settle()
		setClocks(time.Hour, w.machines...)
		issued := time.Now().Add(time.Hour).UnixMicro()
		setClocks(0, w.machines...)
		w.restart(true)
		p := w.any()
		w.eventually("its tokens are revoked", func() error {
			return p.node.Revoke(p.ctx, cluster.Ref{Name: "acme"})
		})
		var broken error
		if p.cutoffOf(group) <= issued {
			broken = errors.New("the token works once the clocks are right again")
		}
		knownbug.Expect(t, "token-dated-beyond-the-cluster", broken)
	})
}

// A revocation must go by a time that the node remembers, so only the cluster's own tokens are
// sure to work after one.
func TestOneNodeWhoseClockWasAheadSpoilsNoNewDatabase(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for name, fault := range map[string]func(w *world, fast *machine){
		"as it started": func(w *world, fast *machine) {
			setClocks(year, fast)
			w.restart(true)
			setClocks(0, fast)
		},
		"as it stopped": func(w *world, fast *machine) {
			setClocks(year, fast)
			w.restart(false)
			setClocks(0, fast)
			w.restart(false)
		},
		"as it served a token": func(w *world, fast *machine) {
			setClocks(year, fast)
			w.running(fast).clock.Admit(time.Now().UnixMicro())
			time.Sleep(time.Second)
			setClocks(0, fast)
		},
	} {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			fault(w, w.machines[0])
			w.settle()
			p, db := w.running(w.machines[0]), cluster.Ref{Name: "acme"}
			remembers := p.clock.Latest() > time.Now().Add(year/2).UnixMicro()
			expect := func(group uint64, after string) {
				if epoch, err := p.node.TokenEpoch(p.ctx, db.Name); epoch != p.cutoffOf(group) {
					t.Errorf("a clock was ahead %s, and there is no token after %s: %v", name, after, err)
				}
				if remembers && after != "a creation" {
					return
				}
				if time.Sleep(time.Millisecond); p.cutoffOf(group) > time.Now().UnixMicro() {
					t.Errorf("a clock was ahead %s, and a new token is refused after %s", name, after)
				}
			}
			group := p.create(db.Name)
			expect(group, "a creation")
			w.eventually("its tokens are revoked", func() error { return p.node.Revoke(p.ctx, db) })
			expect(group, "a revocation")
			w.eventually("it is deleted", func() error { return p.node.Delete(p.ctx, db) })
			expect(p.create(db.Name), "a deletion")
		})
	}
}

// Until they restart, it is to them as if right clocks had been set back.
func TestClocksThatAllStartedAheadSpoilNoNewDatabaseAfterARestart(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		setClocks(time.Hour, w.machines...)
		w.restart(true)
		setClocks(0, w.machines...)
		w.restart(false)
		p := w.any()
		if p.cutoffOf(p.create("acme")) > time.Now().UnixMicro() {
			t.Error("a new token would be refused")
		}
	})
}

func TestALeaderThatStartedWithASlowClockServesNewTokens(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 5, func(w *world) {
		w.settle()
		slow := w.machines[0]
		setClocks(-time.Hour, slow)
		w.kill(w.machines...)
		for _, m := range w.machines { // it is the first to be back
			<-m.last.ended
			w.start(m)
			time.Sleep(10 * time.Second)
		}
		clock := w.running(slow).clock
		if !clock.Admit(time.Now().UnixMicro()) {
			t.Error("a token with the right date is refused")
		}
		if clock.Admit(time.Now().Add(time.Minute).UnixMicro()) {
			t.Error("a token from the future is served")
		}
	})
}

// To the nodes, each history is one in which clocks were ahead and have been put right. But it is those
// clocks that were right, so whatever made the nodes go by the present ones would let a revoked token in.
func TestARevocationReachesTokensFromATimeThatLooksLikeAFastClocks(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for name, history := range map[string]func(w *world) (issued int64){
		"the cell was down for a year, and one node started with the right time": func(w *world) int64 {
			setClocks(year, w.machines[0])
			w.restart(true)
			return time.Now().Add(time.Hour).UnixMicro()
		},
		"a node had the right time while it served another database's token": func(w *world) int64 {
			setClocks(year, w.machines[0])
			issued := time.Now().Add(year).UnixMicro()
			w.running(w.machines[0]).clock.Admit(issued)
			return issued
		},
	} {
		simulate(t, 1, 5, func(w *world) {
			w.settle()
			db := cluster.Ref{Name: "acme"}
			group := w.any().create(db.Name)
			issued := history(w)
			setClocks(0, w.machines...)
			w.settle()
			p := w.any()
			w.eventually("its tokens are revoked", func() error { return p.node.Revoke(p.ctx, db) })
			if p.cutoffOf(group) <= issued {
				t.Errorf("%s: a revoked token works once its time has come", name)
			}
		})
	}
}
