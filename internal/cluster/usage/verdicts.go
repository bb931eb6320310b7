package usage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/route/billing"
)

const (
	// callHear is [billing.Book.Hear] at another node, and callTell is [Ledger.tell].
	callHear rpc.Method[verdicts, rpc.None] = "usage-verdicts"
	callTell rpc.Method[rpc.None, rpc.None] = "usage-tell"

	// tellPatience is how long a silent node delays a report or a stop, if it is owed verdicts.
	tellPatience = 500 * time.Millisecond

	// A write of unknown outcome gets its verdict within verdictDue, by when its call has ended, or never. A silent node's
	// is waited for until verdictOverdue.
	verdictDue, verdictOverdue = 5 * time.Second, time.Hour
)

type verdicts struct {
	From string
	List []billing.Verdict
}

// Router is what a Ledger needs of a *route.Router.
type Router interface {
	Book() *billing.Book
	Uncounted() bool
}

func (l *Ledger) serveVerdicts() {
	callHear.Handle(l.Peers, func(_ context.Context, v verdicts) (rpc.None, error) {
		l.router.Book().Hear(v.From, v.List)
		return rpc.None{}, nil
	})
	callTell.Handle(l.Peers, func(ctx context.Context, _ rpc.None) (rpc.None, error) {
		l.tell(ctx)
		return rpc.None{}, nil
	})
}

// tell gives nodes the verdicts that this one owes them. What fails stays for the next time.
func (l *Ledger) tell(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tellPatience)
	defer cancel()
	owed := l.router.Book().Owed()
	work.Each(slices.Collect(maps.Keys(owed)), fanOut, func(_ int, node string) {
		if _, err := callHear.Call(ctx, l.Peers, node, verdicts{l.Self.Name, owed[node]}); err == nil {
			l.router.Book().Told(node, owed[node])
		}
	})
}

// awaitsVerdicts reports whether rows may yet be counted by one. It gives up on those that would have come.
func (l *Ledger) awaitsVerdicts(ctx context.Context) bool {
	senders := map[string]bool{}
	for attempt := range l.router.Book().Unjudged() {
		senders[attempt.Node] = true
	}
	if len(senders) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*tellPatience)
	defer cancel()
	asked := time.Now()
	silent := failingAt(ctx, l.Peers, slices.Collect(maps.Keys(senders)), callTell, rpc.None{})
	l.giveUpOn(func(node string, age time.Duration) bool {
		hasTold := senders[node] && !slices.Contains(silent, node)
		return hasTold && age-time.Since(asked) > verdictDue || age > verdictOverdue
	})
	return len(l.router.Book().Unjudged()) > 0
}

// giveUpOn calls the days incomplete on which some writes were answered that have no verdict, since those may have committed.
func (l *Ledger) giveUpOn(hopeless func(sender string, age time.Duration) bool) {
	book := l.router.Book()
	for attempt, answered := range book.Unjudged() {
		age := time.Since(answered)
		if hopeless(attempt.Node, age) && l.markLost(directory.DayOf(l.Wall().Add(-age))) == nil {
			book.GiveUp(attempt)
		}
	}
}

// bookFile has the router's book from a stop until the next start.
const bookFile = OpenDays + "/book"

func (l *Ledger) saveBook() error {
	if saved := l.router.Book().Save(); saved != nil {
		return disk.WriteFile(l.FS, bookFile, saved)
	}
	return nil
}

func (l *Ledger) loadBook() error {
	saved, err := disk.ReadFile(l.FS, bookFile)
	if err != nil {
		return err
	}
	return errors.Join(l.router.Book().Load(saved), l.FS.RemoveAll(bookFile)) // to load it twice would change nothing
}
