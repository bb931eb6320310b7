package upgrade

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A load is clients that know every node. Each counts in a table, with keyed calls, and turns to the next
// node when one is refused or in doubt. So each answer shows that no earlier write was lost or doubled.
type load struct {
	t       *testing.T
	c       *harness.Cluster
	ctx     context.Context
	stop    func()
	running sync.WaitGroup
	writers []*writer
}

type writer struct {
	database     string
	id           int
	acknowledged atomic.Int64
}

func startLoad(t *testing.T, c *harness.Cluster) *load {
	ctx, cancel := context.WithCancel(t.Context())
	l := &load{t: t, c: c, ctx: ctx}
	l.stop = func() { cancel(); l.running.Wait() }
	t.Cleanup(l.stop)
	for _, n := range c.Nodes {
		l.add(n, "made-at-"+n.Name)
	}
	return l
}

// add creates a database, and gives it a writer that prefers each node.
func (l *load) add(at *harness.Node, name string) {
	l.c.Eventually(name+" exists", func() error {
		_ = at.Create(name, nil) // the statement shows whether this or an earlier one worked
		_, err := at.Exec(name, "CREATE TABLE IF NOT EXISTS t (writer, n, PRIMARY KEY (writer, n))")
		return err
	})
	for id := range l.c.Nodes {
		w := &writer{database: name, id: id}
		l.writers = append(l.writers, w)
		l.running.Go(func() {
			for failures := 0; l.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				err := w.write(l.t, l.c.Nodes[(id+failures)%len(l.c.Nodes)])
				if failures++; err == nil {
					failures = 0
				} else if !harness.Refused(err) && !harness.Unknown(err) {
					l.t.Errorf("a write to %s: %v", name, err)
					return
				}
			}
		})
	}
}

func (w *writer) write(t *testing.T, at *harness.Node) error {
	client, want := at.Client, w.acknowledged.Load()+1
	client.Key = fmt.Sprint(w.id, "-", want)
	rows, err := client.Exec(w.database, fmt.Sprintf(
		"INSERT INTO t SELECT %d, coalesce(max(n), 0) + 1 FROM t WHERE writer = %[1]d RETURNING n", w.id))
	if err != nil {
		return err
	}
	got := rows[0][0][0].(int64)
	same(t, "the count of a writer in "+w.database, got, want)
	w.acknowledged.Store(got)
	return nil
}

// awaitProgress waits until every writer has begun and finished a write.
func (l *load) awaitProgress() {
	l.t.Helper()
	targets := make([]int64, len(l.writers))
	for i, w := range l.writers {
		targets[i] = w.acknowledged.Load() + 2
	}
	l.c.Eventually("every database takes writes", func() error {
		for i, w := range l.writers {
			if w.acknowledged.Load() < targets[i] {
				return fmt.Errorf("writer %d of %s stands still", w.id, w.database)
			}
		}
		return nil
	})
}

// audit ends the load, and checks every replica and the backup.
func (l *load) audit() {
	l.stop()
	n := l.c.Nodes[0]
	for _, w := range l.writers {
		l.c.Eventually("the last call has an outcome", func() error { return w.write(l.t, n) })
		var rows []harness.Rows
		l.c.Eventually("the rows are counted", func() (err error) {
			rows, err = n.Exec(w.database, fmt.Sprint("SELECT count(*) FROM t WHERE writer = ", w.id))
			return err
		})
		same(l.t, "the rows of a writer in "+w.database, rows[0][0][0].(int64), w.acknowledged.Load())
		l.c.Eventually(w.database+" has three identical replicas", func() error { return n.Healthy(w.database) })
	}
	awaitSaved(l.t, l.c)
	awaitSuccess(l.t, l.c, "backup", "verify")
}
