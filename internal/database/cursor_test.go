package database

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/spool"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestACursorSpoolsWithinItsLimits(t *testing.T) {
	const endless = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) "
	room, upgraded := new(counter), new(counter)
	space := sqlite.NewTempSpace(room.Load)
	h := withTable(t, Options{MaxResultSize: 16 << 10, TempSpace: space, MayStage: func() bool { return upgraded.Load() != 0 }})
	expect := func(sql string, wantRows int, wantEnd string) {
		t.Helper()
		reply := <-h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[{"stmt":{"sql":` + quote(endless+sql) + `}}]}}`)})
		rows, end := bytes.Count(reply.Body, []byte(`"row":`)), reply.Status.String()
		for line := range bytes.Lines(reply.Body) {
			if spooled, ok := hrana.ParseSpooled(line); ok {
				file, _, err := h.m.OpenSpooled(spooled.ID)
				if err != nil {
					t.Fatal(err)
				}
				text, _ := io.ReadAll(spool.Expand(file))
				rows += bytes.Count(text, []byte(`"row":`))
				file.Close()
			}
			end = string(line)
		}
		if rows != wantRows || !strings.Contains(end, wantEnd) {
			t.Errorf("%s: got %d rows, and %s", sql, rows, end)
		}
		if !space.Take(room.Load()) || !space.Take(-room.Load()) {
			t.Errorf("%s has kept some space", sql)
		}
	}
	room.Store(1 << 30)
	expect("SELECT i FROM n LIMIT 1000", 0, "RESPONSE_TOO_LARGE")
	upgraded.Store(1)
	expect("SELECT randomblob(100) FROM n LIMIT 10000", 10000, "step_end")
	expect("SELECT randomblob(9000) FROM n LIMIT 10", 10, "step_end")
	expect("SELECT randomblob(100) FROM n", 0, "RESPONSE_TOO_LARGE")
	expect("SELECT iif(i < 9000, randomblob(100), json('x' || i)) FROM n", 0, "malformed JSON")
	expect("INSERT INTO t SELECT i + 1 FROM n LIMIT 5000 RETURNING a", 5000, "step_end")
	room.Store(1)
	expect("INSERT INTO t SELECT -i FROM n LIMIT 5000 RETURNING randomblob(200)", 0, NotApplied.String())
	h.expect("5001", "SELECT count(*) FROM t")
}

func TestSmallStepsAfterALargeOneTakeNoFiles(t *testing.T) {
	h := withTable(t, Options{MaxResultSize: 1 << 20, MayStage: func() bool { return true }})
	steps := `{"stmt":{"sql":"SELECT printf('%900000d', 1)"}}` + strings.Repeat(`,{"stmt":{"sql":"SELECT printf('%1000d', 1)"}}`, 100)
	reply := <-h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[` + steps + `]}}`)})
	if rows := bytes.Count(reply.Body, []byte(`"row":`)); rows != 101 {
		t.Errorf("got %d rows: %v %s", rows, reply.Status, reply.Message)
	}
}

func TestSpooledRowsOutlastASlowCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := withLargeTable(t, Options{MaxResultSize: 16 << 10})
		for _, sql := range []string{updateLarge + " RETURNING id", updateLarge + " WHERE id < 1000 RETURNING id"} {
			h.set(func() { h.paused = true })
			answer := h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[{"stmt":{"sql":` + quote(sql) + `}}]}}`)})
			time.Sleep(2 * time.Minute)
			h.set(func() { h.paused = false })
			reply, files := <-answer, 0
			for line := range bytes.Lines(reply.Body) {
				if spooled, ok := hrana.ParseSpooled(line); ok {
					file, _, err := h.m.OpenSpooled(spooled.ID)
					if files++; err != nil {
						t.Fatalf("%s: %v", sql, err)
					}
					file.Close()
				}
			}
			if files != 1 {
				t.Errorf("%s: %v, with %d files", sql, reply.Status, files)
			}
		}
	})
}

func TestTheStepsOfACursorShareAFile(t *testing.T) {
	const rows = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 9) SELECT "
	h := withTable(t, Options{MaxResultSize: 1 << 20, MayStage: func() bool { return true }})
	var steps []string
	for i := range 200 {
		sql := fmt.Sprintf("printf('%%3000d', %d) FROM n", i)
		if i%10 == 5 {
			sql = "iif(i < 9, printf('%3000d', 0), json('x' || i)) FROM n"
		}
		steps = append(steps, `{"stmt":{"sql":`+quote(rows+sql)+`}}`)
	}
	reply := <-h.submit(Call{Kind: Cursor, Body: []byte(`{"batch":{"steps":[` + strings.Join(steps, ",") + `]}}`)})
	files, step, got, parts := map[string]io.Reader{}, 0, 0, 0
	for line := range bytes.Lines(reply.Body) {
		fmt.Sscanf(string(line), `{"type":"step_begin","step":%d`, &step)
		if spooled, ok := hrana.ParseSpooled(line); ok {
			if parts++; files[spooled.ID] == nil {
				file, _, err := h.m.OpenSpooled(spooled.ID)
				if err != nil {
					t.Fatal(err)
				}
				defer file.Close()
				files[spooled.ID] = spool.Expand(file)
			}
			line, _ = io.ReadAll(io.LimitReader(files[spooled.ID], spooled.Skip+spooled.Size))
			line = line[spooled.Skip:]
		}
		got += bytes.Count(line, fmt.Appendf(nil, ` %d"}]}`, step))
	}
	if len(files) != 1 || got != 180*9 {
		t.Errorf("%d rows, in %d parts of %d files", got, parts, len(files))
	}
}
