package api

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestARefusalWithoutRoomAnswersEveryRequest(t *testing.T) {
	t.Parallel()
	const insert = `{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (1)"}},`
	for name, c := range map[string]struct {
		baton    string
		requests int
		budget   int64
	}{
		"a small call":       {"null", 200, 1},
		"a large one":        {"null", 5000, 1 << 20},
		"one that is unread": {`"mine"`, 5000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, Options{Budget: c.budget, Router: routerFunc(func(string, database.Call) database.Reply {
				return database.Reply{Status: database.NotApplied}
			})})
			a := f.do("POST /db/acme/v2/pipeline",
				text(`{"baton":`+c.baton+`,"requests":[`+strings.Repeat(insert, c.requests)+`{"type":"close"}]}`))
			response, err := hrana.ParseResponse([]byte(a.body))
			if check(t, err); len(response.Answers) != c.requests+1 {
				t.Fatalf("%d requests got %d results", c.requests+1, len(response.Answers))
			}
			for i, answer := range response.Answers[:c.requests] {
				if answer.Err == nil || answer.Err.Code != hrana.CodeNotApplied {
					t.Fatalf("request %d got %v", i, answer.Err)
				}
			}
			if closing := response.Answers[c.requests]; c.baton == "null" && closing.Err != nil {
				t.Errorf("the close got %v, which hides the real error", closing.Err)
			}
		})
	}
}
