package membership

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

func TestAJointConfigurationNeedsBothMajorities(t *testing.T) {
	stored := Config{Members: []Member{
		{1, "a", 1, false, Staying}, {2, "b", 1, false, Outgoing}, {3, "c", 1, false, Outgoing},
		{4, "d", 1, false, Incoming}, {5, "e", 1, false, Incoming},
	}}
	d := codec.NewDecoder(stored.Append(nil))
	c := Decode(&d)
	for nodes, want := range map[string]bool{"abd": true, "bcde": true, "abc": false, "ade": false, "bcd": false} {
		if c.Quorum(func(m Member) bool { return strings.Contains(nodes, m.Node) }) != want {
			t.Errorf("%s are a quorum: %v", nodes, !want)
		}
	}
}
