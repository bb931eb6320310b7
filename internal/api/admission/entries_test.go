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
		for e := ReadEntries(t.Context(), []byte("head\nrow 1\n{\"spooled\":\"x\"}\nthe step's end\n"), fetch); !e.Done(); {
			got = append(got, e.Next()...)
		}
		if rest, ok := strings.CutPrefix(string(got), want+`{"type":"error"`); !ok || strings.Count(rest, "\n") != 1 {
			t.Errorf("got %s", got)
		}
	}
}
