package clients

import (
	"bytes"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tursodatabase/libsql-client-go/libsql"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A tcpBalancer gives each connection to the next node that accepts it.
type tcpBalancer struct {
	nodes []*harness.Node
	turn  atomic.Int64
	// If losing is set, the next result is held back, and its node sent to lost. After a value on cut,
	// its connection ends.
	losing atomic.Bool
	lost   chan *harness.Node
	cut    chan struct{}
	// If hiding is set then, the node's side stays open until over is closed.
	hiding atomic.Bool
	over   <-chan struct{}
	// If late is set, all but its last two bytes are passed on first, and its pong is passed back.
	late atomic.Bool
}

// A signal has a value once something has been written to it.
type signal chan struct{}

func (s signal) Write(b []byte) (int, error) {
	select {
	case s <- struct{}{}:
	default:
	}
	return len(b), nil
}

func (b *tcpBalancer) pass(front net.Conn) {
	defer front.Close()
	var n *harness.Node
	var back net.Conn
	for i := 0; back == nil; i++ {
		if i == 2*len(b.nodes) {
			return
		}
		n = b.nodes[int(b.turn.Add(1))%len(b.nodes)]
		back, _ = net.Dial("tcp", n.HTTP)
	}
	defer back.Close()
	var hidden atomic.Bool
	passed := make(signal, 1)
	go func() {
		if _, _ = io.Copy(io.MultiWriter(back, passed), front); !hidden.Load() {
			back.Close()
		}
	}()
	for buffer := make([]byte, 32<<10); ; {
		size, err := back.Read(buffer)
		if bytes.Contains(buffer[:size], []byte("affected_row_count")) && b.losing.CompareAndSwap(true, false) {
			if b.late.Load() {
				<-passed // the request
				_, _ = front.Write(buffer[:size-2])
				select {
				case <-passed:
				case <-b.over:
				}
				_ = front.(*net.TCPConn).SetLinger(0)
			}
			b.lost <- n
			<-b.cut
			if hidden.Store(b.hiding.Swap(false)); hidden.Load() {
				front.Close()
				<-b.over
			}
			return
		}
		if _, failed := front.Write(buffer[:size]); failed != nil || err != nil {
			return
		}
	}
}

func TestGoOverWebSocket(t *testing.T) {
	c := startCluster(t)
	overHTTP := open(t, c, "acme")
	b := &tcpBalancer{nodes: c.Nodes, lost: make(chan *harness.Node), cut: make(chan struct{}), over: t.Context().Done()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			go b.pass(front)
		}
	}()
	connector, err := libsql.NewConnector(fmt.Sprintf("ws://%s/db/acme/", listener.Addr()),
		libsql.WithAuthToken(c.token("acme", false)))
	check(t, err)
	db := sql.OpenDB(connector)
	defer db.Close()
	exec := func(sql string, args ...any) error {
		_, err := db.Exec(sql, args...)
		return err
	}
	insert := func(ref string) error { return exec("INSERT INTO lines VALUES (?, 1)", ref) }
	fails := func(code string, err error) error {
		if err == nil || !strings.Contains(err.Error(), code) {
			return fmt.Errorf("got %v, want %s", err, code)
		}
		return nil
	}

	c.Eventually("a transaction", func() error { return post(db, "posted") })
	c.Eventually("infinity is refused", func() error {
		return fails("SQLITE_MISMATCH", db.QueryRow("SELECT 1e999").Scan(new(float64)))
	})
	c.Eventually("a COMMIT fails", func() error {
		tx, err := db.Begin()
		if err != nil {
			return err
		}
		_, _ = tx.Exec("CREATE TABLE tree (id INTEGER PRIMARY KEY, up REFERENCES tree DEFERRABLE INITIALLY DEFERRED)")
		_, _ = tx.Exec("INSERT INTO tree VALUES (1, 2)")
		return fails("SQLITE_CONSTRAINT", tx.Commit())
	})
	c.Eventually("a write after that", func() error { return insert("later") })
	if lines := countLines(t, overHTTP); lines["posted"] == 0 || lines["later"] == 0 {
		t.Fatalf("acknowledged writes are missing from %v", lines)
	}

	var done, refused, failed atomic.Int64
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for range 25 {
				if err := insert("equal"); err == nil {
					done.Add(1)
				} else if strings.Contains(err.Error(), "an equal statement") {
					refused.Add(1) // and so not run, since no socket breaks here
				} else {
					failed.Add(1)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d of 100 equal writes were refused", refused.Load())
	// A note comes from a write that has run, and can refuse each of the four workers once.
	if ran := done.Load() + failed.Load(); refused.Load() > 4*ran {
		t.Errorf("%d sound writes were taken for repeats of %d", refused.Load(), ran)
	}
	if n := int64(countLines(t, overHTTP)["equal"]); n < done.Load() || n > done.Load()+failed.Load() {
		t.Errorf("%d equal writes were done and %d failed, and there are %d rows", done.Load(), failed.Load(), n)
	}

	// A write that meets the note of an idle socket in its own pool goes there, and is not refused.
	c.Eventually("equal writes on two sockets of a pool", func() error {
		pool, ref := sql.OpenDB(connector), rand.Text()
		defer pool.Close()
		var conns [2]*sql.Conn
		for i := range conns {
			if conns[i], err = pool.Conn(t.Context()); err != nil {
				return err
			}
		}
		const write = "INSERT INTO lines VALUES (?, 1)"
		_, err := conns[0].ExecContext(t.Context(), write, ref)
		_, unused := conns[1].ExecContext(t.Context(), "SELECT 1")
		if err = errors.Join(err, unused, conns[0].Close(), conns[1].Close()); err == nil {
			_, err = pool.Exec(write, ref)
		}
		return err
	})
	c.Eventually("two programs create one table if it is absent", func() (failed error) {
		create := "CREATE TABLE IF NOT EXISTS t" + rand.Text() + " (a)"
		for range 2 {
			pool := sql.OpenDB(connector)
			defer pool.Close()
			_, err := pool.Exec(create)
			failed = errors.Join(failed, err)
		}
		return failed
	})

	for fault, do := range map[string]func(*harness.Node){
		"cut": func(*harness.Node) {}, "kill": (*harness.Node).Kill,
		"hidden cut": func(*harness.Node) { b.hiding.Store(true) },
		"late cut":   func(*harness.Node) {}, "late hidden cut": func(*harness.Node) { b.hiding.Store(true) },
	} {
		told, ref := make(chan error), fault
		b.late.Store(strings.HasPrefix(fault, "late"))
		c.Eventually("a write commits unheard", func() error {
			ref += "'"
			b.losing.Store(true)
			go func() { told <- insert(ref) }()
			select {
			case err := <-told:
				return err
			case n := <-b.lost:
				do(n)
				b.cut <- struct{}{}
				return nil
			}
		})
		check(t, fails("OUTCOME_UNKNOWN", <-told))
		c.restartKilled()
		var n int
		c.Eventually("a count", func() error { return db.QueryRow("SELECT count(*) FROM lines WHERE ref = ?", ref).Scan(&n) })
		if n != 1 {
			t.Errorf("after a %s, the write was applied %d times", fault, n)
		}
		c.Eventually("the application's own repeat", func() error { return insert(ref) })
	}
}
