package backup

import (
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

func TestARestoreOrForkEndsWithItsToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	mark := s.bookmark("acme")
	s.exec("acme", insert)
	s.awaitSaved()
	var leaked struct{ Token, ID string }
	s.must(json.Unmarshal([]byte(s.NewToken("--admin", "--json")), &leaked))

	s.bucket.Set(storetest.Hung)
	var commands sync.WaitGroup
	for _, words := range []string{"db restore acme", "db fork acme copy"} {
		commands.Go(func() {
			if code, out := s.try(words, "--at", mark, "--token", leaked.Token); code == 0 || !strings.Contains(out, "revoked") {
				t.Errorf("%s exited with %d: %s", words, code, out)
			}
		})
	}
	time.Sleep(2 * time.Second) // for both to reach the bucket; a later one is refused all the same
	commands.Go(func() { s.try("token revoke", leaked.ID) })
	for _, n := range s.Nodes {
		s.Eventually("the revocation", func() error {
			if code, _ := s.try("db list", "--url", n.URL, "--token", leaked.Token); code == 0 {
				return errors.New("the token is still good")
			}
			return nil
		})
	}
	s.bucket.Set(storetest.None)
	commands.Wait()
	s.wantRows("acme", 1)
	if out := s.want(0, "acme", "db list"); strings.Contains(out, "copy") {
		t.Errorf("the fork was made: %s", out)
	}
}
