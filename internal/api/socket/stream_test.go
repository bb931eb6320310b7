package socket

import (
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Whole sockets are tested through their server, in package api.

func TestWhichRequestsShareACall(t *testing.T) {
	request := func(sql string) *job {
		return &job{Message: hrana.Message{Type: hrana.MsgOnStream, Request: []byte(sql)}}
	}
	read, commit := request("SELECT"), request("commit")
	large := request(strings.Repeat("x", admission.Small))
	renewed := request("SELECT")
	renewed.grant = admission.Grant{Database: "acme"}
	fetch := &job{Message: hrana.Message{Type: hrana.MsgFetchCursor}}
	for name, c := range map[string]struct {
		queue []*job
		want  []int
	}{
		"small ones":             {[]*job{read, commit, read}, []int{3}},
		"a large one":            {[]*job{read, large, read}, []int{1, 1, 1}},
		"under another token":    {[]*job{read, renewed}, []int{1, 1}},
		"one that is not a call": {[]*job{read, fetch, read}, []int{1, 1, 1}},
	} {
		s := &stream{queue: c.queue}
		var calls []int
		for jobs := s.next(); jobs != nil; jobs = s.next() {
			calls = append(calls, len(jobs))
		}
		if !slices.Equal(calls, c.want) {
			t.Errorf("%s: calls of %v requests, not %v", name, calls, c.want)
		}
	}
}
