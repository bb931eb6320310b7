package flotilla

import (
	"context"
	"database/sql"
	"net/http"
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
