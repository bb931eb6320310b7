package backup

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// So they go on refusing it if a disk that has lost the revocation later vouches for them.
func TestNodesThatAreCutOffLearnOfARevocationFromTheArchive(t *testing.T) {
	t.Parallel()
	bucket := storetest.Start(t)
	s := &site{harness.Start(t, harness.Options{Nodes: 5, Secure: true, Proxy: true}), t, bucket}
	s.start()
	issue := func() string {
		var issued struct{ Token string }
		s.must(s.node().Admin(http.MethodPost, "/v1/tokens", map[string]string{"scope": "admin", "subject": "operator"}, &issued))
		return issued.Token
	}
	leaked, good, pair := issue(), issue(), s.Nodes[3:]
	s.until("status")
	s.Isolate(pair...)
	s.Eventually("it is revoked", func() error {
		return s.Nodes[0].Admin(http.MethodDelete, "/v1/tokens/"+auth.IDOf(leaked), nil, nil)
	})
	answers := func(token string, want int) {
		for _, n := range pair {
			s.Eventually(fmt.Sprint(n, " answers ", want), func() error {
				if err := (harness.Client{URL: n.URL, Token: token}).Admin(http.MethodGet, "/v1/status", nil, nil); harness.Status(err) != want {
					return fmt.Errorf("it answers %v", err)
				}
				return nil
			})
		}
	}
	answers(leaked, http.StatusUnauthorized)
	answers(good, http.StatusServiceUnavailable)
	s.Heal()
	s.Eventually("the other token works again", func() error {
		return harness.Client{URL: pair[0].URL, Token: good}.Admin(http.MethodGet, "/v1/status", nil, nil)
	})
}
