package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A writer adds numbered rows to one database, one at a time, and records when.
type writer struct {
	name        string
	sent, acked []time.Time
}

func (w *writer) run(ctx context.Context, nodes []*harness.Node) {
	for n := 1; ctx.Err() == nil; n++ {
		w.sent = append(w.sent, time.Now())
		for {
			client := nodes[rand.IntN(len(nodes))].Client
			client.Timeout = 2 * time.Second
			if _, err := client.Exec(w.name, fmt.Sprintf("INSERT OR IGNORE INTO t VALUES (%d, randomblob(300))", n)); err == nil {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		w.acked = append(w.acked, time.Now())
		time.Sleep(10 * time.Millisecond)
	}
}

// bounds returns the rows that the database must and may have had at a time. A change that was mended has
// the stamp of its round, in whole milliseconds, which may be a little earlier than its request.
func (w *writer) bounds(at time.Time) (least, most int) {
	before := func(times []time.Time, t time.Time) int {
		return sort.Search(len(times), func(i int) bool { return times[i].After(t) })
	}
	return before(w.acked, at), before(w.sent, at.Add(5*time.Millisecond))
}

func TestEveryMomentCanBeRestoredDespiteFaults(t *testing.T) {
	s := newSite(t, 5)
	writers := make([]*writer, 10)
	for i := range writers {
		writers[i] = &writer{name: fmt.Sprint("firm", i)}
		s.create(writers[i].name)
	}
	s.start()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var wg sync.WaitGroup
	began := time.Now()
	for _, w := range writers {
		wg.Go(func() { w.run(ctx, s.Nodes) })
	}
	for i, n := range s.Nodes {
		switch time.Sleep(3 * time.Second); i % 3 {
		case 0:
			n.Kill()
			time.Sleep(2 * time.Second)
			n.Start()
		case 1:
			n.Stop()
			n.Start()
		case 2:
			n.Pause()
			time.Sleep(3 * time.Second)
			n.Resume()
		}
		s.WaitReady()
	}
	stop()
	wg.Wait()
	length := time.Since(began)
	if st := s.awaitSaved(); st.Gaps > 0 {
		t.Errorf("the faults left gaps: %+v", st)
	}

	const digest = "SELECT count(*), coalesce(max(n), 0), group_concat(hex(substr(pad, 1, 4)), '') FROM t WHERE n <= "
	for i := range 40 {
		w, at, fork := writers[i%len(writers)], began.Add(rand.N(length)), fmt.Sprint("fork", i)
		s.must(s.node().Admin(http.MethodPost, "/v1/databases/"+w.name+"/fork",
			map[string]string{"name": fork, "at": at.Format(time.RFC3339Nano)}, nil))
		got := s.exec(fork, digest+"1e9")[0]
		if least, most := w.bounds(at); got[0] != got[1] || got[0].(int64) < int64(least) || got[0].(int64) > int64(most) {
			t.Errorf("%s at %v has %d rows up to %d; want from %d to %d", w.name, at, got[0], got[1], least, most)
		}
		if want := s.exec(w.name, fmt.Sprint(digest, got[0]))[0]; got[2] != want[2] {
			t.Errorf("%s at %v has other bytes than were written", w.name, at)
		}
	}

	next := s.destroy()
	next.want(0, "Recovered 10 of", "backup recover --at "+began.Add(length).Format(time.RFC3339Nano), "--from", s.bucket.URL)
	for _, w := range writers {
		next.wantRows(w.name, len(w.acked))
	}
}

func TestLargeWritesLeaveNoGap(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	var times []string
	for range 3 { // each fills the buffer by itself
		s.exec("acme", "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 40) "+
			"INSERT INTO t (pad) SELECT randomblob(1 << 20) FROM c")
		s.exec("acme", insert)
		times = append(times, now())
	}
	if st := s.awaitSaved(); st.Gaps > 0 {
		t.Errorf("%+v", st)
	}
	for i, at := range times {
		s.wantExport("acme", 41*(i+1), "--at", at)
	}
}

// A script notes the time, and makes its mistake within the same millisecond.
func TestATimeSeparatesTheWritesBeforeItFromThoseAfter(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	times := make([]string, 30)
	for i := range times {
		times[i] = time.Now().Format(time.RFC3339Nano)
		s.exec("acme", insert)
	}
	s.awaitSaved()
	for rows, at := range times {
		s.wantExport("acme", rows, "--at", at)
	}
}
