package backup

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

// withClocks restarts the nodes with a build whose clock setClock can change.
func (s *site) withClocks() {
	dir := s.t.TempDir()
	binary, overlay := filepath.Join(dir, "flotilla"), filepath.Join(dir, "overlay.json")
	s.must(os.WriteFile(overlay, []byte(`{"Replace": {"cmd/flotilla/wrongclock.go": "test/backup/testdata/clock.go"}}`), 0o600))
	build := exec.Command("make", "-C", "../..", "build", "BINARY="+binary)
	build.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -buildvcs=false -ldflags=-checklinkname=0 -overlay="+overlay)
	if out, err := build.CombinedOutput(); err != nil {
		s.t.Fatalf("%v\n%s", err, out)
	}
	for _, n := range s.Nodes {
		n.Binary, n.WorkDir = binary, s.t.TempDir()
	}
	s.restart(harness.Stop)
}

// setClock returns once a node's answers show how far its clock is ahead.
func (s *site) setClock(n *harness.Node, ahead time.Duration) {
	s.must(os.WriteFile(filepath.Join(n.WorkDir, "clock"), fmt.Append(nil, int(ahead.Seconds())), 0o600))
	s.Eventually("the clock is set", func() error {
		answer, err := http.Head(n.URL + "/v1/status")
		if err != nil {
			return err
		}
		answer.Body.Close()
		at, err := http.ParseTime(answer.Header.Get("Date"))
		if err == nil && (time.Until(at)-ahead).Abs() > 5*time.Second {
			err = fmt.Errorf("it says %v", at)
		}
		return err
	})
}
