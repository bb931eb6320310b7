package backup

import (
	"io"
	"time"
)

// Done in one go, a pack or a base would take much of a node's CPU for a while, and its clients would queue. See
// journal/decisions/backup-beside-the-load.md.
const (
	// A pack is written, and then sent, at packRate bytes a second, which takes a twentieth of a CPU. A large one goes
	// faster, so as to take LongestSpread.
	packRate, LongestSpread = 12 << 20, packPatience * 3 / 4
	// The same for a base that nobody needs yet. It holds a snapshot meanwhile.
	baseRate, longestBase = 4 << 20, time.Minute
)

// A spread has bytes come evenly from its beginning on, except while it is hurried.
type spread struct {
	began   time.Time
	perByte float64 // nanoseconds
	hurried func() bool
}

func newSpread(size int64, length time.Duration, hurried func() bool) spread {
	return spread{time.Now(), float64(length) / float64(max(size, 1)), hurried}
}

// await returns when the bytes before an offset have had their time. It does not make up for a hurry.
func (s spread) await(offset int64, step int) {
	due := s.began.Add(time.Duration(float64(offset) * s.perByte))
	if pause := min(time.Until(due), time.Duration(float64(step)*s.perByte)); pause > 0 && !s.hurried() {
		time.Sleep(pause)
	}
}

func timeFor(size int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

// SpreadOf returns how long the writing of a pack takes, or its sending, unless it is hurried.
func SpreadOf(size int64) time.Duration {
	if size <= slice {
		return 0
	}
	return min(timeFor(size, packRate), LongestSpread)
}

// spread returns a reader that gives a pack of about some size, a slice at a time.
func (s *Spool) spread(r io.Reader, size int64) io.Reader {
	if s.PacksHurry == nil {
		return r
	}
	return &spreadReader{from: r, spread: newSpread(size, SpreadOf(size), s.PacksHurry)}
}

type spreadReader struct {
	spread
	from   io.Reader
	offset int64
}

func (r *spreadReader) Read(b []byte) (int, error) {
	within := r.offset % slice
	if within == 0 {
		r.await(r.offset, slice)
	}
	n, err := r.from.Read(b[:min(int64(len(b)), slice-within)])
	r.offset += int64(n)
	return n, err
}

// AtLeisure returns a file that [Archive.PutBase] reads slowly, except while hurried returns true.
func AtLeisure(f File, hurried func() bool) File {
	size := f.Version().Size
	return spreadFile{f, newSpread(size, min(timeFor(size, baseRate), longestBase), hurried)}
}

type spreadFile struct {
	File
	spread
}

func (f spreadFile) ReadAt(p []byte, offset int64) (int, error) {
	f.await(offset, len(p))
	return f.File.ReadAt(p, offset)
}
