package feeds

import (
	"context"
	"errors"
	"time"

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

// awaitNamesake is how often the directory is asked for a name that has no database.
const awaitNamesake = time.Second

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
	large  work.Slots // of which it has one
}

// Close makes room for other reads.
func (a *Answer) Close() {
	if a.large != nil {
		a.large.Free()
	}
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
			work.Sleep(waiting, awaitNamesake)
		} else if version, err = callAwait.Call(waiting, f.Peers, a.leader, awaited{a.group, version}); err != nil {
			work.Sleep(waiting, pollPause)
		}
		if waiting.Err() != nil {
			return a, nil
		}
		a.Close()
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
		return Answer{Page: feed.OfDeleted(q.After, f.Wall())}, nil
	case errors.Is(err, outcome.ErrUnknown):
		return a, systemsql.Harmless(err)
	}
	return a, err
}

func (f *Feeds) readGroup(ctx context.Context, r route.Route, q Query) (a Answer, err error) {
	s := feed.Source{Group: r.Group, Fleet: f.All(), Now: f.Wall()}
	s.Query = func(stmts ...hrana.Statement) ([]hrana.Result, error) {
		if err := f.reads.Take(ctx); err != nil {
			return nil, err
		}
		defer f.reads.Free()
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
		switch a.Page, err = readSource(s, q); {
		case err == nil:
			return a, nil
		case err == feed.ErrLarge && !s.Large:
			if err = f.largeReads.Take(ctx); err == nil {
				s.Large, a.large = true, f.largeReads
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

// awaitHere returns the version of a group that this node leads, once that is another or the node leads no more.
func (f *Feeds) awaitHere(ctx context.Context, q awaited) (string, error) {
	for {
		row, leads := f.ledger.find(q.Group)
		version := row.versionText(f.All().Edition)
		if leads && version != q.Version {
			return version, nil
		} else if !work.Sleep(ctx, pollPause) || !leads {
			return "", nil
		}
	}
}
