package files

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/load"
	"github.com/flotilla-db/flotilla/internal/multiraft/rate"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Rot is caught where it is read, and most pages are never read. So a node goes over all its files
// again and again, to find rot in one replica while the others are still sound. That wakes no group,
// and an idle node takes the steps when it is awake for its pings.

const (
	// It reads scrubRate bytes a second, or as much more as the node can spare to end a pass within scrubWithin.
	// A step counts as at least minScrubbed.
	scrubRate, scrubWithin, minScrubbed = 2 << 20, 12 * time.Hour, 256 << 10
	// A pass begins once in scrubShare times as long as the last one took, within these bounds. The first
	// begins at firstScrub, when the node has done what a start asks of it.
	scrubShare                   = 10
	minScrubCycle, maxScrubCycle = 30 * time.Second, 24 * time.Hour
	firstScrub                   = 15 * time.Second
)

// shortages are the node's trouble, and say nothing about a file.
var shortages = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC}

// scrubber is where a pass has got to.
type scrubber struct {
	s *Scheduler
	// left are the files that it has yet to finish. The last has been read up to offset, and the
	// disk has failed so many times since.
	left     []*File
	offset   int64
	failures int
	// dormant are the groups whose files follow those.
	dormant []uint64

	// The pass is over so many files, of which it has begun some that have so many bytes.
	files, begun, bytes int64

	beganAt, stepAt time.Duration
	pace            rate.Pace
}

// bounds go by the files so far, which are a random sample.
func (sc *scrubber) bounds() rate.Bounds {
	all := float64(sc.bytes) / float64(max(sc.begun, 1)) * float64(sc.files)
	return rate.Bounds{Least: scrubRate, Most: all / scrubWithin.Seconds()}
}

func (sc *scrubber) nextFile() {
	sc.left[len(sc.left)-1] = nil
	sc.left, sc.offset, sc.failures = sc.left[:len(sc.left)-1], 0, 0
}

// next takes a step, if one is due and no other work on files is pressing.
func (sc *scrubber) next() {
	now := sc.s.loop.Now()
	sc.pace.Earn(now, sc.bounds(), load.Spare(sc.s.load.Usage()))
	if now < sc.stepAt || !sc.pace.HasCredit() || sc.s.jobs[scrubJob] > 0 || sc.s.working() >= backgroundJobs ||
		sc.s.hurried.Len() > 0 || sc.s.rushing() || sc.s.memory.Impatient() || sc.s.log.Patience() == 0 {
		return
	}
	if sc.left == nil && sc.dormant == nil {
		// In no fixed order, or a node that restarts often would never reach the last.
		sc.left, sc.beganAt = slices.Clone(sc.s.all.Members()), now
		sc.s.loop.Rand.Shuffle(len(sc.left), func(i, j int) { sc.left[i], sc.left[j] = sc.left[j], sc.left[i] })
		if sc.s.Dormant.replicas != nil {
			groups := sc.s.Dormant.replicas.WithContent()
			sc.s.loop.Rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
			sc.dormant = groups
		}
		sc.files, sc.begun, sc.bytes = int64(len(sc.left)+len(sc.dormant)), 0, 0
	}
	for ; ; sc.nextFile() {
		if sc.s.Dormant.loadSome(&sc.dormant, &sc.left, 1); len(sc.left) == 0 {
			break
		}
		if f := sc.s.Dormant.current(sc.left[len(sc.left)-1]); f.wantsScrub() {
			if f.users == 0 { // or else a job has it, which will end soon
				sc.scrub(f)
			}
			return
		}
	}
	cycle := min(max(scrubShare*(now-sc.beganAt), minScrubCycle), maxScrubCycle)
	sc.left, sc.stepAt = nil, sc.beganAt+cycle
}

func (f *File) wantsScrub() bool {
	return f.state == sound && f.running() && !f.unpublished && f.version.Size > 0
}

// scrubFrom returns the work of checking one part of the file's checkpoint.
func (f *File) scrubFrom(offset int64) func() (read int64, last bool, _ error) {
	pool, dir, name := f.s.pool, f.dir(f.generation), f.owner.Config().Name
	at := pages.Position{Index: f.log.Base(), Version: f.version}
	return func() (int64, bool, error) { return pool.Scrub(dir, name, at, offset) }
}

// ScrubEnd is the offset that follows a file's last part.
const ScrubEnd = -1

var errNotInUse = errors.New("the file is not in use")

// Scrub checks the part of the file at an offset ahead of its turn, and tells where the next begins. That is
// the same offset if the file is busy.
func (f *File) Scrub(offset int64, done func(next int64, _ error)) {
	switch {
	case f.Unusable() || f.unpublished || f.owner.Role() == Ended:
		done(offset, errNotInUse)
	case f.state != sound || !f.running() || f.users > 0:
		done(offset, nil)
	case f.version.Size == 0:
		done(ScrubEnd, nil)
	default:
		step := f.scrubFrom(offset)
		f.s.runJob(f, scrubJob, func() error {
			read, last, err := step()
			if offset += read; last {
				offset = ScrubEnd
			}
			return err
		}, func() {}, func(err error) { done(offset, err) })
	}
}

// scrub checks the next part.
func (sc *scrubber) scrub(f *File) {
	offset, step := sc.offset, f.scrubFrom(sc.offset)
	sc.stepAt = sc.s.loop.Now() + retryAfter
	var read int64
	var last bool
	var unreadable error
	var cause syscall.Errno
	f.run(scrubJob, func() (err error) {
		read, last, err = step()
		// These are counted apart, since checkpoints that work say nothing about a bad sector.
		if errors.As(err, &cause) || errors.Is(err, fs.ErrNotExist) {
			unreadable, err = err, nil
		}
		return err
	}, func() {
		if unreadable != nil {
			sc.s.loop.Fail("checking a database's file", unreadable)
			if slices.Contains(shortages, cause) {
				return
			}
			if sc.failures++; sc.failures >= faultyAfter {
				f.unreadableAt = new(offset)
				f.fault(unreadable)
				sc.nextFile()
			}
			return
		}
		if sc.stepAt = 0; offset == 0 {
			sc.begun, sc.bytes = sc.begun+1, sc.bytes+f.version.Size
		}
		sc.pace.Pay(int(max(read, minScrubbed)))
		if sc.offset, sc.failures = offset+read, 0; last {
			sc.nextFile()
		}
	})
}
