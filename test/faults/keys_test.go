package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A keyedClient sends each attempt to any node.
type keyedClient struct {
	ctx     context.Context
	cluster *harness.Cluster
}

// attempt leaves the stream as it was unless the call succeeds.
func (k keyedClient) attempt(s *harness.Stream, key string, statements ...string) ([]harness.Rows, error) {
	node, next := k.cluster.Nodes[rand.IntN(len(k.cluster.Nodes))].Client, *s
	node.Key = key
	rows, err := next.Run(node, statements...)
	if err == nil {
		*s = next
	}
	return rows, err
}

func mayRetry(err error) bool { return harness.Refused(err) || harness.Unknown(err) }

// insist sends the same bytes until the answer is definite, and throws one such answer in four away.
func (k keyedClient) insist(s *harness.Stream, key string, statements ...string) ([]harness.Rows, error) {
	for k.ctx.Err() == nil {
		next := *s
		if rows, err := k.attempt(&next, key, statements...); mayRetry(err) {
			time.Sleep(10 * time.Millisecond)
		} else if rand.IntN(4) > 0 {
			*s = next
			return rows, err
		}
	}
	return nil, k.ctx.Err()
}

// transact starts over after any failure, and never asks about a COMMIT: only the key keeps it from committing twice.
func (k keyedClient) transact(key, sql string) error {
	for k.ctx.Err() == nil {
		s := harness.Stream{Database: "books"}
		_, err := k.attempt(&s, key, "BEGIN IMMEDIATE")
		if harness.Code(err) == "KEY_COMMITTED" {
			return nil
		}
		if err == nil {
			if _, err = k.attempt(&s, "", sql); err == nil {
				_, err = k.attempt(&s, "", "COMMIT")
			}
			_, _ = k.attempt(&s, "", "ROLLBACK") // so that nobody waits for the lock
		}
		if err != nil && !mayRetry(err) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return k.ctx.Err()
}

func TestKeysOnStreamsAndTransactionsOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	createWithTable(c, "books")
	ctx, cancel := context.WithCancel(t.Context())
	k := keyedClient{ctx, c}
	var serial, onStreams, inTransactions atomic.Int64
	var done atomic.Bool
	var clients sync.WaitGroup
	insert := func(n int64) string { return fmt.Sprintf("INSERT INTO t (b) VALUES (%d)", n) }
	for range 2 {
		clients.Go(func() {
			s := harness.Stream{Database: "books"}
			_, err := k.insist(&s, "pragma", "PRAGMA recursive_triggers = ON")
			for err == nil && !done.Load() {
				n := serial.Add(1)
				var rows []harness.Rows
				if _, err = k.insist(&s, fmt.Sprint(n), insert(n)); err == nil {
					rows, err = k.insist(&s, "", "SELECT b FROM t WHERE rowid = last_insert_rowid()", "PRAGMA recursive_triggers")
				}
				if onStreams.Add(1); err == nil && fmt.Sprint(rows) != fmt.Sprintf("[[[%d]] [[1]]]", n) {
					err = fmt.Errorf("after write %d the stream has %v", n, rows)
				}
			}
			if err != nil {
				t.Error(err)
			}
		})
		clients.Go(func() {
			for !done.Load() && !t.Failed() {
				n := serial.Add(1)
				var rivals sync.WaitGroup
				for range 2 {
					rivals.Go(func() {
						if err := k.transact(fmt.Sprint(n), insert(n)); err != nil {
							t.Error(err)
						}
					})
				}
				rivals.Wait()
				inTransactions.Add(1)
			}
		})
	}
	defer clients.Wait()
	defer cancel()
	for kills := 0; ; kills++ {
		streams, transactions := onStreams.Load(), inTransactions.Load()
		var leader string
		c.Eventually("both kinds of client make progress", func() error {
			d, err := c.Nodes[0].Describe("books")
			if leader = d.Leader; leader == "" || onStreams.Load() < streams+10 || inTransactions.Load() < transactions+10 {
				return fmt.Errorf("not yet: %v", err)
			}
			return nil
		})
		if kills == 2 {
			break
		}
		c.Node(leader).Kill()
		c.Node(leader).Start()
		c.Node(leader).WaitReady()
	}
	done.Store(true)
	clients.Wait()

	rows, err := k.insist(&harness.Stream{Database: "books"}, "", "SELECT count(b), count(DISTINCT b) FROM t")
	if n := serial.Load(); err != nil || fmt.Sprint(rows) != fmt.Sprintf("[[[%d %d]]]", n, n) {
		t.Errorf("%d writes have left %v rows and distinct ones: %v", n, rows, err)
	}
}
