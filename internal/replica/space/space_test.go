package space

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

const (
	mib     = 1 << 20
	reserve = 16 * mib
)

// rig is a disk, a log and a loop whose jobs run when the test says so.
type rig struct {
	*Ledger
	t                             *testing.T
	onDisk, logFiles, unallocated int64
	meta                          map[string][]byte
	work, done                    func()
}

func (r *rig) Space() (int64, int64, error)     { return r.onDisk, 1 << 40, nil }
func (r *rig) DiskSize() int64                  { return r.logFiles }
func (r *rig) Unallocated() int64               { return r.unallocated }
func (r *rig) Meta(key string) []byte           { return r.meta[key] }
func (r *rig) SetMeta(key string, value []byte) { r.meta[key] = value }
func (r *rig) Go(work, done func())             { r.work, r.done = work, done }
func (r *rig) Post(f func())                    { f() }

func newRig(t *testing.T, free int64) *rig {
	r := &rig{t: t, onDisk: free, meta: map[string][]byte{}}
	r.restart()
	return r
}

func (r *rig) restart() {
	r.Ledger, _ = Open(loop.New(r, nil, nil, time.Time{}), r, r, reserve)
}

func (r *rig) wait(d time.Duration) { r.loop.Advance(r.loop.Now()+d, time.Time{}) }

// measure runs meanwhile after the disk has answered, and before the ledger has heard.
func (r *rig) measure(meanwhile ...func()) {
	r.wait(idleEvery)
	r.Tick(false)
	r.work()
	for _, f := range meanwhile {
		f()
	}
	r.done()
	r.Review()
}

func (r *rig) expect(promised int64) {
	r.t.Helper()
	if got := r.Promised(); got != promised {
		r.t.Fatalf("%d bytes are promised, want %d", got, promised)
	}
}

func TestAPromiseLastsUntilAMeasurementHasSeenIt(t *testing.T) {
	r, grown := newRig(t, 100*mib), Footprint(32*mib)
	var a Account
	r.Promise(&a, 32*mib, 5)
	r.Settle(&a, 0, 4, 5)
	r.expect(grown)
	r.measure(func() {
		r.onDisk -= grown
		r.Settle(&a, 32*mib, 5, 5)
	})
	r.expect(grown)
	r.measure()
	r.expect(0)
}

func TestAFileIsPromisedItsLargestSizeToCome(t *testing.T) {
	r := newRig(t, 100*mib)
	var a Account
	for index, size := range []int64{8, 1, 4, 2} {
		r.Promise(&a, size*mib, uint64(index+1))
	}
	r.expect(Footprint(8 * mib))
	r.Settle(&a, mib, 2, 4)
	r.measure()
	r.expect(Footprint(3 * mib))
	r.Settle(&a, mib, 3, 3) // another leader has replaced the last entry
	r.expect(0)
}

func TestHoldsShareTheRoomAndRunOut(t *testing.T) {
	r := newRig(t, 100*mib)
	var a, b Account
	for range 2 { // a request may be repeated
		if !r.Hold(&a, Growth, 40*mib, 10*mib) {
			t.Fatal("a write that fits was refused")
		}
	}
	if r.Hold(&b, Growth, 40*mib, 0) {
		t.Fatal("the same space was promised twice")
	}
	r.wait(HoldFor - 1)
	r.Logged(&a, 4*mib)
	r.wait(HoldFor - 1)
	r.Settle(&a, 0, 0, 0)
	r.expect(Footprint(40*mib) + 6*mib)
	r.wait(1)
	r.Settle(&a, 0, 0, 0)
	r.expect(0)
}

func TestEachUseLeavesRoomForTheNext(t *testing.T) {
	r := newRig(t, 100*mib)
	for _, step := range []struct {
		free  int64
		level Level
		first Use // that has any room
	}{
		{reserve + 1, Roomy, Copy}, {reserve, Roomy, Growth}, {reserve - 1, Full, InPlace},
		{reserve / 2, Exhausted, System}, {reserve + 1, Full, InPlace}, {2 * reserve, Roomy, Copy},
	} {
		r.onDisk = step.free
		if r.measure(); r.Level() != step.level {
			t.Errorf("with %d free the level is %d", step.free, r.Level())
		}
		for use := range System + 1 {
			if r.Fits(use, 1) != (use >= step.first) {
				t.Errorf("with %d free, use %d has room for %d", step.free, use, r.Room(use))
			}
		}
	}
}

func TestTheLogAndClaimsCountUntilTheyAreMeasured(t *testing.T) {
	r := newRig(t, 100*mib)
	r.logFiles, r.unallocated = 2*mib, mib
	c := r.Claim(10 * mib)
	c.Write(make([]byte, 4*mib))
	r.expect(13 * mib)
	r.measure()
	r.expect(7 * mib)
	c.Write(make([]byte, mib))
	c.Release()
	c.Release()
	r.expect(2 * mib)
}

func TestPromisesOutliveARestart(t *testing.T) {
	r := newRig(t, 50*mib)
	var a Account
	r.Promise(&a, 100<<10, 1)
	if r.Review(); len(r.meta) > 0 {
		t.Error("an ordinary write was recorded")
	}
	r.Promise(&a, 40*mib, 2)
	r.Review()
	r.restart()
	if r.Review(); !r.Full() {
		t.Error("the restart forgot what its log has promised")
	}
	r.Replayed()
	r.Review()
	r.restart()
	r.expect(0)
}

func TestAnOverdraftIsBounded(t *testing.T) {
	r := newRig(t, 0)
	if r.Review(); !r.Overdraw(reserve/4) || r.Overdraw(1) || r.Credit() != 0 {
		t.Error("a disk without room may take a quarter of the reserve, and gives no credit")
	}
	r.onDisk = 2 * reserve
	if r.measure(); !r.Overdraw(1) {
		t.Error("the overdraft was not cleared")
	}
}

// Reads must work on a full disk, and some of them sort.
func TestTemporaryFilesHaveSomeOfTheReserve(t *testing.T) {
	for free, want := range map[int64]int64{
		10 * reserve: 19 * reserve / 4, reserve: reserve / 4,
		reserve * 9 / 16: reserve / 8, reserve / 2: reserve / 8, reserve / 4: reserve / 16, 0: 0,
	} {
		r := newRig(t, free)
		if r.Review(); r.Spare() != want {
			t.Errorf("of %d free bytes they may take %d, not %d", free, r.Spare(), want)
		}
	}
}
