package multiraft

// groupSet holds groups in a repeatable order, which a map would not, and adds and removes them
// in constant time.
type groupSet struct {
	// slot picks the element of group.slots in which a member keeps its position, plus one.
	slot   int
	groups []*group
}

// One slot for each of the engine's sets.
const (
	slotAll = iota
	slotTouched
	slotAwake
	slotDirty
	slotHurried
	slotCount
)

func (s *groupSet) has(g *group) bool { return g.slots[s.slot] != 0 }

func (s *groupSet) add(g *group) {
	if !s.has(g) {
		s.groups = append(s.groups, g)
		g.slots[s.slot] = int32(len(s.groups))
	}
}

func (s *groupSet) remove(g *group) {
	if !s.has(g) {
		return
	}
	at, end := g.slots[s.slot], len(s.groups)-1
	moved := s.groups[end]
	s.groups[at-1], moved.slots[s.slot] = moved, at
	s.groups[end], g.slots[s.slot] = nil, 0
	s.groups = s.groups[:end]
}

// each visits the groups from last to first, so that visit may add any group and remove its own.
func (s *groupSet) each(visit func(*group)) {
	for i := len(s.groups) - 1; i >= 0; i = min(i, len(s.groups)) - 1 {
		visit(s.groups[i])
	}
}
