package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/cluster"
)

func TestAProblemNamesItsOutcomeOnce(t *testing.T) {
	step := fmt.Errorf("%w: NOT_APPLIED: no leader", cluster.ErrNotApplied)
	for want, err := range map[string]error{
		"REFUSED: it has a majority": fmt.Errorf("%w: it has a majority", cluster.ErrRefused),
		"NOT_APPLIED: no leader":     step,
		"OUTCOME_UNKNOWN: half done: no leader": fmt.Errorf("%w: half done: %v",
			cluster.ErrUnknown, step),
	} {
		if got := problemOf(err).Message; !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
