package api

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestWhatABrowserMayHaveRepeatedIsNotToldThatItNeverRan(t *testing.T) {
	f := start(t, Options{Budget: admission.Small, Router: routerFunc(func(string, database.Call) database.Reply {
		return database.Reply{Status: database.NotApplied}
	})})
	for _, size := range []int{0, admission.Small} {
		call := `{"requests":[{"type":"sequence","sql":"DELETE FROM t` + strings.Repeat(" ", size) + `"},{"type":"close"}]}`
		a := f.do("POST /db/acme/v3/pipeline?"+keyParameter+"=k", text(call))
		if strings.Contains(a.body, hrana.CodeNotApplied) || !strings.Contains(a.body, hrana.CodeOutcomeUnknown) {
			t.Errorf("got %s %s", a.Status, a.body)
		}
	}
}
