package socket

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
)

// The message for which the cork holds is never written, if a close frame gets ahead of it.
func TestACloseFramePassesTheCork(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		k := &cork{ResponseWriter: w}
		if ws, err := websocket.Accept(k, r, nil); err == nil {
			k.holding.Store(true)
			_ = ws.Write(t.Context(), websocket.MessageText, []byte("answer"))
			_ = ws.Close(websocket.StatusGoingAway, "")
		}
	}))
	defer server.Close()
	ws, _, err := websocket.Dial(t.Context(), server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, message, err := ws.Read(t.Context()); string(message) != "answer" {
		t.Fatalf("read %q, %v", message, err)
	}
	if _, _, err := ws.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusGoingAway {
		t.Errorf("the socket ended with %v", err)
	}
}
