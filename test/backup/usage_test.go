package backup

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func (s *site) rowsWritten(name string) (int, error) {
	var usage struct {
		Rows int `json:"rows_written"`
	}
	err := s.node().Admin(http.MethodGet, "/v1/databases/"+name+"/usage", nil, &usage)
	return usage.Rows, err
}

func TestUsageOutlastsARecovery(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	s.Eventually("the row is counted", func() error {
		rows, err := s.rowsWritten("acme")
		if err == nil && rows == 0 {
			err = errors.New("it is not")
		}
		return err
	})
	archive := s.awaitSaved().Archive
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", archive)
	s.wantRows("acme", 1)
	rows, err := s.rowsWritten("acme")
	var broken error
	if s.must(err); rows == 0 {
		broken = fmt.Errorf("the row is back, and the usage says %d", rows)
	}
	knownbug.Expect(t, "crash-loses-usage", broken)
}
