package api

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
)

func TestThreeDatabasesCannotTakeAllConnections(t *testing.T) {
	const connections = 12
	for _, sockets := range []bool{true, false} {
		t.Run(fmt.Sprint("sockets ", sockets), func(t *testing.T) {
			t.Parallel()
			f := start(t, Options{MaxConnections: connections})
			for i := range connections {
				path := fmt.Sprint("/db/greedy", i%3)
				if sockets {
					ws, _, err := websocket.Dial(t.Context(), "ws://"+f.addr+path, &websocket.DialOptions{Subprotocols: []string{"hrana3"}})
					check(t, err)
					defer ws.CloseNow()
					check(t, ws.Write(t.Context(), websocket.MessageText, []byte(`{"type":"hello"}`)))
					_, _, err = ws.Read(t.Context())
					check(t, err)
					continue
				}
				call := "POST " + path + "/v2/pipeline HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 2\r\n\r\n{}"
				conn := f.connect(call)
				_, err := http.ReadResponse(bufio.NewReader(conn), nil)
				check(t, err)
				io.WriteString(conn, call[:len(call)-1])
			}
			f.client.Timeout = 20 * time.Second // the others have 30 s for their bodies and pongs
			f.expect(f.do("POST /db/acme/v2/pipeline", nil), 200, "")
		})
	}
}
