// Package overload checks that no client takes a node's memory or time from the others.
package overload

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/flotilla-db/flotilla/test/harness"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns a lone node, after running some statements on its database acme.
func start(t *testing.T, statements ...string) *harness.Node {
	t.Parallel()
	n := harness.Start(t, harness.Options{Nodes: 1, OneCPU: true}).Nodes[0]
	must(t, n.Create("acme", nil))
	_, err := n.Exec("acme", statements...)
	must(t, err)
	return n
}

func series(length int) string {
	return fmt.Sprintf("(WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < %d) SELECT x FROM c)", length)
}

// staysWithin watches one entry of a node's account of memory for some seconds.
func staysWithin(t *testing.T, n *harness.Node, entry string, mebibytes float64) error {
	line := regexp.MustCompile(`flotilla_memory_bytes\{\w+="` + entry + `"\} (\S+)`)
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		var metrics []byte
		must(t, n.Admin(http.MethodGet, "/metrics", nil, &metrics))
		bytes, err := strconv.ParseFloat(string(line.FindSubmatch(metrics)[1]), 64)
		if must(t, err); bytes > mebibytes*(1<<20) {
			return fmt.Errorf("%.0f MiB count as %s", bytes/(1<<20), entry)
		}
	}
	return nil
}

func TestAnswersToFetchesThatAreNotReadAreBounded(t *testing.T) {
	const rows = 100
	n := start(t, "CREATE TABLE scans AS SELECT zeroblob(6000000) AS body")
	socket, _, err := websocket.Dial(t.Context(), n.URL+"/db/acme/", &websocket.DialOptions{Subprotocols: []string{"hrana3"}})
	must(t, err)
	defer socket.CloseNow()
	id := 0
	send := func(request string) {
		id++
		must(t, socket.Write(t.Context(), websocket.MessageText,
			fmt.Appendf(nil, `{"type":"request","request_id":%d,"request":{%s}}`, id, request)))
	}
	must(t, socket.Write(t.Context(), websocket.MessageText, []byte(`{"type":"hello"}`)))
	send(`"type":"open_stream","stream_id":1`)
	send(`"type":"open_cursor","stream_id":1,"cursor_id":1,"batch":{"steps":[{"stmt":{"sql":"SELECT body FROM ` +
		series(rows) + `, scans"}}]}`)
	for range 3 {
		_, _, err := socket.Read(t.Context())
		must(t, err)
	}
	for range rows {
		send(`"type":"fetch_cursor","cursor_id":1,"max_count":1`)
	}
	must(t, staysWithin(t, n, "rest", 300))
}

func TestRowsThatAreBeingDownloadedAreInTheAccount(t *testing.T) {
	n := start(t, "CREATE TABLE scans AS SELECT zeroblob(23500000) AS body")
	for range 16 {
		response, err := http.Post(n.URL+"/db/acme/v3/cursor", "application/json",
			strings.NewReader(`{"batch":{"steps":[{"stmt":{"sql":"SELECT body FROM `+series(2)+`, scans"}}]}}`))
		must(t, err)
		defer response.Body.Close()
	}
	must(t, staysWithin(t, n, "rest", 250))
}

func TestABodyIsChargedAsItArrives(t *testing.T) {
	n := start(t, "SELECT 1")
	for range 4 {
		body, sender := io.Pipe()
		defer sender.CloseWithError(errors.New("the test is over"))
		go http.Post(n.URL+"/db/acme/v3/pipeline", "application/json", body)
		_, err := io.WriteString(sender, strings.Repeat(" ", 40_000))
		must(t, err)
	}
	must(t, staysWithin(t, n, "lent", 16))
}

func TestAKeyedResultCanBeReadBack(t *testing.T) {
	n := start(t, `CREATE TABLE wide ("`+strings.Repeat("n", 16000)+`")`)
	execute := func(sql string) string { return `{"type":"execute","stmt":{"sql":"` + sql + `"}},` }
	body := `{"requests":[` + execute("INSERT INTO wide VALUES (1)") +
		execute("SELECT NULL"+strings.Repeat(", NULL", 39)+" FROM "+series(51000)) +
		execute("SELECT "+strings.Repeat("*, ", 1990)+"1 FROM wide WHERE 0") +
		strings.Repeat(execute("SELECT 1"), 60000) + `{"type":"close"}]}`
	post := func() string {
		request, err := http.NewRequest(http.MethodPost, n.URL+"/db/acme/v3/pipeline", strings.NewReader(body))
		must(t, err)
		request.Header.Set("Idempotency-Key", "k")
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		must(t, err)
		return string(answer)
	}
	if first, again := post(), post(); first != again || len(first) > 40<<20 {
		t.Errorf("the answer had %d bytes, and its repeat is %.200s", len(first), again)
	}
}
