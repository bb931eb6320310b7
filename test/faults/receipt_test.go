package faults

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// Eight clients always have a write in flight, without a key, when its leader is killed. A slow election may
// leave them unknown, so that is tried until it once does not. No try may give a wrong answer.
func TestWritesInFlightOutliveTheirLeader(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	createWithTable(c, "books")
	var last atomic.Int64
	var outcomes sync.Map // the rowid of each write that succeeded, and nil for each that was refused
	c.Eventually("a leader dies and leaves no write unknown", func() error {
		d, err := c.Nodes[0].Describe("books")
		if err != nil || d.Leader == "" {
			return fmt.Errorf("no leader is known: %v", err)
		}
		leader := c.Node(d.Leader)
		var acknowledged, unknown atomic.Int64
		var killed atomic.Bool
		var clients sync.WaitGroup
		for i := range 8 {
			clients.Go(func() {
				for node := c.Others(leader)[i%2]; !killed.Load() && t.Context().Err() == nil; {
					n := last.Add(1)
					switch rows, err := node.Exec("books", fmt.Sprintf("INSERT INTO t (b) VALUES (%d) RETURNING rowid", n)); {
					case err == nil:
						acknowledged.Add(1)
						outcomes.Store(n, rows[0][0][0])
					case harness.Refused(err):
						outcomes.Store(n, nil)
					default:
						unknown.Add(1)
					}
				}
			})
		}
		c.Eventually("the clients are under way", func() error {
			if n := acknowledged.Load(); n < 100 {
				return fmt.Errorf("%d writes so far", n)
			}
			return nil
		})
		leader.Kill()
		killed.Store(true)
		clients.Wait()
		leader.Start()
		leader.WaitReady()
		if n := unknown.Load(); n > 0 {
			return fmt.Errorf("%d are unknown", n)
		}
		return nil
	})

	var rows []harness.Rows
	c.Eventually("the table is read", func() (err error) {
		rows, err = c.Nodes[0].Exec("books", "SELECT b, rowid FROM t")
		return err
	})
	stored := map[any]any{}
	for _, row := range rows[0] {
		if stored[row[0]] != nil {
			t.Errorf("write %v was applied twice", row[0])
		}
		stored[row[0]] = row[1]
	}
	for n, rowid := range outcomes.Range {
		if stored[n] != rowid {
			t.Errorf("write %v was told of row %v, and has row %v", n, rowid, stored[n])
		}
	}
}
