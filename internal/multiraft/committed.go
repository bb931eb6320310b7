package multiraft

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// The calls here are for the consumers of committed changes. None wakes a group.

// Committed is what a replica has of its group's history.
type Committed struct {
	Group  uint64
	Config Config
	// Founded has the group's first File, and a Time before which nobody could use it. It is nil unless this
	// process has founded the replica.
	Founded *commit.Position
	// Current says that it leads a published group, reaches a majority, and has in its file all that
	// earlier leaders acknowledged, as far as it can tell without asking. Otherwise its Position is zero.
	Current bool
	commit.Position
	// Applied is the last entry that it knows to be committed and has on its disk, whether or not it leads.
	Applied uint64
	// Overtaken is zero unless followers have committed entries that the leader's own disk, and so its file,
	// still lacks. None of those was acknowledged before that time, which is by the clock of the tap.
	Overtaken int64
	// Retains says that its log keeps entries which only a consumer may need. See [Retainer].
	Retains bool
}

func (g *group) committed() Committed {
	c := Committed{Group: g.id, Config: g.config, Founded: g.founded, Applied: g.log.Applied()}
	if g.lead == nil || g.state != running || !g.n.serving() || g.config.Deleted {
		return c
	}
	if c.Current = g.lead.established() && g.members.quorum((*member).reachable) &&
		g.file.Readable(g.log.Applied()) && !g.file.Unpublished(); c.Current {
		c.Position = g.file.Position()
		c.Term, c.Time = g.lead.term, g.n.loop.Wall().UnixMicro()
		if g.log.Commit() > g.log.Applied() {
			g.file.NoteCommitted(g.log.Commit()) // an acknowledgement may have come since the last round
			c.Overtaken = g.file.Overtaken()
		}
	}
	return c
}

// Committed describes a group's replica, if the node has one.
func (e *Engine) Committed(id uint64) (c Committed, ok bool) {
	if g := e.groups[id]; g != nil {
		c, ok = g.committed(), true
	} else if d := e.dormancy.byGroup[id]; d != nil {
		c, ok = d.committed(e.node), true
	}
	c.Retains = e.wal.Retains(id)
	return c, ok
}

// A Retainer is the node's log, as far as it keeps changes for their consumer.
type Retainer interface {
	Retain(commit.Retention)
	// Release says that the consumer needs no change of a group up to an index.
	Release(group, index uint64)
}

// Retainer returns it.
func (e *Engine) Retainer() Retainer { return e.wal }

// Tap is [files.Scheduler.Tap]. The buffer also hears when the log needs its room.
func (e *Engine) Tap(buffer *commit.Buffer) {
	e.tap.Store(buffer)
	e.files.Tap(buffer)
	e.wal.OnPress(func() {
		if buffer != nil && e.serving() { // or else no change could be read
			buffer.Press()
		}
	})
}

// departurePatience is how long a removed replica stays for a consumer that does not answer.
const departurePatience = 5 * time.Second

// departure is the wait of a replica that its group has removed.
type departure struct {
	*commit.Departure
	since time.Duration
}

// staysForConsumer reports whether a removed replica must wait, since its successor's log lacks the earlier changes.
// Its leader repeats the news until it has gone.
func (g *group) staysForConsumer() bool {
	tap := g.n.tap.Load()
	readable := g.state == running && g.n.serving() && !g.file.Unusable()
	if tap == nil || !readable || g.config.System() || g.n.leaving {
		return false
	}
	if g.departure == nil {
		g.departure = &departure{tap.Depart(g.id), g.now()}
	}
	return !g.departure.Allowed() && g.now()-g.departure.since < departurePatience
}

// current returns a replica that is [Committed.Current].
func (e *Engine) current(id uint64) (*group, commit.Position, error) {
	g, err := e.find(id)
	if err != nil {
		return nil, commit.Position{}, err
	}
	c := g.committed()
	if !c.Current {
		return nil, c.Position, &NotLeaderError{}
	}
	return g, c.Position, nil
}

// Pinned is a file for copying, and where it stands. It must be closed.
type Pinned struct {
	*pages.Snapshot
	At commit.Position
}

// PinCommitted pins the file of a current replica.
func (e *Engine) PinCommitted(id uint64) (Pinned, error) {
	g, at, err := e.current(id)
	if err != nil {
		return Pinned{}, err
	}
	snapshot, _ := g.file.Pin()
	return Pinned{snapshot, at}, nil
}

// ReadChanges reads from any replica's log the applied changes that follow an entry, as far as most bytes of
// entries complete them. If those entries are gone, it starts at the first checkpoint since that still has
// its own. The run may be empty. Its From has the file's version at a checkpoint or after a change of one piece,
// and otherwise none. It has a Term if the log still has that entry.
func (e *Engine) ReadChanges(id, after uint64, most int, done func(*commit.Run, error)) {
	g, err := e.find(id)
	if err == nil && (g.state != running || !e.serving() || g.file.Unusable()) {
		err = ErrDamaged
	}
	if err != nil {
		done(nil, err)
		return
	}
	end := g.log.Applied() + 1
	from, base := commit.Position{Index: after}, g.log.Base()
	read := g.log.Read(after, end, most)
	if read == nil && base != after {
		read = g.log.Read(after+1, end, most)
	}
	if read == nil && base >= after {
		from = checkpointSince(g.log.Stored(), after)
		read = g.log.Read(from.Index+1, end, most)
	}
	run := commit.NewRun(id, g.config.Name, from)
	if read == nil {
		done(run, nil)
		return
	}
	e.loop.Go(func() error {
		stored, err := read.Run()
		return errors.Join(err, entries.AddTo(run, entries.FromLog(stored)))
	}, func(err error) { done(run, err) })
}

// checkpointSince returns the first of a stream's bases that is not before an entry, or else the zero position.
func checkpointSince(log *raftlog.Stream, index uint64) commit.Position {
	for _, b := range log.Bases() {
		if record, err := datadir.DecodeBase(b.Data); b.Index >= index && err == nil && !record.Damaged {
			return commit.Position{Index: b.Index, File: record.Version, Changed: record.Changed}
		}
	}
	return commit.Position{}
}
