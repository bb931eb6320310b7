package sqlite

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// needFullBuild skips a test of what only the Makefile's tags bring.
func needFullBuild(t testing.TB) {
	t.Helper()
	if err := CheckBuild(); err != nil {
		t.Skip(err)
	}
}

func needModulesOf(t testing.TB, sql string) {
	t.Helper()
	if strings.Contains(strings.ToLower(sql), "fts5") {
		needFullBuild(t)
	}
}

// Both headers go through the compiler together, ours with its constants and types renamed.
func TestTheDeclarationsAgreeWithTheModule(t *testing.T) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/mattn/go-sqlite3").Output()
	if err != nil {
		t.Fatal(err)
	}
	header, err := os.ReadFile("api.h")
	if err != nil {
		t.Fatal(err)
	}
	var source strings.Builder
	check := func(format string, args ...any) {
		fmt.Fprintf(&source, "_Static_assert(%s, %[1]q);\n", fmt.Sprintf(format, args...))
	}
	all := func(pattern, in string) [][]string {
		found := regexp.MustCompile(pattern).FindAllStringSubmatch(in, -1)
		if len(found) == 0 {
			t.Fatalf("nothing matches %s", pattern)
		}
		return found
	}
	source.WriteString("#include <stddef.h>\n#define SQLITE_ENABLE_PREUPDATE_HOOK\n#include \"sqlite3-binding.h\"\n")
	for _, constant := range all(`(SQLITE_\w+) = (\w+)`, string(header)) {
		check("%s == %s", constant[1], constant[2])
	}
	for _, function := range all(`(?m)^[\w *]+\b(sqlite3_\w+)\([^;]*;`, string(header)) {
		// The first line needs it to exist, and the second would conflict with another type.
		fmt.Fprintf(&source, "typedef __typeof__(%s) has_%[1]s;\n%s\n", function[1], function[0])
	}
	for _, structure := range all(`struct (\w+) (\{[^}]*\})`, string(header)) {
		name, body := structure[1], structure[2]
		fmt.Fprintf(&source, "struct our_%s %s;\n", name, body)
		for _, field := range all(`(?m)^\t[^(;]*?(?:\(\*(\w+)\)\(.*|\b(\w+));$`, body) {
			check("offsetof(struct our_%s, %s) == offsetof(%[1]s, %[2]s)", name, field[1]+field[2])
			check("__builtin_types_compatible_p(__typeof__(((struct our_%s *)0)->%s), "+
				"__typeof__(((%[1]s *)0)->%[2]s))", name, field[1]+field[2])
		}
	}
	compiler := exec.Command("cc", "-fsyntax-only", "-I", strings.TrimSpace(string(dir)), "-x", "c", "-")
	compiler.Stdin = strings.NewReader(source.String())
	if out, err := compiler.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestAnFTS5OptionWithoutAValueIsAnError(t *testing.T) {
	needFullBuild(t)
	// This ends the process under the FTS5 of SQLite 3.40.
	expect(t, open(t, new(memFile)),
		"CREATE VIRTUAL TABLE f USING fts5(a, tokenize='trigram case_sensitive')", "SQLITE_ERROR")
}

// The Dockerfile, like the README, installs none of SQLite's packages.
func TestNothingComesFromTheSystemsSQLite(t *testing.T) {
	fromSystem := regexp.MustCompile(`#include <sqlite3|#cgo.*-l.*sqlite3`)
	files, _ := filepath.Glob("*.[cgh]*")
	for _, name := range files {
		source, _ := os.ReadFile(name)
		if line := fromSystem.Find(source); line != nil && name != "library_test.go" {
			t.Errorf("%s has %s", name, line)
		}
	}
}
