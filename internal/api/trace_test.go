package api

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database"
)

func TestAnAnswersRequestIDIsInTheLog(t *testing.T) {
	t.Parallel()
	const call = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}`
	router := routerFunc(func(name string, _ database.Call) database.Reply {
		if name == "busy" {
			return database.Reply{Status: database.NotApplied, Message: "too busy"}
		}
		return database.Reply{Body: []byte(`[{"a":0,"query_duration_ms":1.5,"b":0},{"a":0,"query_duration_ms":2,"b":0}]`), Leader: "n2"}
	})
	for path, body := range map[string]func() io.Reader{
		"fast":    func() io.Reader { return strings.NewReader(call) },
		"general": func() io.Reader { return io.MultiReader(strings.NewReader(call)) }, // in chunks
	} {
		file, err := os.Create(filepath.Join(t.TempDir(), "log"))
		check(t, err)
		defer file.Close()
		f := start(t, Options{Router: router, Logger: slog.New(slog.NewTextHandler(file, nil))})
		expect := func(name, wantID, wantTiming, wantLine string, headers ...string) {
			t.Helper()
			a := f.do("POST /db/"+name+"/v3/pipeline", body(), headers...)
			log, err := os.ReadFile(file.Name())
			check(t, err)
			id, timing := a.Header.Get("X-Request-Id"), a.Header.Get("Server-Timing")
			line := regexp.MustCompile("request_id=" + id + " .*").Find(log)
			for pattern, got := range map[*regexp.Regexp]string{whole(wantID): id, whole(wantTiming): timing, whole(wantLine): string(line)} {
				if !pattern.MatchString(got) {
					t.Errorf("%s path, %s, %v: got %q, want %s", path, name, headers, got, pattern)
				}
			}
		}
		const timing = `total;dur=[0-9.]+, sql;dur=3.500`
		expect("acme", "", "", "")
		expect("acme", "quiet-1", "", "", "X-Request-Id", "quiet-1")
		expect("acme", "mine-2", timing, ".* database=acme .* leader=n2 outcome=answered .*", "X-Request-Id", "mine-2", "Flotilla-Trace", "1")
		expect("acme", `\w{26}`, timing, ".+", "X-Request-Id", "a forged=field", "Flotilla-Trace", "1")
		expect("busy", `\w{26}`, "", `.* outcome=not_applied .* cause="too busy"`)
	}
}

func whole(pattern string) *regexp.Regexp { return regexp.MustCompile("^" + pattern + "$") }
