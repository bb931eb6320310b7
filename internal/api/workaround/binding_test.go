package workaround

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
)

func TestTheClientMustReadToTheEndUnlessThereAreSeveralRows(t *testing.T) {
	const (
		head    = `{"baton":"b","base_url":null}` + "\n"
		begin   = `{"type":"step_begin","step":0,"cols":[]}` + "\n"
		row     = `{"type":"row","row":[]}` + "\n"
		end     = `{"type":"step_end","affected_row_count":0,"last_insert_rowid":"0"}` + "\n"
		changed = `{"type":"step_end","affected_row_count":1,"last_insert_rowid":"7"}` + "\n"
		failed  = `{"type":"step_error","step":0,"error":{}}` + "\n"
	)
	for _, c := range []struct {
		kept, dropped string
		left          unread
	}{
		{head + failed, "", noRows},
		{head + begin + end, "", noRows},
		{head + begin + row, end, noRows},
		{head + failed + begin + end, "", fewRows},
		{head + begin + row + changed, "", fewRows},
		{head + begin + row + row + end, "", fewRows},
		{head + begin + strings.Repeat(row, 200) + end, "", manyRows},
	} {
		got, left := readToTheEnd([]byte(c.kept + c.dropped))
		if string(got)+"\n" != c.kept || left != c.left {
			t.Errorf("%q became %q, and leaves %d", c.kept+c.dropped, got, left)
		}
	}
}

func TestAMoveNeedsAReason(t *testing.T) {
	for name, c := range map[string]struct {
		conn  directConn
		fresh bool
		want  fate
	}{
		"a new connection beside an idle one":      {directConn{calls: 3}, true, lost},
		"a spare, beside one that does not answer": {directConn{calls: 3}, false, lost},
		"another of a pool that streams share":     {directConn{calls: 3, shared: true}, false, held},
		"amid many rows":                           {directConn{calls: 3, last: answer{left: manyRows}}, true, held},
		"another stream has taken the old one":     {directConn{calls: 4}, true, held},
		"the answer to its baton was lost":         {directConn{calls: 4, taken: 3}, false, lost},
	} {
		tracker := New(Options{})
		tracker.byID["old"] = &c.conn
		if got := tracker.ask(context.Background(), move{binding{Conn: "old", Call: 3}, c.fresh}); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}

// A closingConn has its client's orderly close read just after the probe.
type closingConn struct {
	connFrom
	tracker *Tracker
	ended   error // before the probe
}

func (c *closingConn) Backlog() (int, bool, error) { return 0, false, c.ended }

func (c *closingConn) CloseWrite() error {
	c.tracker.Closed(c, true)
	return nil
}

func TestACloseFromBeforeTheProbeDoesNotAnswerIt(t *testing.T) {
	for _, left := range []unread{fewRows, manyRows} {
		for ended, want := range map[error]fate{nil: held, net.ErrClosed: lost} {
			tracker := New(Options{})
			old := &directConn{
				Conn: &closingConn{tracker: tracker, ended: ended}, id: "old", calls: 3, spares: true,
				last: answer{bound: true, left: left, progress: sent}, ended: make(chan struct{}),
			}
			tracker.direct[old.Conn], tracker.byID[old.id] = old, old
			if got := tracker.ask(t.Context(), move{binding{Conn: old.id, Call: 3}, true}); got != want {
				t.Errorf("with rows left %d, and the end %v: %d, want %d", left, ended, got, want)
			}
		}
	}
}

func TestABreakInASharedPoolEndsItsTransactions(t *testing.T) {
	for _, c := range []struct {
		host    string
		orderly bool
		want    fate
	}{{"10.0.0.1", false, lost}, {"10.0.0.1", true, held}, {"10.0.0.2", false, held}} {
		tracker := New(Options{})
		kept := &directConn{Conn: &connFrom{host: "10.0.0.1"}, id: strings.Repeat("K", 26), calls: 3, shared: true}
		other := &directConn{Conn: &connFrom{host: c.host}, ended: make(chan struct{})}
		tracker.direct[kept.Conn], tracker.byID[kept.id], tracker.direct[other.Conn] = kept, kept, other
		tracker.Closed(other.Conn, c.orderly)
		if got := tracker.ask(t.Context(), move{From: binding{Conn: kept.id, Call: 3}}); got != c.want {
			t.Errorf("%+v: a call on a third connection finds %d", c, got)
		}
		baton := tracker.unbind(Visit{Conn: kept.Conn}, fmt.Appendf(nil, "b."+bindingFormat, kept.id, 3, 0, "n1"), nil)
		if (string(baton) == "b") != (c.want == held) {
			t.Errorf("%+v: a call on the same connection has the baton %q", c, baton)
		}
	}
}
