package backup

import (
	"io"
	"time"
)

// A pack is written, and then sent, at spreadRate bytes a second, which takes a twentieth of a CPU. A large one goes
// faster, so as to take LongestSpread. See journal/decisions/backup-beside-the-load.md.
const (
	spreadRate    = 12 << 20
	LongestSpread = packPatience * 3 / 4
)

// SpreadOf returns how long the writing of a pack takes, or its sending, unless it is hurried.
func SpreadOf(size int64) time.Duration {
	if size <= slice {
		return 0
	}
	return min(time.Duration(size)*(time.Second/spreadRate), LongestSpread)
}

// spread returns a reader that gives about so many bytes evenly, a slice at a time.
func (s *Spool) spread(r io.Reader, size int64) io.Reader {
	if s.Hurried == nil {
		return r
	}
	return &spreadReader{from: r, hurried: s.Hurried, due: time.Now(), step: SpreadOf(size) / time.Duration(size/slice+1), left: slice}
}

type spreadReader struct {
	from    io.Reader
	hurried func() bool
	// The present slice was due at some time, and has so many bytes left. The next is a step later.
	due  time.Time
	left int
	step time.Duration
}

func (r *spreadReader) Read(b []byte) (int, error) {
	if r.left == 0 {
		r.due, r.left = r.due.Add(r.step), slice
		if pause := min(time.Until(r.due), r.step); pause > 0 && !r.hurried() {
			time.Sleep(pause)
		}
	}
	n, err := r.from.Read(b[:min(len(b), r.left)])
	r.left -= n
	return n, err
}
