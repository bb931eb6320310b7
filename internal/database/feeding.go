package database

import (
	"cmp"

	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// feeding is a tenant's part in the change feed, which package feed owns. It comes and goes with the connection.
type feeding struct {
	// recorder is nil while the feed is off. That is known if opened, as of an edition of the setting for all databases.
	recorder *feed.Recorder
	opened   bool
	edition  int64
}

// prepare comes before each call that is in no transaction. It returns the connection's size limit, given the tenant's.
func (f *feeding) prepare(t *tenant, sizeLimit int64) (_ int64, err error) {
	upgraded := f.recorder != nil && !f.recorder.Fifth && t.m.options.Allows(format.Fifth)
	if fleet := t.m.options.FleetFeed(); !f.opened || fleet.Edition != f.edition || upgraded && !t.sharing.isOpen() {
		f.close()
		if !t.leadership.System() {
			f.recorder, err = feed.Open(t.conn, feedDatabase(t), *fleet)
		}
		if err != nil {
			return 0, err
		}
		f.opened, f.edition = true, fleet.Edition
	}
	if f.recorder == nil {
		return sizeLimit, nil
	}
	return f.recorder.Begin(sizeLimit), nil
}

// onlyChangesRows reports whether a plain write will have the feed do no more than that, unless the setting is changing just now.
func (f *feeding) onlyChangesRows(t *tenant) bool {
	current := f.opened && f.edition == t.m.options.FleetFeed().Edition
	return current && (f.recorder == nil || f.recorder.OnlyChangesRows())
}

func (f *feeding) close() {
	if f.recorder != nil {
		f.recorder.Close()
	}
	*f = feeding{}
}

// finish comes after a call's last statement, and carries out its order if it has one.
func (f *feeding) finish(t *tenant, r *run) error {
	if f.recorder != nil {
		if err := f.recorder.Settle(r.j.actor()); err != nil {
			return err
		}
	}
	if tookLock := t.conn.Commits() != r.x.commits; !r.j.ordersFeed() || !tookLock || r.txn != nil {
		return nil
	}
	f.close()
	err := feed.Obey(t.conn, feedDatabase(t), *t.m.options.FleetFeed(), t.sizeLimit(), r.j.FeedOrder, r.j.actor())
	return cmp.Or(t.judge(r.j), err) // since an order can take long
}

func (c *Call) readsFeed() bool  { return c.System && c.FeedOrder == feed.Reading }
func (c *Call) ordersFeed() bool { return c.System && c.FeedOrder != "" && c.FeedOrder != feed.Reading }

// ownActor stands for Flotilla in the feed.
const ownActor = "flotilla"

func (c *Call) actor() string {
	if c.System {
		return cmp.Or(c.Actor, ownActor)
	}
	return c.Actor
}

func feedDatabase(t *tenant) feed.Database {
	return feed.Database{
		Group: t.group, Rescued: t.settings.Origin.Group != 0, Fifth: t.m.options.Allows(format.Fifth),
		Disk: feedDisk{t}, Memory: t.m.options.pool.Node, Now: t.m.options.FeedClock,
	}
}

// feedDisk implements [feed.Disk].
type feedDisk struct{ t *tenant }

func (d feedDisk) LimitSize(bytes int64) error { return d.t.keys.LimitSize(bytes) }
func (d feedDisk) Size() int64                 { return d.t.head.Size() }
func (d feedDisk) Full() bool                  { return d.t.leadership.Admit(true) == multiraft.ErrDiskFull }
