package database

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler"
)

// writers are the calls that wait for a database's open transaction.
//
// Nothing here says whether a call's client is still there. One that has given up on a BEGIN gets
// the database all the same, and holds it until it times out. In order of arrival that feeds on
// itself: the wait outgrows the clients' patience, and then every BEGIN is of that kind. So:
//
//   - calls that close their stream go first, since they cannot hold anything;
//   - for a while after a timeout the others go newest first, as the likeliest to have a client;
//   - one that has waited through a timeout gets less time for its second call (idlePenalty).
type writers struct {
	closing     scheduler.Queue[*job]
	lasting     scheduler.Queue[*job]
	lastTimeout time.Duration // of a transaction
	lifoUntil   time.Duration
	answered    answeredBegins
	confirmedTo counter // when the last commit that has succeeded was made
}

// confirmed reports whether a majority has confirmed the leader since a call arrived, as the calls of the
// transaction that it waited for have it do. A BEGIN shows nothing of the database, so it then need not
// also wait, holding the lock, until that transaction is durable.
func (w *writers) confirmed(j *job) bool { return j.arrived < time.Duration(w.confirmedTo.Load()) }

// confirm takes when a commit that has succeeded was made. Such news may come out of order.
func (w *writers) confirm(made time.Duration) {
	for was := w.confirmedTo.Load(); was < int64(made) && !w.confirmedTo.CompareAndSwap(was, int64(made)); {
		was = w.confirmedTo.Load()
	}
}

func (w *writers) len() int { return w.closing.Len() + w.lasting.Len() }

func (w *writers) push(j *job, closes bool) {
	if closes {
		w.closing.Push(j)
	} else {
		w.lasting.Push(j)
	}
}

// next takes the call that should run now.
func (w *writers) next(now time.Duration) *job {
	switch {
	case w.closing.Len() > 0:
		return w.closing.Pop()
	case now < w.lifoUntil:
		return w.lasting.PopNewest()
	}
	return w.lasting.Pop()
}

// peek and pop are of the call that has waited longest.
func (w *writers) peek() *job { return w.oldest().Peek() }
func (w *writers) pop() *job  { return w.oldest().Pop() }

func (w *writers) oldest() *scheduler.Queue[*job] {
	if w.lasting.Len() == 0 ||
		w.closing.Len() > 0 && w.closing.Peek().arrived < w.lasting.Peek().arrived {
		return &w.closing
	}
	return &w.lasting
}
