package keys

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzKeyRecord(f *testing.F) {
	f.Add([]byte(`{"results":[null,null,{"type":"null"}]}`))
	f.Add((&record{uptime: 1 << 40}).appendHeader(nil))
	f.Add((&record{owned: true, owner: 7}).appendHeader(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, ok := parseRecord(b); ok {
			Expand(r.response, 1<<20)
		}
		parseSummary(b)
		if bytes.ContainsFunc(b, func(r rune) bool { return r < ' ' }) {
			return
		}
		for _, known := range []int{earlyPhrases, len(phrases)} {
			if got, _ := Expand(abbreviate(nil, b, byte(known)), len(b)); !bytes.Equal(got, b) {
				t.Errorf("%q came back as %q", b, got)
			}
		}
	})
}

func TestLaterPhrasesWaitForTheUpgrade(t *testing.T) {
	result := []byte(`{"results":[{"type":"ok","response":{"type":"get_autocommit","is_autocommit":true}}],"baton":"B","base_url":null}`)
	for _, upgraded := range []bool{false, true} {
		table := Table{options: &Options{AllowsFourth: func() bool { return upgraded }}}
		r, _ := parseRecord(table.encode(new(record), result, nil))
		hasLater := slices.ContainsFunc(r.response, func(code byte) bool { return lineEnd < code && code < ' ' })
		if got, _ := Expand(r.response, len(result)); !bytes.Equal(got, result) || hasLater != upgraded {
			t.Errorf("upgraded: %v, and %q is recorded", upgraded, r.response)
		}
	}
}
