package pages

// A query reads a snapshot in an order of its own: forwards, backwards, or in several places at once.
// From a cold cache each block would be a read of its own, one after another. So it is followed by
// spans, which cost a disk one operation each:
//
//   - a span in which it misses twice is fetched whole;
//   - when it moves from one span into the next, in either direction, those beyond are fetched too.
const (
	spanBytes = spanBlocks * blockSize
	// A query that has missed no more than freeMisses times is a short one, or its file is in memory.
	// It gets no read-ahead, and does not wait for the disk's budget.
	freeMisses = 8
	spansAhead = 4
)

// A Waiter runs work that may block, and returns its error or one of its own.
type Waiter func(work func() error) error

type query struct {
	pacer   Pacer
	waiter  Waiter
	misses  int
	rereads rereads
	// data and hot are for the two files of its checkpoint.
	data, hot spans
}

// spans are sets of them. None is fetched twice: if the cache has let it go, then memory is too
// short for read-ahead.
type spans struct{ entered, missed, fetched blockSet }

// ForQuery readies it for SQL, whose waits for the disk go through waiter, unless that is nil. The
// function that it returns frees the memory that has been used for that. No read may run during either.
func (v *Snapshot) ForQuery(waiter Waiter) (done func()) {
	pool := v.store.pool
	if waiter == nil {
		waiter = FlatOut{}.Await
	}
	q := &query{pacer: pool.options.Pacer, waiter: waiter, rereads: rereads{left: &pool.rereadRoom}}
	v.query = q
	v.queried.Store(true)
	return func() {
		q.rereads.drop()
		v.query = nil
		v.queried.Store(false)
	}
}

func (q *query) read(c *checkpoint, no int64, block *[blockSize]byte) error {
	from, off := c.locate(no)
	s := &q.data
	if from == &c.hot {
		s = &q.hot
	}
	span := off / spanBytes
	if from != nil && q.misses > freeMisses && !s.entered.has(span) {
		if err := q.enter(from, s, span, block); err != nil {
			return err
		}
	}
	return c.read(no, block, func(_ int64, _ *source, _ int64, read func() error) error {
		return q.waiter(func() error {
			if q.misses++; q.misses <= freeMisses {
				return q.pacer.Await(read)
			}
			if !s.fetched.has(span) {
				if q.awaitBudget(); s.missed.has(span) {
					s.fetch(from, span)
				}
				s.missed.add(span)
			}
			return read()
		})
	})
}

func (q *query) enter(f *source, s *spans, span int64, scratch *[blockSize]byte) error {
	s.entered.add(span)
	direction := int64(1)
	if span == 0 || !s.entered.has(span-1) {
		if direction = -1; !s.entered.has(span + 1) {
			return nil
		}
	}
	size, err := f.Size()
	for n := 0; n <= spansAhead && err == nil && span >= 0 && (span+1)*spanBytes <= size; n++ {
		// What is in memory must not be charged to the disk's budget.
		if !s.fetched.has(span) && !f.ReadCached(scratch[:], span*spanBytes) {
			err = q.waiter(func() error {
				q.awaitBudget()
				s.fetch(f, span)
				return nil
			})
		}
		span += direction
	}
	return err
}

// awaitBudget leaves the read itself outside the budget's slice. A query's thread may be kept from
// running for long, which the budget would take for a disk that stalls, and others would wait for.
func (q *query) awaitBudget() { _ = q.pacer.Occupy(func() error { return nil }) }

func (s *spans) fetch(f *source, span int64) {
	s.fetched.add(span)
	f.Prefetch(span*spanBytes, spanBytes)
}
