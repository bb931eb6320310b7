package proof

import (
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/test/knownbug"
)

// A rescued directory has forgotten two databases of one name. The later has one replica left, and was
// listed again first. The end of a wait has given the earlier its majority back.
func TestARevivedDatabaseLeavesItsNameToALaterOneWithoutAMajority(t *testing.T) {
	listed := &Rival{Standing: standing("RLL"), Inherited: true, Revived: true}
	listed.Config.Settings.NotBefore++
	var broken error
	if Unlisted(standing("RRL"), listed) == Relist {
		broken = errors.New("the earlier database takes the name")
	}
	knownbug.Expect(t, "revived-database-ousts-a-lone-successor", broken)
}
