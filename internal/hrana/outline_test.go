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
		{"a long text", call(execute(`"sql":"` + long + `\nEnd"`)), call(execute(`"sql":` + anySQL)), true},
		{"a long write", call(execute(`"sql":"\n insert ` + long + `"`)), call(execute(`"sql":"\n insert"`)), true},
		{"a long script", call(`{"sql":"INSERT ` + long + `"}`), call(`{"sql":` + plainSQL + `}`), true},
		{"one with like words", call(`{"sql":"` + long + ` end_date, spend, committed \u003c \u4e00"}`), call(`{"sql":` + plainSQL + `}`), true},
		{"one that commits", call(`{"sql":"` + long + `\u003bCommit"}`), call(`{"sql":` + anySQL + `}`), true},
		{"one that may", call(`{"sql":"` + long + `;COM\u004dIT"}`), call(`{"sql":` + anySQL + `}`), true},
		{"many and a commit", call(many, commit), `{"baton":"b"` + anyCall(anySQL), true},
		{"many and a stored one", call(many, execute(`"sql_id":1`)), `{"baton":"b"` + anyCall(anySQL), true},
		{"many requests", call(many), `{"baton":"b"` + anyCall(plainSQL), true},
		{"the baton last", `{"requests":[` + many + `],"baton":"b"}`, `{"baton":"b"` + anyCall(plainSQL), true},
		{"cut short", call(commit)[:40], `{"baton":"b"` + anyCall(anySQL), true},
		{"a long baton", `{"baton":"` + long + `","requests":[]}`, "", true},
		{"a null baton", `{"baton":null,"requests":[{"baton":"b"}]}`, "", false},
		{"no baton", `{"requests":[{"baton":"b"}],"x":"baton"}`, "", false},
		{"a text is copied for one colon only", `{"baton"::"b"}`, "", false},
		{"nothing", "", "", false},
	} {
		got, _, continues := Outline(strings.NewReader(c.body), limit)
		if string(got) != c.want || continues != c.continues {
			t.Errorf("%s: got %.200s, %v", c.name, got, continues)
		}
	}
	var p Pipeline
	if body := []byte(`{"baton":"b"` + anyCall(anySQL)); p.Decode(body) != nil || p.DecodeCursor(body) != nil {
		t.Error("the call that stands for any is malformed")
	}
}

func TestARefusalNeedsNoLongValue(t *testing.T) {
	call := func(text, blob string) string {
		return `{"requests":[{"type":"execute","stmt":{"sql":"SELECT \"value\":\"` + strings.Repeat("x", 2*maxOutlined) + `",` +
			`"args":[{"type":"text","value" : "` + text + `"},{"type":"blob","base64":"` + blob + `"},{"type":"text","value":"short\\"}]}}]}`
	}
	// The second falls on the edges of the outliner's buffer in every way.
	for _, text := range []string{strings.Repeat(`\\`, 1<<16), strings.Repeat(`abc\"\\\"`, 1<<17)} {
		whole := call(text, strings.Repeat("AAAA", maxOutlined))
		if got := WithoutLongValues([]byte(whole)); string(got) != call("", "") {
			t.Errorf("got %.100s...", got[min(len(got), 2*maxOutlined):])
		}
		if cut := whole[:len(whole)/2]; string(WithoutLongValues([]byte(cut))) != cut {
			t.Error("a call that is cut short has changed")
		}
		for _, pad := range []string{"", " "} {
			if got, _, _ := Outline(strings.NewReader(pad+`{"baton":"b",`+whole[1:]), 1<<12); !strings.HasSuffix(string(got), `"args":[]}}]}`) {
				t.Errorf("its outline is %.100s", got)
			}
		}
	}
}
