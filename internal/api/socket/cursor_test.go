package socket

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestACursorTakesAboutWhatItsReplyIsCountedFor(t *testing.T) {
	write := func(forCursor bool) []byte {
		var w hrana.Writer
		w.Reset(nil, forCursor)
		w.Begin(hrana.Batch)
		for _, rows := range []int{100_000, 0, 1} {
			w.BeginStmt(hrana.AppendCols(nil, []hrana.Col{{Name: "a"}}))
			for i := range rows {
				v := hrana.Value{Type: hrana.Null}
				if i%1000 == 0 {
					v = hrana.Value{Type: hrana.Text, Bytes: []byte("],[\"\\\n\u2028")}
				}
				w.BeginRow()
				w.Value(v)
				w.EndRow()
			}
			w.EndStmt(1, 2)
			w.SkipStmt()
			w.FailStmt("SQLITE_ERROR", "[\n")
		}
		w.End()
		return w.Finish(nil)
	}
	reply := write(false)
	_, answers, err := hrana.SplitResponse(reply)
	if err != nil {
		t.Fatal(err)
	}
	socket := &conn{server: &Server{controller: admission.New(admission.Options{})}, out: make(chan *outgoing, 1)}
	c := cursor{stream: &stream{conn: socket}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.fill(answers[0])
	runtime.ReadMemStats(&after)
	if took := int(after.TotalAlloc - before.TotalAlloc); took > 3*len(reply) || c.entries.Len() > len(reply)+1000 {
		t.Errorf("for a reply of %d bytes it took %d, and keeps %d", len(reply), took, c.entries.Len())
	}

	var got [][]byte
	for c.entries.Len() > 0 {
		c.fetch(&job{Message: hrana.Message{MaxCount: 7}})
		_, part, _ := bytes.Cut((<-socket.out).message, []byte(`{"type":"fetch_cursor","entries":[`))
		got = append(got, part[:bytes.LastIndex(part, []byte(`],"done"`))])
	}
	want := bytes.Split(bytes.TrimSpace(write(true)), []byte("\n"))[1:]
	if !bytes.Equal(bytes.Join(got, []byte(",")), bytes.Join(want, []byte(","))) {
		t.Error("its entries are not those of a cursor over HTTP")
	}
}
