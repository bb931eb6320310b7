package prefetch

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

const (
	// width is how many values a plan walks side by side.
	width = 8
	// maxBytes is the most that it asks for of one slice.
	maxBytes = 2 << 10
)

// A Plan asks for values of one type, and for what they point to. It goes breadth first through several at a
// time, so it waits for memory once a level, and not once a pointer. It is not safe for concurrent use.
//
// Unlike the rest of the package it does read: the pointers that it follows. So the caller must own those.
type Plan[T any] struct {
	steps []*step // by depth
	root  step
	// values keeps all that a Fetch reaches alive, and in the heap, where nothing moves.
	values []*T
}

// A step leads from an object to one that a field of it refers to.
type step struct {
	from         *step
	depth        int
	offset, size uintptr // of the field, and of what it points to or has as elements
	part         part
	// at is where it has led. As pointers, these took a quarter of the time of a node's write barriers.
	at [width]uintptr
}

// part says what a step asks for.
type part uint8

const (
	pointee part = iota
	allElements
	lastElement
)

// NewPlan takes paths of fields, such as "log.entries[last].data". A slice stands for its elements, and
// leads on to the first, or with [last] to the last. The plan is of use even with an error: it does without
// the paths that it cannot follow.
func NewPlan[T any](paths ...string) (p *Plan[T], err error) {
	p = new(Plan[T])
	for _, path := range paths {
		err = errors.Join(err, p.add(path))
	}
	slices.SortStableFunc(p.steps, func(a, b *step) int { return a.depth - b.depth })
	return p, err
}

func (p *Plan[T]) add(path string) error {
	from, within, offset := &p.root, reflect.TypeFor[T](), uintptr(0)
	for name := range strings.SplitSeq(path, ".") {
		name, last := strings.CutSuffix(name, "[last]")
		var field reflect.StructField
		if within.Kind() == reflect.Struct {
			field, _ = within.FieldByName(name)
		}
		if len(field.Index) != 1 {
			return fmt.Errorf("%s: %v has no field %s", path, within, name)
		}
		within, offset = field.Type, offset+field.Offset
		for ; within.Kind() == reflect.Slice || within.Kind() == reflect.Pointer; within, offset = within.Elem(), 0 {
			next := step{from: from, depth: from.depth + 1, offset: offset, size: within.Elem().Size()}
			if within.Kind() == reflect.Slice {
				if next.part = allElements; last {
					next.part = lastElement
				}
			}
			from = p.intern(next)
		}
	}
	return nil
}

func (p *Plan[T]) intern(s step) *step {
	if i := slices.IndexFunc(p.steps, func(known *step) bool { return *known == s }); i >= 0 {
		return p.steps[i]
	}
	p.steps = append(p.steps, &s)
	return &s
}

// Fetch asks for all that the plan reaches from the values, of which any may be nil.
func (p *Plan[T]) Fetch(values []*T) {
	p.values = values
	for some := range slices.Chunk(values, width) {
		for i, v := range some {
			Value(v)
			p.root.at[i] = uintptr(unsafe.Pointer(v))
		}
		for _, s := range p.steps {
			for i := range some {
				s.at[i] = uintptr(s.fetch(*(*unsafe.Pointer)(unsafe.Pointer(&s.from.at[i]))))
			}
		}
	}
	p.values = nil
}

func (s *step) fetch(object unsafe.Pointer) unsafe.Pointer {
	if object == nil {
		return nil
	}
	field, size := unsafe.Add(object, s.offset), s.size
	target := *(*unsafe.Pointer)(field)
	if s.part != pointee {
		switch count := uintptr(len(*(*[]struct{})(field))); {
		case count == 0:
			return nil
		case s.part == lastElement:
			target = unsafe.Add(target, (count-1)*size)
		default:
			size = min(count*size, maxBytes)
		}
	}
	if target != nil {
		lines(uintptr(target), size)
	}
	return target
}
