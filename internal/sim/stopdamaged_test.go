package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestStopThatFindsAFileDamagedIsNotClean(t *testing.T) {
	knownbug.Expect(t, "stop-exits-0-beside-a-file-it-found-damaged", firstBreach(t, func(s *scene) error {
		old := s.stopCTwice()
		s.c.boot()
		s.run(10 * time.Second)
		s.putFileBack(old)
		engine := s.c.process.engine
		s.expectNoOldFile()
		damaged := slices.ContainsFunc(s.c.files(s.db.dir()), func(name string) bool { return strings.HasSuffix(name, ".damaged") })
		return breach(engine.Unfinished() == nil && damaged, "the stop is clean, and the file is marked as damaged")
	}))
}
