package independent

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// TestEchoes sends texts of every size to several databases at once, by every way in, while clients
// hang up and a node is paused. No byte of one call may turn up in another's answer or row.
func TestEchoes(t *testing.T) {
	cl := quietCluster(t, "acme")
	var done atomic.Bool
	var all sync.WaitGroup
	stop := func() { done.Store(true); all.Wait() }
	defer stop()
	for i := range 3 {
		db := cl.newEchoes(fmt.Sprint("echoes-", i))
		for range 3 {
			all.Go(func() {
				for !done.Load() {
					cl.echo(db)
				}
			})
		}
	}
	s := &storm{cluster: cl.cluster, rand: rand.New(rand.NewPCG(*seed, 0))}
	for range max(1, *twinScripts/300) {
		time.Sleep(500 * time.Millisecond)
		s.pause(s.shuffled()[:1])
		s.settle()
	}
	for i := range 3 {
		s.await("an echo", func() bool { return cl.echo(fmt.Sprint("echoes-", i)) })
	}
	stop()
	report(t, cl.rec.calls, 0, check(cl.rec.calls, nil))
}

func (cl *client) newEchoes(db string) string {
	cl.create(db)
	cl.persist(db, "table", "CREATE TABLE echoes (slot INTEGER PRIMARY KEY, tag, times, body)")
	return db
}

// echo stores a text, and gets it back with a count of the rows that are not what their tags say.
func (cl *client) echo(db string) (answered bool) {
	tag, times := fmt.Sprintf("%s-%x ", db, rand.Uint64()), 1+rand.IntN(1<<rand.IntN(15))
	text, token := strings.Repeat(tag, times), cl.cluster.admin
	const garbled = `(SELECT count(*) FROM echoes
		WHERE body <> replace(printf('%.*c', times, 'x'), 'x', tag))`
	sql := fmt.Sprintf("REPLACE INTO echoes VALUES (%d, '%s', %d, '%s') RETURNING body, 0",
		rand.IntN(4), tag, times, text)
	if rand.IntN(3) == 0 {
		sql = fmt.Sprintf("SELECT '%s' AS body, %s AS garbled", text, garbled)
	}
	key := ""
	for range 1 + rand.IntN(2) {
		c := &call{DB: db, Kind: "echo", Put: tag} // so that some hang up
		var a answer
		switch way := rand.IntN(4); {
		case way == 0:
			a = cl.cursor(c, token, sql)
		case way == 1 && len(text) < 30_000: // which is what converse can read
			a = cl.socket(c, token, sql)
		default:
			if len(text) < 30_000 && rand.IntN(2) == 0 {
				key = strings.TrimSpace(tag)
			}
			a = cl.pipeline(c, token, key, "", execute(sql), closeStream)
		}
		answered = c.Outcome == ok
		if answered && fmt.Sprint(a.rows) != "[[{"+text+"} {0}]]" {
			c.Flaw = fmt.Sprintf("%d times %q come back otherwise", times, tag)
		} else if c.Flaw == "" {
			c.Sent, c.Received = "", ""
		}
		cl.rec.add(c)
	}
	return answered
}
