package raftlog

import (
	"slices"
	"sync/atomic"
)

const (
	// maxReadGap is how much foreign data between two entries is cheaper to read than to skip.
	maxReadGap = 2048
)

// Read fetches entries from the disk. Until Run returns, their files are kept, so every
// Read must be run.
type Read struct {
	segments *segments
	spill    *spillFile  // if set, the entries are in this file
	drafted  draftReader // without its source
	group    uint64
	first    uint64
	entries  []entryRef
	finished atomic.Bool
	// With pastRot, entries that fail their checksums are returned as they are, and listed in rotten.
	pastRot bool
	rotten  []uint64
	inTurn  Pace
}

// A Pace runs a read from the disk when its turn has come.
type Pace func(read func() error) error

// InBackground has each read that misses the page cache wait its turn.
func (r *Read) InBackground(inTurn Pace) { r.inTurn = inTurn }

// A source is where a Read finds its entries.
type source interface {
	readAt(buf []byte, pos int64) error
	close() error
}

// Read prepares to read the entries in [lo, hi): as many as fit in maxBytes, but at least one. It
// stops where a spill begins or ends, and before entries whose batch is not Done. It returns nil if
// lo is one of those, or is not readable.
func (s *Stream) Read(lo, hi uint64, maxBytes int) *Read {
	if hi = min(hi, s.Last()+1); lo < s.first || lo >= hi {
		return nil
	}
	r := &Read{segments: s.log.segments, group: s.group, first: lo}
	r.drafted = draftReader{from: s.log.synced, draft: s.log.drafts.durable}
	durable := r.drafted.from + int64(len(r.drafted.draft))
	refs, size := s.entries[lo-s.first:hi-s.first], 0
	if f := s.spill; f.has(lo) {
		r.spill, refs = f, f.entries[lo-f.first:min(hi, f.last+1)-f.first]
	} else if f != nil && lo < f.first && f.first < hi {
		refs = refs[:f.first-lo] // the segments' copy of what follows may have rotted
	}
	for i, e := range refs {
		if size += int(e.size); r.spill == nil && e.pos >= durable ||
			i > 0 && size > maxBytes {
			refs = refs[:i]
			break
		}
	}
	if len(refs) == 0 {
		return nil
	}
	r.entries = slices.Clone(refs)
	s.log.reads = append(s.log.reads, r)
	return r
}

// Run returns the entries, which the caller may keep. One that fails its checksum is a [Rot], and
// one whose file is cut short another ErrDamaged; see [Stream.Forget]. After any other error, a new
// Read may succeed.
// With an error come the entries before it.
func (r *Read) Run() ([]Entry, error) {
	defer r.finished.Store(true)
	var files source = &reader{segments: r.segments, inTurn: r.inTurn}
	if r.spill != nil {
		files = &spillReader{fs: r.segments.fs, name: r.segments.spillPath(r.spill.id)}
	} else if r.drafted.draft != nil {
		r.drafted.source = files
		files = r.drafted
	}
	defer files.close()

	entries := make([]Entry, 0, len(r.entries))
	for refs := range r.runs {
		var err error
		if entries, err = r.appendRun(entries, files, refs); err != nil {
			return entries, err
		}
	}
	return entries, nil
}

func (r *Read) appendRun(entries []Entry, files source, refs []entryRef) ([]Entry, error) {
	start := refs[0].pos
	buf := make([]byte, refs[len(refs)-1].end()-start)
	if err := files.readAt(buf, start); err != nil {
		return entries, err
	}
	return r.appendEntries(entries, buf, start, refs)
}

// appendEntries takes them from a buffer that has the bytes from start on.
func (r *Read) appendEntries(entries []Entry, buf []byte, start int64, refs []entryRef) ([]Entry, error) {
	for _, e := range refs {
		index := r.first + uint64(len(entries))
		data := slices.Clip(buf[e.pos-start+crcSize : e.end()-start])
		if !e.intact(buf, start) {
			if !r.pastRot {
				return entries, &Rot{r.group, index}
			}
			r.rotten = append(r.rotten, index)
		}
		if len(data) == 0 {
			data = nil
		}
		entries = append(entries, Entry{index, e.term, e.kind, data})
	}
	return entries, nil
}

// runs yields the entries in groups that lie close enough together for one read.
func (r *Read) runs(yield func([]entryRef) bool) {
	for refs := r.entries; len(refs) > 0; {
		n := 1
		for n < len(refs) && refs[n].pos-refs[n-1].end() <= gapAllowedFor(refs[n]) {
			n++
		}
		if !yield(refs[:n]) {
			return
		}
		refs = refs[n:]
	}
}

// gapAllowedFor also keeps the memory that a read holds in proportion to what it returns.
func gapAllowedFor(e entryRef) int64 { return min(maxReadGap, maxOverhead+int64(e.size)) }
