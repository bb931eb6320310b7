package admission

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/s2"

	"github.com/flotilla-db/flotilla/internal/hrana"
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
		for e := New(Options{Fetch: fetch}).ReadEntries(t.Context(), Grant{}, []byte("head\nrow 1\n{\"spooled\":\"x\"}\nthe step's end\n")); !e.Done(); {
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
		e := g.ReadEntries(t.Context(), Grant{}, []byte("head\n{\"spooled\":\"x\"}\nend\n"))
		for !e.Done() {
			piece := e.Next()
			if got = append(got, piece...); len(piece) > pieceSize || (len(e.ahead)-1)*pieceSize > int(g.rows.used()) {
				t.Fatalf("a piece has %d bytes, and %d more count for %v", len(piece), len(e.ahead), g.rows.used())
			}
		}
		if e.Close(); !strings.HasPrefix(string(got), "head\n"+c.want) || g.rows.used()+g.sockets.used() != 0 {
			t.Errorf("with room %v, got %d bytes that end in %q, and %v stay held", c.room, len(got), got[max(len(got)-200, 0):], g.rows.used())
		}
	}
}
