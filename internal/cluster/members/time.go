package members

import (
	"context"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/record"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// A running node records its time every keepEvery. One that crashes is taken to have run for up to
// unrecorded after that, which allows for a slow write.
const keepEvery, unrecorded = 5 * time.Second, 10 * time.Second

// KeepTime writes the node's latest time to its record: regularly, when it serves a token that is newer
// than all before, and as ctx ends. A revocation then reaches the tokens that were made while it ran,
// even if it starts again with a clock that is behind.
func (m *Members) KeepTime(ctx context.Context) {
	var failing bool
	save := func(running bool) {
		err := m.saveTime(running)
		if err != nil && !failing {
			m.Log.Warn("could not record the time", "error", err)
		}
		failing = err != nil
	}
	for ctx.Err() == nil {
		save(true)
		work.Sleep(ctx, time.Second)
		select {
		case <-m.Clock.Rose():
		case <-time.After(keepEvery - time.Second):
		case <-ctx.Done():
		}
	}
	save(false)
}

// RestoreTime takes the time that the record has. It must precede Run.
func (m *Members) RestoreTime(t record.Time) {
	m.time = t
	if t.Running && m.Clock.Wall() < t.Latest {
		// A clock that is right has passed the crash by itself, and this would put cut-offs ahead of it.
		t.Latest += unrecorded.Microseconds()
	}
	m.Clock.Restore(t.Latest, t.Served)
}

func (m *Members) saveTime(running bool) error {
	t := record.Time{Latest: m.Clock.Latest(), Served: m.Clock.Served()}
	// A time that is well ahead of the clock stands still, and must not grow with each crash.
	t.Running = running && t.Latest < m.Clock.Now()+unrecorded.Microseconds()
	return m.save(&t)
}
