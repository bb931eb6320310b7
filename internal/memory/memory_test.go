package memory

import "testing"

const node, mib = 3 << 30, 1 << 20

// greedy borrows a MiB at a time for as long as it can, and returns how much it got.
func greedy(a *Account) (held int64) {
	for a.Borrow(held, mib) {
		held += mib
	}
	return held
}

func TestTheSharesOfMemoryFitTheNode(t *testing.T) {
	const largestWrite = 768 * mib
	for _, rest := range []int64{0, 300 * mib, 900 * mib} {
		a := NewAccount(node)
		a.Measured(rest)
		var lent int64
		for range 1000 {
			lent += greedy(a)
		}
		a.Measured(rest + lent + largestWrite)
		_, pending := a.SetPending(0)
		if all := rest + lent + largestWrite + max(pending, 0); all > node*3/4+a.part {
			t.Errorf("beside %d MiB they come to %d", rest/mib, all/mib)
		}
		if !a.Borrow(0, modest) {
			t.Error("a modest result is refused")
		}
	}
}

func TestTheLargestLoansAreGrantedAlone(t *testing.T) {
	a := NewAccount(node)
	held := greedy(a)
	if held < 512*mib {
		t.Errorf("a connection gets only %d MiB", held/mib)
	}
	if other := greedy(a); other < 32*mib {
		t.Errorf("it leaves only %d MiB to the next", other/mib)
	}

	a = NewAccount(node)
	a.SetPending(960 * mib)
	a.Measured(node)
	if held := greedy(a); held < 128*mib || held > 256*mib {
		t.Errorf("on a busy node a report gets %d MiB", held/mib)
	}
	if !a.Exhausted() || !a.Doubted() || a.Doubted() {
		t.Error("a refusal must ask for one new measurement")
	}
}

func TestMonthEndKeepsItsPendingChanges(t *testing.T) {
	a := NewAccount(node)
	a.SetPending(600 * mib)
	a.Measured(1100 * mib)
	if soft, _ := a.SetPending(600 * mib); soft < 960*mib || a.Exhausted() {
		t.Errorf("it has only %d MiB for them", soft/mib)
	}
}

func TestKeptPagesGetWhatIsLeftAndGiveWayToLoans(t *testing.T) {
	a := NewAccount(node)
	a.SetPending(800 * mib)
	a.SetHeap(600*mib, 850*mib)
	room, cache := a.Share(900 * mib)
	if room != 1110*mib || cache != 722*mib {
		t.Errorf("pages may take %d MiB, and the page cache has %d", room/mib, cache/mib)
	}
	lent := greedy(a)
	if less, _ := a.Share(900 * mib); lent < 256*mib || less != room-lent {
		t.Errorf("after a loan of %d MiB, pages may take %d", lent/mib, less/mib)
	}
}

func TestTheArenaGivesBackOnlyWhatTheNodeCannotSpare(t *testing.T) {
	a := NewAccount(96 * mib)
	var frames [][]byte
	for range 20 * mib / 4096 {
		frames = append(frames, a.Arena().Alloc(4096))
	}
	for i, frame := range frames {
		if i%64 > 0 {
			a.Arena().Free(frame)
		}
	}
	if a.Share(0); len(a.Crowded()) > 0 {
		t.Error("a node with room is crowded")
	}
	if a.Arena().Checks() {
		return // which has nothing to spare
	}
	a.Book(70 * mib)
	if a.Share(0); len(a.Crowded()) == 0 {
		t.Fatal("a loan has not crowded it")
	}
	if a.Uncrowd(); a.Arena().Spare() > 11*mib || a.Arena().Spare() < 8*mib {
		t.Errorf("%d MiB are spare", a.Arena().Spare()/mib)
	}
}

// What an exhausted account cannot lower must leave it room to recover. The oldest large write comes on top.
func TestTheSharesThatAreNeverLoweredFitTheNode(t *testing.T) {
	for _, node := range []int64{3 << 30, 4 << 30, 16 << 30, 256 << 30} {
		const largestWrite = 768 * mib
		a, b := NewAccount(node), BudgetOf(node)
		fixed := b.Connections + b.OpenDatabases + b.Tails + b.Checkpoints + b.Heads + b.Rereads + a.least + a.part
		if fixed > hardParts*a.part {
			t.Errorf("of %d MiB they take %d, so the account could stay exhausted", node/mib, fixed/mib)
		}
		if all := fixed + b.Pending/2 + largestWrite; all > node {
			t.Errorf("of %d MiB they take %d, with the least that may be pending and the largest write", node/mib, all/mib)
		}
	}
}
