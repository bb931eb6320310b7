package large

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/test/harness"
)

// manyRows has 50 MB of them, which no response can hold.
const (
	rowCount = 5000
	manyRows = "WITH RECURSIVE s(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM s WHERE i < 5000) SELECT i, printf('%10000d', i) AS pad FROM s"
	twoSteps = `{"steps":[{"stmt":{"sql":"` + manyRows + `"}},{"stmt":{"sql":"` + manyRows + ` LIMIT 500"}},{"stmt":{"sql":"SELECT x"}}]}`
)

// A tally checks a cursor's rows, and lists its other entries.
type tally struct {
	rows   int
	others []string
}

func (y *tally) add(line []byte) error {
	if bytes.HasPrefix(line, []byte(`{"type":"row"`)) {
		y.rows++
		if want := fmt.Sprintf(`{"type":"row","row":[{"type":"integer","value":"%d"},{"type":"text","value":"%10000[1]d"}]}`, y.rows); string(line) != want {
			return fmt.Errorf("row %d is %.80s", y.rows, line)
		}
		return nil
	}
	var entry struct{ Type string }
	err := json.Unmarshal(line, &entry)
	y.others, y.rows = append(y.others, fmt.Sprint(y.rows, " ", entry.Type)), 0
	return err
}

func (y *tally) check() error {
	if got := strings.Join(y.others, ", "); got != "0 step_begin, 5000 step_end, 0 step_begin, 500 step_end, 0 step_error" {
		return fmt.Errorf("the entries are %s", got)
	}
	return nil
}

func cursorByHTTP(t *testing.T, n *harness.Node) error {
	response, err := http.Post(n.URL+"/db/acme/v3/cursor", "application/json", strings.NewReader(`{"batch":`+twoSteps+`}`))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var y tally
	lines := bufio.NewScanner(response.Body)
	for lines.Scan(); lines.Scan(); {
		if err := y.add(lines.Bytes()); err != nil {
			t.Fatal(err)
		}
	}
	return y.check()
}

func cursorBySocket(t *testing.T, n *harness.Node) error {
	socket, _, err := websocket.Dial(t.Context(), n.URL+"/db/acme/", &websocket.DialOptions{Subprotocols: []string{"hrana3"}})
	if err != nil {
		return err
	}
	defer socket.CloseNow()
	socket.SetReadLimit(1 << 20)
	messages := []string{
		`{"type":"hello"}`,
		`{"type":"request","request_id":1,"request":{"type":"open_stream","stream_id":1}}`,
		`{"type":"request","request_id":2,"request":{"type":"open_cursor","stream_id":1,"cursor_id":1,"batch":` + twoSteps + `}}`,
		`{"type":"request","request_id":3,"request":{"type":"fetch_cursor","cursor_id":1,"max_count":100}}`,
	}
	var y tally
	for i := 0; ; i++ {
		if err := socket.Write(t.Context(), websocket.MessageText, []byte(messages[min(i, 3)])); err != nil {
			return err
		}
		_, text, err := socket.Read(t.Context())
		var answer struct {
			Error    any
			Response struct {
				Entries []json.RawMessage
				Done    bool
			}
		}
		if err != nil || json.Unmarshal(text, &answer) != nil || answer.Error != nil {
			return fmt.Errorf("got %.200s: %v", text, err)
		}
		for _, entry := range answer.Response.Entries {
			if err := y.add(entry); err != nil {
				t.Fatal(err)
			}
		}
		if answer.Response.Done {
			return y.check()
		}
	}
}

// A busy node may refuse a long read, so each is asked until it answers. A wrong row fails the test at once.
func TestACursorHasAllItsRowsThroughAnyNode(t *testing.T) {
	f := &firm{Cluster: harness.Start(t, harness.Options{Nodes: 3}), t: t}
	f.Eventually("it is created", func() error {
		if err := f.Nodes[0].Create("acme", nil); harness.Status(err) != http.StatusConflict {
			return err
		}
		return nil
	})
	for _, n := range f.Nodes[:2] { // of which one does not lead
		f.Eventually("HTTP has them", func() error { return cursorByHTTP(t, n) })
		f.Eventually("a socket has them", func() error { return cursorBySocket(t, n) })
		var out bytes.Buffer
		f.Eventually("the command prints them", func() error {
			out.Reset()
			return f.try(n, &out, "sql", "acme", "--format", "csv", "BEGIN; "+manyRows+"; COMMIT")
		})
		if lines := bytes.Count(out.Bytes(), []byte("\n")); lines != 1+rowCount || !bytes.HasSuffix(out.Bytes(), []byte(" 5000\"\n")) {
			t.Errorf("%s printed %d lines", n, lines)
		}
	}
}
