package rescue

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

func TestADamagedCopyNamesTheMembersOnlyIfItsGroupHasNotLeftIt(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*target, *source)
		named  int
	}{
		"current":         {func(*target, *source) {}, 3},
		"moved since":     {func(p *target, _ *source) { p.Nodes[2] = "d" }, 0},
		"forked":          {func(_ *target, s *source) { s.Forked = true }, 0},
		"without its log": {func(_ *target, s *source) { s.Config.Members = nil }, 0},
	} {
		p := target{sources: make([]source, 1)}
		s := &p.sources[0]
		p.Nodes, s.Damaged = []string{"a", "b", "c"}, true
		s.Config.Members = []multiraft.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}
		if test.change(&p, s); len(p.namedByDamaged()) != test.named {
			t.Errorf("%s: it names %v", name, p.namedByDamaged())
		}
	}
}
