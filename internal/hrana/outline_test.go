package hrana

import (
	"strings"
	"testing"
)

func TestAnOutlineKeepsTheBatonAndWhatMayEndATransaction(t *testing.T) {
	const limit = 4 << 10
	long := strings.Repeat(`x\"]\\`, limit)
	execute := func(stmt string) string { return `{"type":"execute","stmt":{` + stmt + `}}` }
	call := func(requests ...string) string {
		return `{"baton":"b","requests":[` + strings.Join(requests, ",") + `]}`
	}
	commit, many := execute(`"sql":"COMMIT"`), strings.Repeat(`{"type":"close"},`, limit)+`{}`
	for _, c := range []struct {
		name, body, want string
		continues        bool
	}{
		{"arguments", call(execute(`"sql":"a b", "args": [{"value":"`+long+`"},[]],"want_rows":true`), commit),
			call(execute(`"sql":"a b","args":[],"want_rows":true`), commit), true},
		{"null arguments", call(execute(`"named_args":null,"sql":"args"`), commit),
			call(execute(`"named_args":null,"sql":"args"`), commit), true},
		{"a long text", call(execute(`"sql":"` + long + `"`)), call(execute(`"sql":` + anySQL)), true},
		{"a long write", call(execute(`"sql":"\n insert ` + long + `"`)), call(execute(`"sql":"\n insert"`)), true},
		{"a long script", call(`{"sql":"INSERT ` + long + `"}`), call(`{"sql":` + anySQL + `}`), true},
		{"many requests", call(many), `{"baton":"b"` + anyCall, true},
		{"the baton last", `{"requests":[` + many + `],"baton":"b"}`, `{"baton":"b"` + anyCall, true},
		{"cut short", call(commit)[:40], `{"baton":"b"` + anyCall, true},
		{"a long baton", `{"baton":"` + long + `","requests":[]}`, "", true},
		{"a null baton", `{"baton":null,"requests":[{"baton":"b"}]}`, "", false},
		{"no baton", `{"requests":[{"baton":"b"}],"x":"baton"}`, "", false},
		{"a text is copied for one colon only", `{"baton"::"b"}`, "", false},
		{"nothing", "", "", false},
	} {
		got, continues := Outline(strings.NewReader(c.body), limit)
		if string(got) != c.want || continues != c.continues {
			t.Errorf("%s: got %.200s, %v", c.name, got, continues)
		}
	}
	var p Pipeline
	if body := []byte(`{"baton":"b"` + anyCall); p.Decode(body) != nil || p.DecodeCursor(body) != nil {
		t.Error("the call that stands for any is malformed")
	}
}
