package database

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestARowThatIsSpooledNeedsNoLoan(t *testing.T) {
	h := newFake(t, Options{pool: &sqlite.Pool{Size: 6 << 20}, MaxResultSize: 8 << 20, MaxCallTime: time.Hour,
		MayStage: func() bool { return true }})
	const sql = `SELECT replace(hex(zeroblob(100000)), '00', char(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 8364)), 7, zeroblob(200000)`
	reply := <-h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[{"stmt":{"sql":"CREATE TABLE t(a)"}},{"stmt":{"sql":"` + sql + `"}}]}}`)})
	var want hrana.Writer
	want.Reset(nil, true)
	want.BeginRow()
	want.Value(hrana.Value{Type: hrana.Text, Bytes: bytes.Repeat([]byte(strings.Repeat("\x01", 12)+"€"), 100000)})
	want.Value(hrana.Value{Type: hrana.Integer, Int: 7})
	want.Value(hrana.Value{Type: hrana.Blob, Bytes: make([]byte, 200000)})
	want.EndRow()
	for line := range bytes.Lines(reply.Body) {
		if spooled, ok := hrana.ParseSpooled(line); ok {
			file, _, err := h.m.OpenSpooled(spooled.ID)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			if got, _ := io.ReadAll(spool.Expand(file)); !bytes.Equal(got, want.TakeRows()) || spooled.Size != int64(len(got)) {
				t.Errorf("the row is another: it has %d bytes, and is said to have %d", len(got), spooled.Size)
			}
			return
		}
	}
	t.Errorf("got %v: %s %.500s", reply.Status, reply.Message, reply.Body)
}
