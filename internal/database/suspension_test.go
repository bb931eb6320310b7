package database

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

func TestASuspensionHasItsOwnCodeAndHidesNoDoubt(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	writer := h.client()
	writer.expect("ok ok", "BEGIN IMMEDIATE", insertTwo)
	commit := body(writer.baton, "COMMIT")
	<-h.submit(Call{Body: commit}) // whose answer is lost
	h.suspend(membership.Suspended)
	for name, c := range map[string]struct {
		call Call
		want string
	}{
		"a write":            {Call{Body: body("", insertThree, closeStream)}, hrana.CodeSuspended},
		"a keyed write":      {Call{Key: "k", Body: body("", insertThree, closeStream)}, hrana.CodeSuspended},
		"a browser's write":  {Call{Key: StreamKey("k"), Body: body("", insertThree)}, hrana.CodeOutcomeUnknown},
		"a repeated COMMIT":  {Call{Body: commit}, hrana.CodeOutcomeUnknown},
		"a ROLLBACK instead": {Call{Body: body(writer.baton, "ROLLBACK")}, hrana.CodeOutcomeUnknown},
	} {
		reply := <-h.submit(c.call)
		response, err := hrana.ParseResponse(Failure(c.call, reply.RefusalCode(), reply.Message))
		if err != nil || reply.Status != NotApplied {
			t.Fatal(name, reply.Status, err)
		}
		if e := response.Answers[0].Err; e.Code != c.want || !strings.Contains(e.Message, hrana.CodeSuspended) {
			t.Errorf("%s got %s: %s", name, e.Code, e.Message)
		}
	}
}
