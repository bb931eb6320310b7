package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

const leaked = "ISSUEDLEAKED"

func (w *world) secure() {
	w.settle()
	w.secret = "f00d"
	w.restart(false)
	w.settle()
}

func (w *world) revokeAt(m *machine) {
	w.eventually("the token is revoked", func() error { return w.running(m).node.RevokeToken(w.t.Context(), leaked) })
}

// takesLeaked reports whether a leader there would run that token's SQL.
func (p *process) takesLeaked() bool {
	return !p.revoked.Stale() && !slices.Contains(p.node.Fleet().Members.View().Revoked.IDs, leaked)
}

// pairTakesLeaked has two of five miss a revocation. A third loses it with its disk, and then reaches only them.
func pairTakesLeaked(t *testing.T, fate func(*world, *machine)) (takes bool) {
	simulate(t, 1, 5, func(w *world) {
		w.secure()
		pair, third := w.machines[:2], w.machines[2]
		old, err := disk.ReadFile(third.fs, record.File)
		must(t, err)
		w.cut(1, pair...)
		w.revokeAt(third)
		w.kill(third)
		<-third.last.ended
		must(t, disk.WriteFile(third.fs, record.File, old))
		w.locked(func() {
			clear(third.replicas) // the model has no old ones
			fate(w, third)
		})
		w.cut(1, third)
		for range 2 {
			w.start(third)
			time.Sleep(20 * time.Second)
			takes = takes || w.running(pair[0]).takesLeaked()
			w.kill(third)
		}
	})
	return takes
}

func TestADiskThatForgotARevocationPutsNoLeaderInTouch(t *testing.T) {
	t.Parallel()
	for name, fate := range map[string]func(*world, *machine){
		"emptied": (*world).format,
		"retired": (*world).retire,
		"waiting": func(w *world, m *machine) { m.awaited = []multiraft.PeerDisk{{Node: w.machines[4].name}} },
	} {
		if pairTakesLeaked(t, fate) {
			t.Errorf("beside a disk that is %s, the pair takes the revoked token", name)
		}
	}
}

func TestHalfOfACellThatRestartsWithoutTheRootServesItsTenants(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		w.secure()
		top := w.topology()
		far := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool {
			return top.Node(m.name).Cell == top.Root.Cell
		})
		w.kill(w.machines...)
		w.start(far[:3]...)
		time.Sleep(5 * time.Second)
		for _, m := range far[:3] {
			if w.running(m).revoked.Stale() {
				t.Errorf("%s takes no token", m.name)
			}
		}
	})
}

func TestARevocationOutlastsAMistakenConfirmation(t *testing.T) {
	t.Parallel()
	var broken error
	if pairTakesLeaked(t, func(*world, *machine) {}) {
		broken = errors.New("the pair takes the revoked token")
	}
	knownbug.Expect(t, "revocation-that-no-copy-has-is-undone", broken)
}

func TestARescueOfTheRootEndsATokenWhoseRevocationOnlyTheLostKnew(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 3, func(w *world) {
		w.secure()
		stale := w.machines[0]
		issuer := w.running(stale).node.Issuer()
		w.kill(stale)
		w.revokeAt(w.machines[1])
		lost := w.killAllBut([]*machine{stale})
		w.start(stale)
		w.eventually("everything is rescued", func() error { return w.rescueAll(lost) })
		time.Sleep(5 * time.Second)
		p := w.running(stale)
		if p.takesLeaked() && p.revoked.JudgeIssuer(auth.Identity{}, issuer) == nil {
			t.Error("the survivor takes the revoked token")
		}
		if p.revoked.JudgeIssuer(auth.Identity{}, p.node.Issuer()) != nil {
			t.Error("it takes no new token")
		}
	})
}
