package api

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database"
)

// dialRefusing returns a socket whose leader refuses the calls that say REFUSE, each once release lets it.
// ran counts the calls with an INSERT that have reached it.
func dialRefusing(t *testing.T) (s *socketFixture, release chan struct{}, ran *atomic.Int64) {
	leader := echoLeader{make(chan struct{}, 10), make(chan struct{})}
	release, ran = make(chan struct{}), new(atomic.Int64)
	s = start(t, Options{Router: routerFunc(func(name string, c database.Call) database.Reply {
		if bytes.Contains(c.Body, []byte("REFUSE")) {
			<-release
			<-release
			return database.Reply{Status: database.NotApplied}
		}
		if bytes.Contains(c.Body, []byte("INSERT")) {
			ran.Add(1)
		}
		return leader.call(name, c)
	})}).dial(leader)
	s.write(`{"type":"hello","jwt":null}`)
	s.send(`"open_stream","stream_id":1`)
	s.send(`"open_stream","stream_id":2`)
	s.send(`"store_sql","sql_id":1,"sql":"BEGIN -- REFUSE"`)
	s.await(s.execute(1, "SELECT"), "SELECT")
	return s, release, ran
}

func TestSocketWithholdsWhatWasSentBehindARefusedBegin(t *testing.T) {
	for _, c := range []struct{ begin, end string }{
		{`"execute","stream_id":1,"stmt":{"sql":"BEGIN -- REFUSE"}`, "COMMIT"},
		{`"execute","stream_id":1,"stmt":{"sql_id":1}`, "END"},
		{`"sequence","stream_id":1,"sql":"SELECT 'REFUSE'; SAVEPOINT a"`, "RELEASE a"},
		{`"batch","stream_id":1,"batch":{"steps":[{"stmt":{"sql":"SELECT"}},{"stmt":{"sql_id":1}}]}`, "COMMIT"},
	} {
		s, release, ran := dialRefusing(t)
		s.send(c.begin)
		release <- struct{}{}
		first := s.execute(1, "INSERT")
		s.await(s.execute(2, "SELECT"), "SELECT") // so the first has been read
		release <- struct{}{}
		s.await(first, "was refused")
		for _, sql := range []string{"SAVEPOINT b", "INSERT", "RELEASE b", "INSERT", c.end} {
			s.await(s.execute(1, sql), "was refused")
		}
		if ran.Load() != 0 {
			t.Errorf("a write ran behind %s", c.begin)
		}
		s.await(s.execute(1, "INSERT"), "INSERT#")
	}
}

func TestSocketWithholdsOnlyWhatCrossesARefusal(t *testing.T) {
	s, release, ran := dialRefusing(t)
	begin := s.execute(1, "BEGIN -- REFUSE")
	release <- struct{}{}
	release <- struct{}{}
	// The library answers a ping only while it reads, so this is sent before the pong.
	s.await(s.execute(1, "INSERT"), "was refused")
	if s.await(begin, "NOT_APPLIED"); ran.Load() != 0 {
		t.Error("the write ran")
	}

	s, release, _ = dialRefusing(t)
	begin = s.execute(1, "BEGIN -- REFUSE")
	release <- struct{}{}
	release <- struct{}{}
	s.await(begin, "NOT_APPLIED")
	s.await(s.send(`"get_autocommit","stream_id":1`), `"is_autocommit":true`) // which waits for the pong
	s.await(s.execute(1, "INSERT"), "INSERT#")
}
