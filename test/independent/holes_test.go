package independent

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// TestStepLostOnItsWay loses one statement of a transaction between two nodes, while its leader
// lives on. A client that did not wait for that answer must not commit the rest without it.
func TestStepLostOnItsWay(t *testing.T) {
	cl := quietCluster(t, "acme")
	c := cl.cluster
	for db, open := range map[string]func(*testing.T, *client, string) func(string) string{
		"socket": socketStream, "pipeline": batonStream,
	} {
		t.Run(db, func(t *testing.T) {
			cl.create(db)
			cl.expect(t, db, "CREATE TABLE t (x)", "[]")
			holders := cl.holders(db)
			entry := slices.DeleteFunc(c.nodes(), func(n *node) bool {
				return slices.Contains(holders, n)
			})[0]
			run := open(t, cl.at(entry), db)
			if code := run("BEGIN"); code != "" {
				t.Fatal("BEGIN on a healthy cluster got ", code)
			}
			codes := []string{run("INSERT INTO t VALUES (1)")}
			c.net.mute([]*node{entry}, holders[2:])
			for _, sql := range []string{"(2)", "(3)"} {
				codes = append(codes, run("INSERT INTO t VALUES "+sql))
			}
			codes = append(codes, run("COMMIT"))
			c.net.heal(true)
			var rows [][]value
			c.await("the rows to be read", func() bool { // a read that the reset has cut says nothing of them
				var read *call
				read, rows = cl.answer(db, "", "SELECT x FROM t")
				return read.Code != "OUTCOME_UNKNOWN"
			})
			if len(rows) != 0 && len(rows) != 3 || len(rows) == 0 && codes[3] == "" {
				t.Errorf("VIOLATION three inserts and COMMIT got %q, and left %v", codes, rows)
			}
			c.settle()
		})
	}
}

// socketStream returns a function that runs a statement on one stream, and gives its error's code.
func socketStream(t *testing.T, cl *client, db string) func(string) string {
	ws, _, err := websocket.Dial(t.Context(), cl.only.url+"/db/"+db+"/",
		&websocket.DialOptions{Subprotocols: []string{"hrana3"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ws.CloseNow() })
	ask := func(message object) string {
		var reply struct{ Error problem }
		err := cmp.Or(wsjson.Write(t.Context(), ws, message), wsjson.Read(t.Context(), ws, &reply))
		if err != nil {
			return fmt.Sprint("BROKEN ", err)
		}
		return reply.Error.Code
	}
	onStream := func(request object) string {
		request["stream_id"] = 1
		return ask(object{"type": "request", "request_id": 1, "request": request})
	}
	ask(object{"type": "hello", "jwt": cl.cluster.admin})
	onStream(object{"type": "open_stream"})
	return func(sql string) string { return onStream(execute(sql)) }
}

// batonStream is socketStream over HTTP. Like a stock client, it ends where it gets no baton.
func batonStream(_ *testing.T, cl *client, db string) func(string) string {
	baton, ended := "", false
	return func(sql string) string {
		if ended {
			return "UNSENT"
		}
		c := &call{DB: db}
		baton = cl.pipeline(c, cl.cluster.admin, "", baton, execute(sql)).baton
		ended = baton == ""
		return c.Code
	}
}
