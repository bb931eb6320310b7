package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAScriptIsCutWithoutChangingAByte(t *testing.T) {
	for script, want := range map[string]string{
		"a;b ;\n\n-- c;\nd":                       `1 "a;" 1 "b ;" 4 "d"`,
		"a 'x\r\n.quit\n\t;';\r\n.tables\r\nb /*": `1 "a 'x\r\n.quit\n\t;';" 4 "" 5 "b /*"`,
		"\ufeffa\n.5;\n.quit\nb;":                 `1 "a\n.5;"`,
		"CREATE TRIGGER t BEGIN a; END -- last":   `1 "CREATE TRIGGER t BEGIN a; END -- last"`,

		"a;\nb 'M\xfcller';":          "line 2: the SQL is not UTF-8",
		"a;\nb \x00 c;":               "line 2: ",
		"a;\n\n.import x":             "line 3: .import is not a command",
		"a;\nb 'cut; short":           "line 2: the input ends inside",
		"CREATE TRIGGER t BEGIN a; b": "line 1: the input ends inside",
	} {
		steps, err := parseScript([]byte(script))
		var parts []string
		for _, step := range steps {
			parts = append(parts, fmt.Sprintf("%d %q", step.line, step.sql))
		}
		if got := strings.Join(parts, " "); got != want &&
			(err == nil || !strings.HasPrefix(err.Error(), want)) {
			t.Errorf("%q: got %s, %v; want %s", script, got, err, want)
		}
	}
}

func BenchmarkParseLongStatement(b *testing.B) {
	script := "INSERT INTO t VALUES\n" + strings.Repeat("('rent; May', 1),\n", 20_000) + "('', 0);"
	for b.Loop() {
		parseScript([]byte(script))
	}
}
