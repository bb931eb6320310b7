package feed

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestOffForAllDeletesEveryFeed(t *testing.T) {
	f := start(t)
	f.insist("", "feed", "on", "--all")
	f.create("acme", table, "INSERT INTO t VALUES (1, 'secret')", "DELETE FROM t")
	f.exec("acme", "CREATE VIRTUAL TABLE words USING fts4(a)")
	if _, err := f.try(f.Token, "feed", "on", "acme", "--tables", "words_content"); err == nil || !strings.Contains(err.Error(), "not an ordinary table") {
		t.Errorf("a table that is never recorded: %v", err)
	}
	f.Nodes[2].Kill()
	f.insist("", "feed", "off", "--all") // since one node that nobody hears leads nothing
	if entries := f.exec("acme", "SELECT count(*) FROM "+feed.TableName+" WHERE id > 0")[0][0][0]; entries != int64(1) {
		t.Errorf("the database still has %v entries", entries)
	}
	f.insist("", "feed", "on", "--all")
	f.expect("acme", "", "trimmed off on")
	f.Nodes[2].Start()
	f.WaitReady()
}

func TestACutLinkHidesNeitherASettingNorAChange(t *testing.T) {
	f := startWith(t, harness.Options{Nodes: 3, Secure: true, Proxy: true})
	near, far := f.Nodes[0], f.Nodes[2]
	f.Cut(near, far)
	f.Cut(far, near)
	defer f.Heal()
	for keep := range 3 {
		wish := feeds.Wish{Keep: (time.Duration(1+keep) * time.Hour).String()}
		f.Eventually("the feed is turned on", func() error { return near.Admin(http.MethodPut, "/v1/feed", wish, nil) })
		var shown feeds.Shown
		if err := far.Admin(http.MethodGet, "/v1/feed", nil, &shown); err == nil && shown.Keep != wish.Keep {
			t.Errorf("a node still goes by %+v", shown)
		}
	}
	f.Eventually("the list has all nodes", func() error {
		var c feeds.Changes
		if err := f.get("/v1/feed/changed", &c); err != nil || len(c.SilentNodes) > 0 {
			return fmt.Errorf("%v are silent: %v", c.SilentNodes, err)
		}
		return nil
	})
}

// holdLock opens a transaction, and starts some other work. It reports whether that has ended within two seconds.
func (f *fixture) holdLock(s *harness.Stream, work func()) (ended chan struct{}, early bool) {
	f.Eventually("a transaction", func() error {
		*s = harness.Stream{Database: "acme"}
		_, err := s.Run(f.Nodes[0].Client, "BEGIN IMMEDIATE")
		return err
	})
	ended = make(chan struct{})
	go func() {
		defer close(ended)
		work()
	}()
	select {
	case <-ended:
		return ended, true
	case <-time.After(2 * time.Second):
		return ended, false
	}
}

func TestOnForAllWaitsForOpenTransactions(t *testing.T) {
	f := start(t)
	f.create("acme", table)
	var s harness.Stream
	var failed error
	ended, early := f.holdLock(&s, func() { _, failed = f.try(f.Token, "feed", "on", "--all") })
	if _, err := s.Finish(f.Nodes[0].Client, "INSERT INTO t VALUES (1, 1)", "COMMIT"); early && failed == nil && err == nil {
		f.expect("acme", "", "on insert")
	}
	<-ended
	f.insist("", "feed", "on", "--all")
}

func TestARevertThatWaitsIsJudgedByItsTokenWhenItActs(t *testing.T) {
	f := start(t)
	f.insist("", "feed", "on", "--all")
	f.create("acme", table)
	var refusal error
	f.Eventually("a transaction holds a revert up until its token is revoked", func() error {
		f.exec("acme", "DELETE FROM t", "INSERT INTO t VALUES (1, random())")
		var last page
		if err := f.get("/db/acme/changes?last=0", &last); err != nil {
			return err
		}
		var s harness.Stream
		token := f.NewToken("--admin")
		ended, early := f.holdLock(&s, func() { _, refusal = f.try(token, "db", "revert", "acme", last.Next) })
		f.insist("", "token", "revoke", token)
		_, lost := s.Finish(f.Nodes[0].Client, "COMMIT")
		if <-ended; early || lost != nil {
			return fmt.Errorf("the revert has ended with %v, and the transaction with %v", refusal, lost)
		}
		return nil
	})
	if rows := f.exec("acme", "SELECT count(*) FROM t")[0][0][0]; rows != int64(1) || refusal == nil || !strings.Contains(refusal.Error(), "revoked") {
		t.Errorf("the revert gives %v, and leaves %v rows", refusal, rows)
	}
}
