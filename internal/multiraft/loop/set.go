package loop

// Set holds its members in a repeatable order, which a map would not, and adds and removes them in
// constant time.
type Set[T any] struct {
	slot    func(T) *Slot
	members []T
}

// Slot is where a member keeps its position in one set, plus one.
type Slot int32

// NewSet returns a set whose members each have a Slot for it.
func NewSet[T any](slot func(T) *Slot) Set[T] { return Set[T]{slot: slot} }

// Len returns the number of members.
func (s *Set[T]) Len() int { return len(s.members) }

// Members returns them all. The slice is valid until the set changes.
func (s *Set[T]) Members() []T { return s.members }

// Has reports whether m is a member.
func (s *Set[T]) Has(m T) bool { return *s.slot(m) != 0 }

// Add makes m a member.
func (s *Set[T]) Add(m T) {
	if slot := s.slot(m); *slot == 0 {
		s.members = append(s.members, m)
		*slot = Slot(len(s.members))
	}
}

// Remove takes m out, if it is a member.
func (s *Set[T]) Remove(m T) {
	slot := s.slot(m)
	if *slot == 0 {
		return
	}
	at, end := *slot, len(s.members)-1
	moved := s.members[end]
	s.members[at-1], *s.slot(moved) = moved, at
	clear(s.members[end:])
	s.members, *slot = s.members[:end], 0
}

// Each visits the members from last to first, so that visit may add any and remove its own.
func (s *Set[T]) Each(visit func(T)) {
	for i := len(s.members) - 1; i >= 0; i = min(i, len(s.members)) - 1 {
		visit(s.members[i])
	}
}
