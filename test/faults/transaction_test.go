package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// The leader is frozen while the others replace it, and wakes cut off, so it has no way to know.
func TestATransactionOnADeposedLeader(t *testing.T) {
	c := harness.Start(t, harness.Options{Proxy: true})
	const count = "SELECT count(*) FROM t"
	for i, opening := range [][]string{{"BEGIN IMMEDIATE"}, {"BEGIN IMMEDIATE", count}} {
		name := fmt.Sprint("books-", i)
		_, old := createWithTable(c, name)
		var s harness.Stream
		c.Eventually("a transaction is open at the leader", func() error {
			d, err := old.Describe(name)
			if err != nil || d.Leader == "" {
				return fmt.Errorf("no leader is known: %v", err)
			}
			old, s = c.Node(d.Leader), harness.Stream{Database: name}
			_, err = s.Run(old.Client, opening...)
			return err
		})
		old.Pause()
		c.Isolate(old)
		other := c.Others(old)[0]
		c.Eventually("its successor takes a write", func() error {
			_, err := other.Exec(name, "REPLACE INTO t (rowid, b) VALUES (1, 1), (2, 2), (3, 3)")
			return err
		})
		old.Resume()

		rows, err := s.Run(old.Client, "INSERT INTO t (rowid, b) VALUES (9, 9)", count)
		t.Logf("after %q the deposed leader answered %v, %v", opening, rows, err)
		if err == nil {
			t.Errorf("a statement was answered without a majority: %v", rows)
		}
		if _, err := s.Finish(old.Client, "COMMIT"); err == nil {
			t.Error("the deposed leader committed")
		}

		c.Heal()
		c.Eventually("the old leader reads again", func() error {
			rows, err := old.Exec(name, "SELECT rowid FROM t")
			if err == nil && fmt.Sprint(rows[0]) != "[[1] [2] [3]]" {
				t.Fatalf("the table has %v", rows[0])
			}
			return err
		})
		c.Eventually("the replicas agree", func() error { return other.Verify(name) })
	}
}

// The leader wakes cut off, and the first thing that it sees is a call in an open transaction.
func TestARevokedTokenReadsNothingAtADeposedLeader(t *testing.T) {
	c := harness.Start(t, harness.Options{Proxy: true, Secure: true})
	const count = "SELECT count(*) FROM t"
	for i, flags := range [][]string{nil, {"--read-only"}} {
		name := fmt.Sprint("books-", i)
		_, old := createWithTable(c, name)
		token := c.IssueToken(name, flags...)
		var s harness.Stream
		var reader harness.Client
		c.Eventually("a transaction is open at the leader", func() error {
			d, err := old.Describe(name)
			if err != nil || d.Leader == "" {
				return fmt.Errorf("no leader is known: %v", err)
			}
			old, s = c.Node(d.Leader), harness.Stream{Database: name}
			reader = harness.Client{URL: old.URL, Token: token}
			_, err = s.Run(reader, "BEGIN", count)
			return err
		})
		old.Pause()
		c.Isolate(old)
		c.Eventually("the others revoke its token", func() error {
			return c.Others(old)[0].Admin("POST", "/v1/databases/"+name+"/revoke", nil, nil)
		})
		defer time.AfterFunc(100*time.Millisecond, old.Resume).Stop()
		if rows, err := s.Run(reader, count); err == nil {
			t.Errorf("%v: it read %v", flags, rows)
		}
		c.Heal()
	}
}

func TestARevokedTokenStopsReadingAtALeaderThatIsCutOff(t *testing.T) {
	c := harness.Start(t, harness.Options{Proxy: true, Secure: true})
	const name, count = "books", "SELECT count(*) FROM t"
	_, old := createWithTable(c, name)
	token := c.IssueToken(name, "--read-only")
	var s harness.Stream
	var reader harness.Client
	c.Eventually("a transaction is open at the leader", func() error {
		d, err := old.Describe(name)
		if err != nil || d.Leader == "" {
			return fmt.Errorf("no leader is known: %v", err)
		}
		old, s = c.Node(d.Leader), harness.Stream{Database: name}
		reader = harness.Client{URL: old.URL, Token: token}
		_, err = s.Run(reader, "BEGIN", count)
		return err
	})
	c.Isolate(old)
	c.Eventually("the others revoke its token", func() error {
		_, _ = s.Run(reader, count) // or it would end by sitting idle
		return c.Others(old)[0].Admin("POST", "/v1/databases/"+name+"/revoke", nil, nil)
	})
	c.Eventually("the old leader stops answering it", func() error {
		if rows, err := s.Run(reader, count); err == nil {
			return fmt.Errorf("it read %v", rows)
		}
		return nil
	})
}
