package pages

// A table finds a head's blocks by number. Unlike a map it can say where a search will look, so
// that many can be prefetched at once.
type table struct {
	buckets []*block // chained by block.next; none, or a power of two and at least twice len
	len     int
}

func (t *table) bucket(no int64) **block {
	return &t.buckets[uint64(no)*0x9e3779b97f4a7c15>>32&uint64(len(t.buckets)-1)]
}

// get returns a block, or nil.
func (t *table) get(no int64) *block {
	if t.len == 0 {
		return nil
	}
	b := *t.bucket(no)
	for b != nil && b.no != no {
		b = b.next
	}
	return b
}

// add takes a block whose number is not in the table.
func (t *table) add(b *block) {
	if 2*t.len == len(t.buckets) {
		larger := table{buckets: make([]*block, max(4*t.len, 4*minCached))}
		for b := range t.all {
			larger.add(b)
		}
		*t = larger
	}
	first := t.bucket(b.no)
	b.next, *first = *first, b
	t.len++
}

// remove takes a block that is in the table.
func (t *table) remove(b *block) {
	link := t.bucket(b.no)
	for *link != b {
		link = &(*link).next
	}
	*link, b.next = b.next, nil
	t.len--
}

// all yields each block once, even if it is then moved to another table.
func (t *table) all(yield func(*block) bool) {
	for _, b := range t.buckets {
		for b != nil {
			next := b.next
			if !yield(b) {
				return
			}
			b = next
		}
	}
}
