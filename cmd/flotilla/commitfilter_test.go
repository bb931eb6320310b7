package main

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

// logOf returns what db log prints of some commits, which are given in JSON and a minute apart from noon on.
func logOf(t *testing.T, f commitFilter, commits ...string) string {
	kept, err := f.latest(func(yield func(feedCommit, error) bool) {
		for i, text := range commits {
			c := feedCommit{Time: noon.Add(time.Duration(i) * time.Minute), mayLackKeys: strings.Contains(text, "earlier")}
			if err := json.Unmarshal([]byte(text), &c); err != nil {
				t.Fatal(err)
			} else if !yield(c, nil) {
				return
			}
		}
	}, 20)
	if err != nil {
		return err.Error()
	}
	var out strings.Builder
	for _, c := range kept {
		c.print(&out)
	}
	return out.String()
}

var noon = time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)

func TestTheLogFindsARowByItsPrimaryKey(t *testing.T) {
	const (
		seventh = `{"cursor":"1-","changes":[{"table":"t","op":"update","key":{"rowid":6},"primary_key":["id"],"old":{"id":7,"a":0},"new":{"id":7,"a":1}}]}`
		eighth  = `{"cursor":"2-","changes":[{"table":"t","op":"update","key":{"rowid":7},"primary_key":["id"],"old":{"id":8,"a":0},"new":{"id":8,"a":1}}]}`
	)
	if got := logOf(t, commitFilter{row: "7"}, seventh, eighth); !strings.Contains(got, "t [id=7]") || strings.Contains(got, " 2-") {
		t.Errorf("--row gives\n%s", got)
	}
	if got := logOf(t, commitFilter{rowid: "7"}, seventh, eighth); !strings.Contains(got, "t [id=8]") || strings.Contains(got, " 1-") {
		t.Errorf("--rowid gives\n%s", got)
	}
	if got := logOf(t, commitFilter{row: "6"}, strings.Replace(seventh, `"primary_key":["id"],`, "", 1)); !strings.Contains(got, "t [rowid=6]") {
		t.Errorf("without a primary key, --row gives\n%s", got)
	}
	if got := logOf(t, commitFilter{row: "7"}, strings.Replace(eighth, "primary_key", "earlier", 1)); !strings.Contains(got, "use --rowid") {
		t.Errorf("for a commit of release 0.2, --row gives\n%s", got)
	}
}

func TestTheLogSaysWhereItsHistoryBegins(t *testing.T) {
	const other = `{"cursor":"9-","changes":[{"table":"other","op":"insert","key":{"id":1},"new":{"id":1}}]}`
	early, late := moment{noon.Add(-time.Hour)}, moment{noon.Add(time.Second)}
	for _, c := range []struct {
		filter  commitFilter
		commits []string
		want    string
	}{
		{commitFilter{table: "t", since: early}, []string{other}, "trimmed"},
		{commitFilter{table: "t", until: early}, []string{other}, "trimmed"},
		{commitFilter{table: "t", since: late}, []string{`{"cursor":"9-","event":"trimmed"}`}, "trimmed"},
		{commitFilter{actor: "ann", since: early}, []string{`{"cursor":"1-","event":"on"}`}, "event: on"},
		{commitFilter{table: "t", since: late}, []string{other, other}, ""},
	} {
		if got := logOf(t, c.filter, c.commits...); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
