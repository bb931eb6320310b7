package database

import (
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestALostTransactionNamesItsOneCause(t *testing.T) {
	t.Parallel()
	for want, c := range map[cause]struct {
		options Options
		lose    func(*client)
	}{
		heldUpWriters: {Options{TransactionTimeout: time.Second}, func(c *client) { <-c.h.client().send(insertTwo) }},
		lastedTooLong: {Options{TransactionTimeout: time.Minute, MaxTransactionTime: time.Nanosecond}, func(*client) {}},
		callFailed:    {lose: func(c *client) { c.baton = string(stream.MarkGap([]byte(c.baton))) }},
		batonReused:   {lose: func(c *client) { <-c.send(all) }},
		leaderChanged: {lose: func(c *client) { c.h.depose(multiraft.ErrNotApplied, false) }},
	} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			lost := withTable(t, c.options).client()
			lost.expect("ok ok", "BEGIN", "DELETE FROM t")
			c.lose(lost)
			if got := string((<-lost.send("COMMIT")).Body); !strings.Contains(got, "start over. The cause: "+string(want)+`"`) {
				t.Errorf("got %s", got)
			}
		})
	}
}
