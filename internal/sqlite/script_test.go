package sqlite

import (
	"slices"
	"strings"
	"testing"
)

func TestSplit(t *testing.T) {
	const trigger = "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; END;"
	const quoted = "a 'it''s;' \";\" [;] `;` /*;*/;"
	for _, c := range []struct {
		script string
		want   []string
		rest   string
	}{
		{"", nil, ""},
		{" ;; -- nothing\n/* ; */", nil, ""},
		{"a; b;\n", []string{"a;", "b;"}, ""},
		{"-- x;\n" + quoted + " b", []string{quoted}, "b"},
		{trigger + "COMMIT;", []string{trigger, "COMMIT;"}, ""},
		{"CREATE TRIGGER t BEGIN a;\n", nil, "CREATE TRIGGER t BEGIN a;\n"},
		{"a; /* open;\n", []string{"a;"}, " /* open;\n"},
		{"a 'open;", nil, "a 'open;"},
	} {
		if got, rest := Split(c.script); !slices.Equal(got, c.want) || rest != c.rest {
			t.Errorf("Split(%q) = %q, %q; want %q, %q", c.script, got, rest, c.want, c.rest)
		}
	}
}

func TestOutline(t *testing.T) {
	got := Outline("/* a */ pragma \"Foreign_Keys\"='off'; more", 5)
	if want := []string{"PRAGMA", "FOREIGN_KEYS", "=", "OFF", ";"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func FuzzSplit(f *testing.F) {
	f.Add("a ';'; CREATE TRIGGER t BEGIN a; END; /* b")
	f.Fuzz(func(t *testing.T, script string) {
		statements, rest := Split(script)
		for _, s := range statements {
			if !strings.HasSuffix(s, ";") || len(Outline(s, 1)) != 1 {
				t.Errorf("%q is no statement", s)
			}
		}
		if !strings.HasSuffix(script, rest) {
			t.Errorf("%q is not the end of the script", rest)
		}
	})
}
