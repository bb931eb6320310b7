package database

import "slices"

// A queue is first in, first out. Its users bound it.
type queue[T any] struct {
	items []T
	head  int // items before it have been popped
}

func (q *queue[T]) len() int { return len(q.items) - q.head }

func (q *queue[T]) push(items ...T) { q.items = append(q.items, items...) }

func (q *queue[T]) pushFront(item T) { q.items = slices.Insert(q.items, q.head, item) }

func (q *queue[T]) peek() T { return q.items[q.head] }

// first returns the next n items, or all if there are fewer.
func (q *queue[T]) first(n int) []T { return q.items[q.head:][:min(n, q.len())] }

func (q *queue[T]) pop() T {
	item := q.items[q.head]
	clear(q.items[q.head : q.head+1])
	if q.head++; q.head > q.len() {
		n := copy(q.items, q.items[q.head:])
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	return item
}

func (q *queue[T]) popNewest() T {
	last := len(q.items) - 1
	item := q.items[last]
	clear(q.items[last:])
	q.items = q.items[:last]
	return item
}

// deleteFunc asks once about each item, in order.
func (q *queue[T]) deleteFunc(del func(T) bool) {
	q.items = q.items[:q.head+len(slices.DeleteFunc(q.items[q.head:], del))]
}
