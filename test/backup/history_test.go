package backup

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestTheHistoryOfAnIdleDatabaseReachesThePresent(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	asked := time.Now()
	s.Eventually("it is saved up to the question", func() error {
		var history struct{ Saved time.Time }
		err := s.node().Admin(http.MethodGet, "/v1/databases/acme/history", nil, &history)
		if err == nil && history.Saved.Before(asked) {
			err = fmt.Errorf("it is saved up to %v", history.Saved)
		}
		return err
	})
}
