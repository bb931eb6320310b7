package scheduler

import "slices"

// A Queue is first in, first out. Its users bound it.
type Queue[T any] struct {
	items []T
	head  int // items before it have been popped
}

// Len counts the items.
func (q *Queue[T]) Len() int { return len(q.items) - q.head }

// Push adds items at the end.
func (q *Queue[T]) Push(items ...T) { q.items = append(q.items, items...) }

// PushFront makes an item the next.
func (q *Queue[T]) PushFront(item T) { q.items = slices.Insert(q.items, q.head, item) }

// Peek returns the next item.
func (q *Queue[T]) Peek() T { return q.items[q.head] }

// First returns the next n items, or all if there are fewer.
func (q *Queue[T]) First(n int) []T { return q.items[q.head:][:min(n, q.Len())] }

// Pop takes the next item.
func (q *Queue[T]) Pop() T {
	item := q.items[q.head]
	clear(q.items[q.head : q.head+1])
	if q.head++; q.head > q.Len() {
		n := copy(q.items, q.items[q.head:])
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	return item
}

// PopNewest takes the last item.
func (q *Queue[T]) PopNewest() T {
	last := len(q.items) - 1
	item := q.items[last]
	clear(q.items[last:])
	q.items = q.items[:last]
	return item
}

// DeleteFunc asks once about each item, in order.
func (q *Queue[T]) DeleteFunc(del func(T) bool) {
	q.items = q.items[:q.head+len(slices.DeleteFunc(q.items[q.head:], del))]
}
