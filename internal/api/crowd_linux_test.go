package api

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
)

const cursorCall = "POST /db/acme/v3/cursor HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}"

func (f *fixture) readResponse(in *bufio.Reader) *http.Response {
	f.Helper()
	response, err := http.ReadResponse(in, nil)
	check(f.T, err)
	_, err = io.Copy(io.Discard, response.Body)
	check(f.T, err)
	return response
}

func TestIdleConnectionsOffTheFastPathMakeRoom(t *testing.T) {
	t.Parallel()
	running := make(chan struct{})
	f := start(t, Options{MaxConnections: 2, Router: routerFunc(func(name string, c database.Call) database.Reply {
		if name == "slow" {
			running <- struct{}{}
			<-running
		}
		return answerOK(name, c)
	})})
	// The second is read along with the first, so net/http takes its connection for idle while it runs.
	busy := bufio.NewReader(f.connect(cursorCall + strings.Replace(cursorCall, "acme", "slow", 1)))
	<-running
	f.readResponse(busy)
	idle := f.connect(cursorCall)
	f.readResponse(bufio.NewReader(idle))
	if !closed(idle, 30*time.Second) {
		t.Error("an idle connection keeps newcomers out")
	}
	running <- struct{}{}
	if response := f.readResponse(busy); response.StatusCode != http.StatusOK {
		t.Errorf("the call that was running got %s", response.Status)
	}
}

func TestNoRequestKeepsItsConnectionsTrustUnchecked(t *testing.T) {
	secret, sign := newSecret(t)
	f := start(t, Options{Secret: secret})
	bearer := "Host: x\r\nAuthorization: Bearer " + sign(auth.Claims{Database: "acme"})
	conn := f.connect(strings.Replace(cursorCall, "Host: x", bearer, 1))
	in := bufio.NewReader(conn)
	f.readResponse(in)
	io.WriteString(conn, "OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n")
	if response := f.readResponse(in); response.StatusCode != http.StatusBadRequest {
		t.Errorf("net/http has answered %s by itself", response.Status)
	}
}
