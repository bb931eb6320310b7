package database

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestDatabasesWhoseCallsAreUnansweredStayWithinTheirMemory(t *testing.T) {
	const databases, limit = 60, 4 << 20
	var schema strings.Builder
	for i := range 40 {
		fmt.Fprintf(&schema, "CREATE VIEW v%d AS SELECT 1%s;", i, strings.Repeat(", 1 + 2", 40))
	}
	h := newFake(t, Options{IdleTimeout: time.Hour, OpenMemory: limit})
	clients := make([]*client, databases)
	for i := range clients {
		clients[i] = &client{h: h, call: Call{Group: uint64(i + 1)}}
		clients[i].expect("ok", sequence("BEGIN; CREATE TABLE t(a);"+schema.String()+"COMMIT"))
	}
	h.set(func() { h.paused = true })
	var replies []<-chan Reply
	for _, c := range clients {
		replies = append(replies, c.send("INSERT INTO t VALUES (1)"))
	}
	h.awaitCommits(databases)
	var used int64
	h.await("their turns have ended", func() bool {
		used = h.m.residence.used
		return h.m.scheduler.Stats().Active+h.m.scheduler.Stats().Detached == 0
	})
	if used > limit*9/4 {
		t.Errorf("they keep %d KiB, and their limit is %d", used>>10, limit>>10)
	}
	h.set(func() { h.paused = false })
	h.Kick()
	for i, c := range clients {
		c.check(replies[i], "ok")
		c.expect("1", all)
	}
}
