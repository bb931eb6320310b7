package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

// A deleted file takes space for as long as it is open.
func TestADeletedDatabaseGivesItsSpaceBackBesideAnIdleTransaction(t *testing.T) {
	s := newScene(t)
	idle := s.r.File().PinForQuery()
	idle.Open()
	s.r.Membership.Deleted = true
	s.finish(s.r.File().Destroy, new(bool))
	s.Run(5 * time.Second)
	open := s.Disk.OpenFiles()
	idle.Close()
	var err error
	if kept := open - s.Disk.OpenFiles(); kept > 0 {
		err = fmt.Errorf("%d of its files stayed open until the transaction ended", kept)
	}
	knownbug.Expect(t, "transaction-keeps-a-deleted-databases-space", err)
}
