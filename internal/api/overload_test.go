package api

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/database"
)

const emptyCall = `{"requests":[{"type":"close"}]}`

func TestOnlyARefusalForOverloadSaysHowLongToWait(t *testing.T) {
	f := start(t, Options{Router: routerFunc(func(name string, _ database.Call) database.Reply {
		messages := map[string]string{"busy": "the node is overloaded; retry after a pause", "lost": "the database has no leader"}
		return database.Reply{Status: database.NotApplied, Message: messages[name]}
	})})
	for _, c := range []struct {
		name string
		body io.Reader
		want string
	}{
		{"busy", text(emptyCall), "100"}, {"lost", text(emptyCall), ""}, {"busy", chunked(emptyCall), "100"},
		{"busy", text(emptyCall + strings.Repeat(" ", 1<<20)), "1000"},
	} {
		if a := f.do("POST /db/"+c.name+"/v2/pipeline", c.body); a.Header.Get(admission.WaitHeader) != c.want {
			t.Errorf("%s: got %v, want %q", c.name, a.Header, c.want)
		}
	}
}

func TestACallIsGoneOnceItsClientHangsUp(t *testing.T) {
	arrived, done := make(chan database.Call), make(chan struct{})
	defer close(done)
	f := start(t, Options{Router: routerFunc(func(name string, c database.Call) database.Reply {
		arrived <- c
		<-done
		return answerOK(name, c)
	})})
	for _, body := range []string{emptyCall, emptyCall + strings.Repeat(" ", admission.Small)} { // the second leaves the fast path
		conn := f.connect(fmt.Sprintf("POST /db/a/v2/pipeline HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
		c := <-arrived
		if time.Sleep(admission.GivesUpAfter); c.IsGone() {
			t.Fatal("it is gone while its client waits")
		}
		conn.Close()
		for deadline := time.Now().Add(time.Minute); !c.IsGone(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("a call of %d bytes is still wanted", len(body))
			}
		}
	}
}
