package files

import "github.com/flotilla-db/flotilla/internal/pages"

// A follower may have to lead at any moment, and would then wait for the disk at each page that it lacks, one
// after another. So the page cache is given a busy file's hot pages, and those that a new leader reads first.

// warmth is what a file lacks of that.
type warmth uint8

const (
	warm warmth = iota
	// unrehearsed files have had name.db dropped from the cache by a checkpoint.
	unrehearsed
	// cold ones have not been read or written since the node started.
	cold
)

// A hot file of less than minWarmed is quick to read when it is needed. So are the keys of a database that has
// written less than minRehearsed between two checkpoints.
const minWarmed, minRehearsed = 256 << 10, 192 << 10

// RehearseWith names what reads of a file all that a new leader would first. It is called off the loop.
func (c *PageCache) RehearseWith(read func(*pages.Snapshot)) { c.rehearse = read }

// Cold counts the busy files whose hot pages have yet to be read, after a start.
func (c *PageCache) Cold() (n int) {
	for _, f := range c.s.Dirty() {
		if c.isCold(f) {
			n++
		}
	}
	return n
}

func (c *PageCache) isCold(f *File) bool { return f.warmth == cold && c.wantsWarming(f) }

func (c *PageCache) wantsWarming(f *File) bool {
	return f.warmth != warm && f.state == sound && f.changedSinceBase() && c.s.load.CellBusy() &&
		!c.s.loop.Draining() && (f.warmth == cold || c.s.Patience() > 0)
}

// warmthAfterWrite is asked as a checkpoint or a fold ends, while its deltas still count as pending.
func (c *PageCache) warmthAfterWrite(f *File) warmth {
	dropped := c.caching(f) < pages.CacheUsed || f.warmth == cold && f.owner.Role() != Leader
	if c.rehearse != nil && dropped && f.pending > minRehearsed {
		return unrehearsed
	}
	return warm
}

// startWarming waits for the replays, which need the disk for the log.
func (c *PageCache) startWarming(limit int) bool {
	if len(c.s.replays)+len(c.s.pass.files)+c.s.jobs[replayJob] > 0 || c.s.jobs[warmJob] >= limit-1 {
		return false
	}
	f := c.s.next(&c.queue, limit, c.wantsWarming)
	if f == nil {
		return false
	}
	store, hot := f.open(), f.warmth == cold && c.caching(f) >= pages.CacheHot
	rehearse := c.rehearse != nil && f.owner.Role() != Leader && (f.warmth == unrehearsed || f.unfolded > 4*minWarmed)
	f.warmth = warm // even if it fails: that only costs time
	f.run(warmJob, func() (err error) {
		if hot {
			err = store.Warm()
		}
		if err == nil && rehearse {
			store.Rehearse(c.rehearse)
		}
		return err
	}, func() {})
	return true
}
