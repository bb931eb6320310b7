package pages

import "github.com/flotilla-db/flotilla/internal/prefetch"

// A table finds a head's blocks by number. Unlike a map it can say where a search will look, so
// that many can be prefetched at once.
type table struct {
	buckets []*block // chained by block.next; none, or a power of two and at least twice len
	len     int
	// images only saves time. By the low bits of a block's number it has where the image of such a one was when that was
	// last noted, and above addressBits more of the number.
	images []uint64
}

const minBuckets, addressBits = 4 * minCached, 48

func (t *table) image(no int64) (_ *uint64, tag uint64) {
	return &t.images[no&int64(len(t.images)-1)], uint64(no/minBuckets) << addressBits
}

func (t *table) noteImage(b *block) {
	image, tag := t.image(b.no)
	*image = tag | uint64(b.now.span().Addr)
}

// expect asks for a block together with its image. To find one through the other would take a further wait.
func (t *table) expect(no int64) {
	if t.len == 0 {
		return
	}
	image, tag := t.image(no)
	prefetch.Value(image)
	prefetch.Value(*t.bucket(no))
	if at := *image ^ tag; at != 0 && at>>addressBits == 0 {
		prefetch.Span{Addr: uintptr(at), Size: blockSize}.Stream()
	}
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
		size := max(4*t.len, minBuckets)
		larger := table{buckets: make([]*block, size), images: make([]uint64, size)}
		for b := range t.all {
			larger.add(b)
		}
		*t = larger
	}
	first := t.bucket(b.no)
	b.next, *first = *first, b
	t.len++
	t.noteImage(b)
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
