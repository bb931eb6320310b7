package database

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

// Jobs are used again all the while, beside calls that are listed, overtake, move to a reader, or run a second time.
func TestEachCallGetsItsOwnAnswerOnce(t *testing.T) {
	const clients, rounds = 8, 100
	h := newFake(t, overtaking)
	h.expect("ok", "CREATE TABLE t(a UNIQUE)")
	var unanswered counter
	send := func(c Call) Reply {
		reply := make(chan Reply, 1)
		c.Group, c.Stage = 1, Last
		unanswered.Add(1)
		h.m.Submit(c, func(r Reply) {
			unanswered.Add(-1)
			reply <- r
		})
		h.m.Activities(0)
		return <-reply
	}
	var all sync.WaitGroup
	for client := range clients {
		all.Go(func() {
			for round := range rounds {
				n := 1000*client + round
				sql := []string{
					"INSERT INTO t VALUES (?) RETURNING a", "SELECT ?", "INSERT INTO t VALUES (?) RETURNING a",
					counted + "SELECT max(?, min(i, 0)) FROM n LIMIT 1 OFFSET 5000",
				}[(client+round)%4]
				r := send(statementOf("", n, sql))
				for r.Status == NotApplied { // for want of a reader
					r = send(statementOf("", n, sql))
				}
				if !strings.Contains(string(r.Body), fmt.Sprintf(`[[{"type":"integer","value":"%d"}]]`, n)) {
					t.Errorf("%s with %d: %v %s %s", sql, n, r.Status, r.Message, r.Body)
					return
				}
			}
		})
	}
	all.Wait()
	if h.expect(fmt.Sprint(clients*rounds/2), count); unanswered.Load() != 0 {
		t.Errorf("%d answers too many", -unanswered.Load())
	}
}
