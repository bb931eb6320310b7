package flotilla

import (
	"context"
	"database/sql"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFewBeginsWaitAtANode(t *testing.T) {
	const callers = 100
	for options, want := range map[sql.TxOptions]int{{}: maxBegins, {ReadOnly: true}: callers} {
		synctest.Test(t, func(t *testing.T) {
			waits := func(_ *link, r *http.Request, _ []byte, _ func() []byte) (*http.Response, error) {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			l, db := connect(t, script(waits), Config{})
			for round := 1; round <= 2; round++ { // those that give up leave their places
				ctx, cancel := context.WithCancel(t.Context())
				var all sync.WaitGroup
				for range callers {
					all.Go(func() {
						tx, err := db.BeginTx(ctx, &options)
						check(t, err)
						defer tx.Rollback()
						_, _ = tx.ExecContext(ctx, "SELECT 1")
					})
				}
				time.Sleep(time.Second)
				l.mu.Lock()
				if len(l.calls) != want {
					t.Errorf("%+v: %d were sent at once, want %d", options, len(l.calls), want)
				}
				l.mu.Unlock()
				cancel()
				all.Wait()
				synctest.Wait()
				l.mu.Lock()
				l.calls = nil
				l.mu.Unlock()
			}
		})
	}
}

func TestOnlySoManyCallsWaitAtTheNodesAndEachDatabaseHasItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, each = 5000, time.Second
		l, db := connect(t, script(func(_ *link, r *http.Request, _ []byte, deliver func() []byte) (*http.Response, error) {
			if strings.Contains(r.URL.Path, "/acme") && r.Header.Get("Idempotency-Key") != "" {
				time.Sleep(each)
			}
			return respond(200, deliver())
		}), Config{})
		began := time.Now()
		var all sync.WaitGroup
		for range calls {
			all.Go(func() {
				if err := insertInto(db)(); err != nil {
					t.Error(err)
				}
			})
		}
		if synctest.Wait(); l.attempts() != commonPlaces+maxBegins {
			t.Errorf("%d were sent at once", l.attempts())
		}
		check(t, db.Ping())
		if check(t, insertInto(beside(t, db, "other"))()); time.Since(began) > 0 {
			t.Errorf("a read and another database's write took %v", time.Since(began))
		}
		modest := beside(t, db, "acme-too")
		for range modestLine {
			all.Go(func() { _ = insertInto(modest)() })
		}
		if synctest.Wait(); l.attempts() != commonPlaces+maxBegins+2+modestLine {
			t.Errorf("only %d of another database's slow calls were sent", l.attempts()-commonPlaces-maxBegins-2)
		}
		if all.Wait(); time.Since(began) != 5*each {
			t.Errorf("all took %v", time.Since(began))
		}
	})
}
