package clients

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A rawClient speaks to one node by hand.
type rawClient struct {
	*testing.T
	address, token string
}

func executeCall(baton []byte, sql, more string) string {
	head := `{"baton":null`
	if baton != nil {
		head = fmt.Sprintf(`{"baton":%q`, baton)
	}
	return fmt.Sprintf(`%s,"requests":[{"type":"execute","stmt":{"sql":%q}}%s]}`, head, sql, more)
}

// post returns the answer, and the URL that gave it.
func (c rawClient) post(url, body string) (_ []byte, from string) {
	request, err := http.NewRequest("POST", url, strings.NewReader(body))
	check(c.T, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Origin": {"https://a.example"}, "User-Agent": {"Mozilla/5.0"}}
	response, err := http.DefaultClient.Do(request)
	check(c.T, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	check(c.T, err)
	return answer, response.Request.URL.String()
}

// send announces so many bytes more than the body has.
func (c rawClient) send(target, body string, missing int) *net.TCPConn {
	conn, err := net.Dial("tcp", c.address)
	check(c.T, err)
	c.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "POST /db/acme/%s\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		target, c.token, len(body)+missing, body)
	return conn.(*net.TCPConn)
}

func TestPlainHTTP(t *testing.T) {
	nodes := startCluster(t)
	db, token := open(t, nodes, "acme"), nodes.token("acme", false)
	url := nodes.Nodes[0].URL + "/db/acme/v3/pipeline"
	const closing = `,{"type":"close"}`

	t.Run("a call that cannot be read ends its transaction", func(t *testing.T) {
		c := rawClient{t, nodes.Nodes[0].HTTP, token}
		for name, missing := range map[string]int{"malformed": 0, "cut short": 10, "too large": 1 << 30} {
			answer, _ := c.post(url, executeCall(nil, "BEGIN", `,{"type":"sequence","sql":"INSERT INTO lines VALUES ('half', 1)"}`))
			baton := hrana.BatonOf(answer, false)
			conn := c.send("v3/pipeline HTTP/1.1", executeCall(baton, "SELECT 1", ",7"), missing)
			check(t, conn.CloseWrite())
			_, _ = io.Copy(io.Discard, conn)
			if answer, _ = c.post(url, executeCall(baton, "COMMIT", closing)); !strings.Contains(string(answer), "NOT_APPLIED") {
				t.Errorf("after a call that is %s, COMMIT got %s", name, answer)
			}
		}
	})

	t.Run("a browser's own repeat is not applied", func(t *testing.T) {
		const write = "INSERT INTO lines VALUES ('once', 1)"
		c := rawClient{t, "", token}
		opened, _ := c.post(url, executeCall(nil, "SELECT 1", ""))
		for i, call := range [][2]string{
			{url, executeCall(nil, write, closing)},
			{url, executeCall(hrana.BatonOf(opened, false), write, "")},
			{strings.Replace(url, "pipeline", "cursor", 1), `{"batch":{"steps":[{"stmt":{"sql":"` + write + `"}}]}}`},
		} {
			first, from := c.post(call[0], call[1])
			if again, _ := c.post(from, call[1]); string(again) != string(first) || countLines(t, db)["once"] != i+1 {
				t.Errorf("%s got %s, and then %s", call[1], first, again)
			}
		}
	})

	t.Run("a large cursor has a length in HTTP/1.0", func(t *testing.T) {
		const rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300) SELECT zeroblob(100000) FROM n"
		conn := rawClient{t, nodes.Nodes[0].HTTP, token}.send("v3/cursor HTTP/1.0", `{"batch":{"steps":[{"stmt":{"sql":"`+rows+`"}}]}}`, 0)
		answer, err := io.ReadAll(conn)
		check(t, err)
		head, body, _ := strings.Cut(string(answer), "\r\n\r\n")
		if len(body) < 40e6 || !strings.Contains(head, fmt.Sprint("Content-Length: ", len(body))) {
			t.Errorf("%d bytes came behind %s", len(body), head)
		}
	})
}
