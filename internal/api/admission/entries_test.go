package admission

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/s2"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/memory"
)

func TestRowsThatAreLostEndTheCursorWithAnError(t *testing.T) {
	var sent bytes.Buffer
	w := s2.NewWriter(&sent)
	w.Write([]byte("row 2\nrow"))
	w.Close()
	for want, fetch := range map[string]Fetcher{
		"head\nrow 1\n": func(context.Context, hrana.Spooled) (io.ReadCloser, error) { return nil, io.ErrClosedPipe },
		"head\nrow 1\nrow 2\n": func(context.Context, hrana.Spooled) (io.ReadCloser, error) {
			return io.NopCloser(io.MultiReader(&sent, iotest.ErrReader(io.ErrUnexpectedEOF))), nil
		},
	} {
		var got []byte
		for e := New(Options{Fetch: fetch}).ReadEntries(t.Context(), Grant{}, []byte("head\nrow 1\n{\"spooled\":\"x\",\"size\":12}\nthe step's end\n")); !e.Done(); {
			got = append(got, e.Next()...)
		}
		if rest, ok := strings.CutPrefix(string(got), want+`{"type":"error"`); !ok || strings.Count(rest, "\n") != 1 {
			t.Errorf("got %s", got)
		}
	}
}

func TestALongRowIsChargedOrPassesInPieces(t *testing.T) {
	row := strings.Repeat("x", 40*pieceSize)
	const lost = `{"type":"error"`
	for _, c := range []struct {
		room          bool
		spooled, want string
	}{
		{true, row + "\n" + row + "y\n", row + "\n" + row + "y\nend\n"},
		{false, row + "\n" + row + "y\n", row + "\n" + row + "y\nend\n"},
		{true, row, lost},
		{false, row, row + "\n" + lost},
	} {
		var sent bytes.Buffer
		w := s2.NewWriter(&sent, s2.WriterBlockSize(pieceSize))
		io.WriteString(w, c.spooled)
		w.Close()
		g := New(Options{Fetch: func(context.Context, hrana.Spooled) (io.ReadCloser, error) { return io.NopCloser(&sent), nil }})
		if !c.room {
			g.rows.limit = 8 * pieceSize
		}
		var got []byte
		e := g.ReadEntries(t.Context(), Grant{}, fmt.Appendf(nil, "head\n{\"spooled\":\"x\",\"size\":%d}\nend\n", 2*len(row)+3))
		for !e.Done() {
			piece := e.Next()
			if got = append(got, piece...); len(piece) > pieceSize || (len(e.ahead)-1)*pieceSize > int(g.rows.used()) {
				t.Fatalf("a piece has %d bytes, and %d more count for %v", len(piece), len(e.ahead), g.rows.used())
			}
		}
		if e.Close(); !strings.HasPrefix(string(got), "head\n"+c.want) || g.rows.used()+g.buffers.used() != 0 {
			t.Errorf("with room %v, got %d bytes that end in %q, and %v stay held", c.room, len(got), got[max(len(got)-200, 0):], g.rows.used())
		}
	}
}

func TestBusySocketsCostTheirDatabaseNoResultAndNoRows(t *testing.T) {
	node := memory.NewAccount(3 << 30)
	node.Measured(3 << 29) // so it lends its least
	g := New(Options{Memory: node, Cluster: noCluster{},
		Fetch: func(context.Context, hrana.Spooled) (io.ReadCloser, error) { return http.NoBody, nil }})
	for _, name := range []string{"", "other"} {
		for g.sockets.try(name, Small, 0) == nil {
		}
	}
	if r := g.Answer(&Exchange{}, database.Reply{Body: make([]byte, 1<<20)}); len(r.Body) != 1<<20 {
		t.Errorf("a result became %s", r.Body)
	}
	node.Book(1 << 30)
	e := g.ReadEntries(t.Context(), Grant{}, []byte("head\n{\"spooled\":\"x\"}\nend\n"))
	if got := string(e.Next()) + string(e.Next()); got != "head\nend\n" {
		t.Errorf("a cursor became %s", got)
	}
}

func TestStepsTakeTheirOwnRowsFromAFileThatTheyShare(t *testing.T) {
	const lines = "head\n" + `{"spooled":"x","size":4}` + "\nend 1\n" + `{"spooled":"x","size":4,"skip":6}` + "\nend 2\n"
	for spooled, want := range map[string]string{
		"a\nb\nfailedc\nd\nfailed": "head\na\nb\nend 1\nc\nd\nend 2\n",
		"a\nb\nfailedc\n":          "head\na\nb\nend 1\nc\n" + `{"type":"error"`,
		"a\nb\nfai":                "head\na\nb\nend 1\n" + `{"type":"error"`,
	} {
		var sent, got bytes.Buffer
		w := s2.NewWriter(&sent)
		io.WriteString(w, spooled)
		w.Close()
		fetches := 0
		fetch := func(context.Context, hrana.Spooled) (io.ReadCloser, error) {
			fetches++
			return io.NopCloser(&sent), nil
		}
		for e := New(Options{Fetch: fetch}).ReadEntries(t.Context(), Grant{}, []byte(lines)); !e.Done(); {
			got.Write(e.Next())
		}
		if !strings.HasPrefix(got.String(), want) || fetches != 1 {
			t.Errorf("%q: got %q, in %d fetches", spooled, &got, fetches)
		}
	}
}
