package api

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestATransactionThatIsBegunForAClientThatHasGoneIsRolledBack(t *testing.T) {
	t.Parallel()
	const begin = "POST /db/acme/v3/pipeline HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}"
	baton := new(stream.NewCodec([]byte("key"), nil)).Encode(&stream.State{Step: stream.Step{Txn: 7}}, 1)
	for name, request := range map[string]string{
		"on the fast path": begin, "off it": strings.Replace(begin, "Host: x", "Host: x\r\nX-Twice: 1\r\n 2", 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arrived, closes := make(chan struct{}, 1), make(chan struct{}, 100)
			f := start(t, Options{Router: routerFunc(func(name string, c database.Call) database.Reply {
				if bytes.Equal(c.Body, hrana.CloseCall(baton)) {
					closes <- struct{}{}
					return answerOK(name, c)
				}
				arrived <- struct{}{}
				time.Sleep(time.Second) // for the write lock
				return database.Reply{Body: fmt.Appendf(nil, `{"results":[],"baton":"%s","base_url":null}`, baton)}
			})})
			f.readResponse(bufio.NewReader(f.connect(request)))
			if <-arrived; len(closes) > 0 {
				t.Fatal("a client that has waited lost its transaction")
			}
			// A starved node may answer before it has seen the end of the connection.
			for range 10 {
				conn := f.connect(request)
				<-arrived
				check(t, conn.(*net.TCPConn).Close())
				select {
				case <-closes:
					return
				case <-time.After(3 * time.Second):
				}
			}
			t.Error("the transaction keeps the write lock")
		})
	}
}
