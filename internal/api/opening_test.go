package api

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/workaround"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestASocketTellsTheLeaderOfARefusedBegin(t *testing.T) {
	for _, status := range []database.Status{database.NotApplied, database.NoGroup} {
		leader, believed := echoLeader{make(chan struct{}, 10), make(chan struct{})}, make(chan bool, 1)
		server := start(t, Options{Router: routerFunc(func(name string, c database.Call) database.Reply {
			if bytes.Contains(c.Body, []byte("REFUSE")) {
				return database.Reply{Status: status}
			}
			if p := new(hrana.Pipeline); bytes.Contains(c.Body, []byte("INSERT")) && p.Decode(c.Body) == nil {
				believed <- stream.InTransaction(p.Baton)
			}
			return leader.call(name, c)
		})})
		for _, begin := range []string{
			`"execute","stream_id":1,"stmt":{"sql":"BEGIN -- REFUSE"}`,
			`"execute","stream_id":1,"stmt":{"sql_id":1}`,
			`"sequence","stream_id":1,"sql":"SELECT 'REFUSE'; SAVEPOINT a"`,
			`"batch","stream_id":1,"batch":{"steps":[{"stmt":{"sql":"SELECT"}},{"stmt":{"sql_id":1}}]}`,
		} {
			s := server.dial(leader)
			s.write(`{"type":"hello","jwt":null}`)
			s.send(`"open_stream","stream_id":1`)
			s.send(`"store_sql","sql_id":1,"sql":"BEGIN -- REFUSE"`)
			s.await(s.send(begin), "response_error")
			if s.execute(1, "INSERT"); !<-believed {
				t.Errorf("after %v, a write would commit behind %s", status, begin)
			}
		}
	}
}

func TestTheLeaderLearnsOfAnOffThatIsRefusedWithItsTransaction(t *testing.T) {
	calls := make(chan string, 10)
	f := start(t, Options{Router: routerFunc(func(name string, c database.Call) database.Reply {
		calls <- string(c.Body)
		return answerOK(name, c)
	})})
	f.expect(f.do("POST /db/acme/v3/pipeline",
		text(`{"baton":null,"requests":[{"type":"sequence","sql":"PRAGMA foreign_keys = 0; BEGIN"}]}`),
		workaround.VersionHeader, "libsql-remote-0.9"), http.StatusOK, "transactions=yes")
	if len(calls) != 1 || !strings.Contains(<-calls, `foreign_keys = OFF"`) {
		t.Error("the leader was not told")
	}
}
