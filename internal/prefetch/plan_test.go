package prefetch

import (
	"testing"
	"unsafe"
)

type tree struct {
	size     int
	next     *tree
	children []*tree
	inner    struct{ leaves []tree }
}

func TestPlanFollowsPointersAndSlices(t *testing.T) {
	first, last := &tree{size: 1}, &tree{size: 2}
	root := &tree{next: &tree{children: []*tree{first, nil, last}}}
	root.inner.leaves = []tree{{}, {next: first}}
	for path, want := range map[string]*tree{
		"next": root.next, "next.children": first, "next.children[last]": last, "inner.leaves[last].next": first,
		"next.next.next": nil, "children[last].next": nil, "inner.leaves.next": nil,
	} {
		p, err := NewPlan[tree](path, path)
		at := unsafe.Pointer(root)
		for _, s := range p.steps {
			at = s.fetch(at)
		}
		if err != nil || at != unsafe.Pointer(want) {
			t.Errorf("%s leads to %p, not %p: %v", path, at, want, err)
		}
		p.Fetch(append(make([]*tree, width), root, first))
		if got := p.steps[len(p.steps)-1].at[0]; got != uintptr(at) || p.values != nil {
			t.Errorf("%s among others leads to %x, and keeps %v alive", path, got, p.values)
		}
	}
}

func TestPlanDoesWithoutAnUnknownField(t *testing.T) {
	for _, path := range []string{"next.other", "next.size.next"} {
		p, err := NewPlan[tree](path, "children")
		if p.Fetch([]*tree{{next: &tree{}}}); err == nil || len(p.steps) != 3 {
			t.Errorf("%s: %d steps, and %v", path, len(p.steps), err)
		}
	}
}
