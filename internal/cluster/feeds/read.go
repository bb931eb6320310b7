package feeds

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/route"
)

const callAwait rpc.Method[awaited, string] = "feed-await"

// A read that waits takes a connection to the leader. So a node makes only maxAwaits such calls, and holds only maxAwaited.
// The others ask again after each askPause, as do those for a name that has no database.
const (
	maxAwaits, maxAwaited = 128, 256
	askPause              = time.Second
)

// A Query asks for the entries of one database.
type Query struct {
	Name  string
	After feed.Cursor
	// Last, unless it is negative, stands for the cursor that so many entries follow.
	Last  int
	Limit int
}

// An Answer must be closed, once it has been sent.
type Answer struct {
	feed.Page
	leader string
	group  uint64
	free   func() // its share of the memory for large entries, if it has one
}

// Close makes room for other reads.
func (a *Answer) Close() {
	if a.free != nil {
		a.free()
	}
	a.free = nil
}

// Read returns a page. While that is empty it tries again whenever the database changes, until waiting ends.
func (f *Feeds) Read(ctx, waiting context.Context, q Query) (Answer, error) {
	if err := f.check(); err != nil {
		return Answer{}, err
	}
	for version := ""; ; {
		a, err := f.readOnce(ctx, q)
		if err != nil || len(a.Entries) > 0 || waiting.Err() != nil {
			return a, err
		}
		q.After, q.Last = a.Next, -1
		if a.leader == "" {
			work.Sleep(waiting, askPause)
		} else {
			version = f.await(waiting, a.leader, awaited{a.group, version})
		}
		if waiting.Err() != nil {
			return a, nil
		}
		a.Close()
	}
}

// await returns a group's version once that is another, or "" if it cannot tell.
func (f *Feeds) await(ctx context.Context, leader string, q awaited) string {
	for {
		ask, slots := awaited{Group: q.Group}, f.reads // which is answered at once
		if len(f.awaits) < maxAwaits {
			ask, slots = q, f.awaits
		}
		if slots.Take(ctx) != nil {
			return ""
		}
		version, err := callAwait.Call(ctx, f.Peers, leader, ask)
		if slots.Free(); err != nil {
			work.Sleep(ctx, pollPause)
			return ""
		} else if version == "" || version != q.Version || !work.Sleep(ctx, askPause) {
			return version
		}
	}
}

// readOnce outlasts an election.
func (f *Feeds) readOnce(ctx context.Context, q Query) (a Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	err = systemsql.Retry(ctx, func() error {
		r, err := f.routeOf(ctx, q.Name)
		if err != nil {
			return err
		}
		if a, err = f.readGroup(ctx, r, q); err != nil {
			f.forget(q.Name)
		}
		return err
	})
	switch {
	case errors.Is(err, outcome.ErrNotFound) && q.After != feed.Cursor{}:
		p := feed.OfDeleted(q.After, f.Wall())
		p.Edition = f.All().Edition
		if len(p.Entries) == 0 {
			return Answer{Page: p}, nil
		}
		return Answer{Page: p}, f.checkDeleted(ctx, q)
	case errors.Is(err, outcome.ErrUnknown):
		return a, systemsql.Harmless(err)
	}
	return a, err
}

// checkDeleted asks for proof that a name without a database has had one. A cluster that is still to be recovered has none.
func (f *Feeds) checkDeleted(ctx context.Context, q Query) error {
	if f.members.View().Recovered.Whole {
		return nil
	}
	isDeletion := func(d directory.Deletion) bool { return d.Deleted && d.Mark != directory.Rescued }
	dir, group := f.members.Directory(), q.After.Group
	if isDeletion(dir.Deletions(ctx, []directory.Entry{{Name: q.Name, Group: group}})[group]) {
		return nil
	}
	lives, err := dir.PastLives(ctx, q.Name)
	if err != nil || slices.ContainsFunc(lives, func(l directory.PastLife) bool { return isDeletion(l.Deletion) }) {
		return err
	}
	return fmt.Errorf("%w: this cluster has no database %q, and knows of no deletion of one. Wait if it is being recovered or "+
		"deleted. If it is gone for good, create and delete it, which tells its readers", outcome.ErrNotApplied, q.Name)
}

func (f *Feeds) readGroup(ctx context.Context, r route.Route, q Query) (a Answer, err error) {
	now, sure := f.clock.Now()
	if !sure {
		return a, fmt.Errorf("%w: this node has yet to compare its clock with another's", outcome.ErrNotApplied)
	}
	s := feed.Source{Group: r.Group, Fleet: f.All(), Now: now}
	s.Query = func(stmts ...hrana.Statement) ([]hrana.Result, error) {
		slots := f.reads
		if s.Room > 0 {
			slots = f.largeReads
		}
		if err := slots.Take(ctx); err != nil {
			return nil, err
		}
		defer slots.Free()
		leader := make(chan string, 1)
		results, err := systemsql.DB(func(c database.Call, done func(database.Reply)) {
			c.FeedOrder = feed.Reading
			f.Router.SubmitTo(r, c, func(reply database.Reply) {
				leader <- reply.Leader
				done(reply)
			})
		}).Steps(ctx, stmts...)
		if len(leader) > 0 {
			a.leader, a.group = <-leader, r.Group
		}
		return results, err
	}
	for caughtUp := false; ; {
		a.Page, err = readSource(s, q)
		switch large, isLarge := err.(feed.LargeError); {
		case err == nil:
			return a, nil
		case isLarge:
			a.Close()
			if a.free, err = f.held.take(ctx, q.Name, large.Size); err == nil {
				s.Room = large.Size
				continue
			}
		case err == feed.ErrLags && !caughtUp:
			if caughtUp, err = true, f.order(ctx, q.Name, r, feed.Order{}, ""); err == nil {
				continue
			}
		case err == feed.ErrLags, errors.Is(err, systemsql.ErrNoDatabase):
			err = errMoved(q.Name)
		}
		a.Close()
		return Answer{}, refusalOf(err)
	}
}

func readSource(s feed.Source, q Query) (_ feed.Page, err error) {
	if q.Last >= 0 {
		if q.After, err = s.Last(q.Last); err != nil {
			return feed.Page{}, err
		}
	}
	return s.Read(q.After, q.Limit)
}

// routeOf may give a group that is gone, which then answers no call.
func (f *Feeds) routeOf(ctx context.Context, name string) (r route.Route, err error) {
	f.mu.Lock()
	r, known := f.routes[name]
	f.mu.Unlock()
	if known {
		return r, nil
	} else if r, err = f.groups.Locate(ctx, name); err != nil {
		return r, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.routes) == maxRoutes {
		clear(f.routes)
	}
	f.routes[name] = r
	return r, nil
}

func (f *Feeds) forget(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.routes, name)
}

type awaited struct {
	Group   uint64 `json:"group"`
	Version string `json:"version"`
}

// awaitHere returns the version of a group that this node leads, once that is another or the node leads no more. If too many
// wait already, it answers at once.
func (f *Feeds) awaitHere(ctx context.Context, q awaited) (string, error) {
	mayWait := false
	select {
	case f.awaited <- struct{}{}:
		defer f.awaited.Free()
		mayWait = true
	default:
	}
	for {
		row, leads := f.ledger.find(q.Group)
		version := row.versionText(f.All().Edition)
		if leads && (version != q.Version || !mayWait) {
			return version, nil
		} else if !work.Sleep(ctx, pollPause) || !leads {
			return "", nil
		}
	}
}
