package main

// These tests need no cluster. Those in test/cli run the commands against real ones.

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

func runCommand(t *testing.T, args ...string) (code int, output string) {
	var out bytes.Buffer
	root := newRootCommand()
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(args)
	return execute(t.Context(), root), out.String()
}

func TestEveryCommandHasAnExample(t *testing.T) {
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		if cmd.Short == "" || cmd.Example == "" && cmd.Runnable() && !cmd.Hidden {
			t.Errorf("%s lacks a summary or an example", cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(newRootCommand())
}

func TestExitCodes(t *testing.T) {
	for line, want := range map[string]int{
		"db --help":                           0,
		"nonsense":                            exitUsage,
		"db nonsense":                         exitUsage,
		"db create":                           exitUsage,
		"db limit a lots":                     exitUsage,
		"db rescue --accept-data-loss":        exitUsage,
		"set-aside purge --yes":               exitUsage,
		"db rescue a --node n1":               exitUsage,
		"sql --all DELETE":                    exitUsage,
		"token --admin":                       exitUsage,
		"token --admin --secret-file missing": exitFailure,
		"status --url 127.0.0.1:1":            exitUnavailable,
	} {
		if got, output := runCommand(t, strings.Fields(line)...); got != want {
			t.Errorf("flotilla %s: exit code %d, want %d: %s", line, got, want, output)
		}
	}
}

func TestAnUnsetVariableDoesNotWidenAChange(t *testing.T) {
	for _, line := range []string{
		"db restore --all --undo --before-migration=",
		"set-aside purge --all --yes --node=", "set-aside purge --all --yes --id=", "set-aside purge --all --yes --reason=",
		"migrate --applied-through=", "db import dir --applied-through=",
	} {
		code, output := runCommand(t, strings.Fields(line+" --url 127.0.0.1:1")...)
		if code != exitUsage || !strings.Contains(output, "needs a value") {
			t.Errorf("flotilla %s: exit code %d: %s", line, code, output)
		}
	}
}

func TestATenantsErrorCannotSteerTheTerminal(t *testing.T) {
	var out bytes.Buffer
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.RunE = func(*cobra.Command, []string) error { return errors.New("a\x1b[2J\nb") }
	root.SetErr(&out)
	root.SetArgs([]string{})
	execute(t.Context(), root)
	if want := "flotilla: a\\x1b[2J\nb\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}

func TestFlagsOverrideTheEnvironment(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "secret")
	runCommand(t, "secret", secret)
	t.Setenv("FLOTILLA_SECRET_FILE", secret)
	t.Setenv("FLOTILLA_TTL", "soon")
	if _, output := runCommand(t, "token", "--admin"); !strings.Contains(output, "FLOTILLA_TTL") {
		t.Errorf("a bad variable is not named: %s", output)
	}
	t.Setenv("FLOTILLA_JSON", "true")
	if code, output := runCommand(t, "token", "--admin", "--ttl", "1h"); code != 0 || output[0] == '{' {
		t.Errorf("exit code %d: %s", code, output)
	}
}

func TestNoValueIsLostOnItsWayOut(t *testing.T) {
	null, empty := hrana.Value{}, hrana.Value{Type: hrana.Text}
	control := hrana.Value{Type: hrana.Text, Bytes: []byte("\u009b")}
	for _, c := range []struct {
		format, columns string
		row             []hrana.Value
		want            string
	}{
		{"csv", "a", []hrana.Value{null}, "a\n\"\"\n"},
		{"csv", "a b", []hrana.Value{null, empty}, "a,b\n,\"\"\n"},
		{"json", "a a", []hrana.Value{null, control}, `{"a":null,"a:1":"\u009b"}` + "\n"},
	} {
		var out strings.Builder
		rows := rowFormats[c.format](&out, strings.Fields(c.columns))
		rows.write(c.row)
		if err := rows.flush(); err != nil || out.String() != c.want {
			t.Errorf("%s: got %q, want %q: %v", c.format, out.String(), c.want, err)
		}
	}
}

func TestRowFormats(t *testing.T) {
	row := []hrana.Value{
		{}, {Type: hrana.Integer, Int: math.MaxInt64}, {Type: hrana.Float, Float: 2},
		{Type: hrana.Text, Bytes: []byte("é,\x1b\n")}, {Type: hrana.Blob, Bytes: []byte{1}},
	}
	for format, want := range map[string]string{
		"csv":  "a,b,c,d,e\n,9223372036854775807,2.0,\"é,\x1b\n\",x'01'\n",
		"json": `{"a":null,"b":9223372036854775807,"c":2.0,"d":"é,\u001b\n","e":"x'01'"}` + "\n",
		"table": `a     b                    c    d         e
----  -------------------  ---  --------  -----
NULL  9223372036854775807  2.0  é,\x1b\n  x'01'
`,
	} {
		var out strings.Builder
		rows := rowFormats[format](&out, []string{"a", "b", "c", "d", "e"})
		rows.write(row)
		if err := rows.flush(); err != nil || out.String() != want {
			t.Errorf("%s: %v, got\n%s", format, err, out.String())
		}
	}
}

func TestMigrationsAreOrderedByNumber(t *testing.T) {
	dir := t.TempDir()
	add := func(name string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("SELECT 1"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"10_c.sql", "9_b.sql", "000_a.sql", "README"} {
		add(name)
	}
	folder, err := migrate.ReadDir(dir)
	var names []string
	for _, file := range folder.Files {
		names = append(names, file.Name)
	}
	if err != nil || !slices.Equal(names, []string{"000_a", "9_b", "10_c"}) {
		t.Errorf("got %v, %v", names, err)
	}
	add("09_again.sql")
	if _, err := migrate.ReadDir(dir); err == nil {
		t.Error("two files with one number were accepted")
	}
}

func TestAnInterruptedDrainSaysThatItGoesOn(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/nodes" { // the drain was accepted, and the command asks how far it is
			interrupt()
			<-r.Context().Done()
		}
		w.Header().Set("Content-Type", "application/json")
		w.Write([]byte("{}"))
	}))
	defer node.Close()
	var out bytes.Buffer
	root := newRootCommand()
	root.SetErr(&out)
	root.SetArgs([]string{"node", "drain", "n1", "--url", node.URL})
	if code := execute(ctx, root); code != exitInterrupted || !strings.Contains(out.String(), "goes on") {
		t.Errorf("exit code %d: %s", code, &out)
	}
}
