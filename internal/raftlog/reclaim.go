package raftlog

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Space is reclaimed in three steps, and a crash between any two loses nothing:
//
//  1. For each stream that wrote in the oldest span, once it needs no entry there, its base record
//     is written again if it lies there. So are node-wide records.
//  2. A trim record follows them, in the same batch or a later one.
//  3. When that batch is durable, a chore recycles the files before the trim.
//
// The log's own order does the work: a base that lets entries go is always durable no later than
// the trim that relies on it.
//
// The first two steps do not wait until the space is wanted. So the trim record tells Open which
// spans are kept only for followers that lag, and damage to those is no reason to give the log up.
const (
	// The log keeps reserveSegments ready beyond its end. They are what it lives on while the disk
	// is full. Freed segments beyond maxSpareSegments are deleted. Both yield to Options.MaxSize.
	reserveSegments  = 4
	maxSpareSegments = 8

	// Until space is wanted, the log grows by this many times what moves forward between two moves.
	growthPerMove = 32

	maxVisits = 1024 // streams per Maintain, which bounds its time and the bytes it appends

	// These count calls to Maintain, since the log has no clock.
	idleCallsBeforeTrailer = 5
	callsBetweenRetries    = 10
	callsBeforeEvicting    = 500
)

type reclaimer struct {
	spans     []span // never empty; the last one includes the open batch
	vacated   int    // no stream needs anything in spans[:vacated]
	trimmed   int64  // the files before it may be freed, by a trim that is durable
	permanent int64  // bounds the size of all records that move forward for ever
	reads     []*Read
	retention

	lastSpill   uint64       // numbers the spill files
	spilled     int64        // the size of those that streams have
	staleSpills []*spillFile // the others, until a chore takes them

	chore     *Chore
	starved   bool // the disk had no space for the reserve
	fewSpares bool // see KeepFewSpares
	failing   bool // the last chore failed for another reason
	retryIn   int
	idleCalls int
	filling   filling
	// evictIn counts the calls until what was read leaves the page cache, and is zero if nothing was.
	evictIn int
}

// A span is the batches that start in one segment. It is freed whole.
type span struct {
	start   int64     // of its first batch
	streams []*Stream // those with entries or a base record here
	left    int       // streams[:left] are known to need none of it
}

// startBatch makes pos the place of the next batch.
func (l *Log) startBatch(pos int64) {
	l.openAt = pos
	size := l.segments.size
	if len(l.spans) == 0 || l.spans[len(l.spans)-1].start/size != pos/size {
		l.spans = append(l.spans, span{start: pos})
	}
}

// list notes that the open batch holds something that s needs.
func (l *Log) list(s *Stream) {
	if last := &l.spans[len(l.spans)-1]; s.listedIn != last.start {
		s.listedIn = last.start
		last.streams = append(last.streams, s)
	}
}

// Maintain shrinks the log towards keep bytes, as far as the streams' bases allow, and returns the
// file work that is due, if there is any and no chore is out. It may add to the open batch. Call
// it after each Done, and regularly when idle.
func (l *Log) Maintain(keep int64) *Chore {
	if l.starved {
		keep = 0 // the only space to be had is our own
	}
	l.raiseMaxSize()
	l.held = false
	l.trim(keep, maxVisits)

	if l.exposed && l.writing == nil && !l.changed {
		if l.idleCalls++; l.idleCalls >= idleCallsBeforeTrailer {
			l.appendTrailer()
		}
	}
	return l.nextChore()
}

// KeepFewSpares has the log delete the files that it frees beyond its reserve, unless it is starved. Only writes would
// use them up, and the disk may be refusing all of those for want of just that room.
func (l *Log) KeepFewSpares(few bool) { l.fewSpares = few }

// Starved reports whether the disk is too full for the log to keep its reserve. It then frees all
// that is not held, whatever Maintain is told to keep; advancing bases is what keeps it going.
func (l *Log) Starved() bool { return l.starved }

// Left returns how much can be appended before the log needs another file.
func (l *Log) Left() int64 { return l.segments.end.Load() - l.end() }

// SegmentSize returns the size of each file.
func (l *Log) SegmentSize() int64 { return l.segments.size }

func (l *Log) trim(keep int64, visits int) {
	// Below this size, moving records forward would fill segments as fast as it freed them.
	least := 2 * (l.permanent + l.segments.size)
	keep = max(keep, least)
	mayNeed := min(keep, max(least, growthPerMove*l.permanent))
	start, needed := l.spans[0].start, l.neededFrom()
	// Nothing here needs a trailer, which could itself call for the next trim. If these records
	// rot after the files were freed, Open misses the files.
	defer func(valuable bool) { l.valuable = valuable }(l.valuable)
	for progress := true; progress; {
		if l.Size() > keep && l.vacated > 0 {
			progress = l.dropOldest(&visits)
		} else {
			progress = l.end()-l.neededFrom() > mayNeed && l.vacateNext(&visits)
		}
	}
	l.unfinished = visits < 0
	if l.spans[0].start != start || l.neededFrom() != needed {
		l.moveMeta(l.neededFrom())
		l.appendTrim()
	}
}

func (l *Log) neededFrom() int64 { return l.spans[l.vacated].start }

func (l *Log) appendTrim() { l.appendRecord(recordTrim, 0, uint64(l.neededFrom())) }

// vacateNext takes step 1 for the oldest span that is needed, and reports whether it is finished.
// It goes on where it stopped, so that asking again is cheap.
func (l *Log) vacateNext(visits *int) bool {
	if l.vacated+1 == len(l.spans) {
		return false
	}
	oldest, end := &l.spans[l.vacated], l.spans[l.vacated+1].start
	for ; oldest.left < len(oldest.streams); oldest.left++ {
		s := oldest.streams[oldest.left]
		if *visits--; *visits < 0 || s.oldestNeeded() < end {
			return false
		}
		if !s.removed && s.basePos < end {
			s.setBase(s.base)
			l.appendBase(recordBase, s)
		}
	}
	l.vacated++
	return true
}

// dropOldest has the streams forget their entries in the oldest span, which must be vacated, and
// reports whether it is finished.
func (l *Log) dropOldest(visits *int) bool {
	oldest := &l.spans[0]
	for n := len(oldest.streams); n > 0; n-- {
		l.held = oldest.streams[n-1].holds(l.spans[1].start)
		if *visits--; *visits < 0 || l.held {
			return false
		}
		oldest.streams[n-1].dropBefore(l.spans[1].start)
		oldest.streams = oldest.streams[:n-1]
	}
	oldest.streams, l.spans, l.vacated = nil, l.spans[1:], l.vacated-1
	return true
}

// needAll takes the first two steps back for what is not yet freed, since a base has moved back.
func (l *Log) needAll() {
	for i := range l.spans[:l.vacated+1] {
		l.spans[i].left = 0
	}
	l.vacated = 0
	l.appendTrim()
}

func (l *Log) moveMeta(before int64) {
	var keys []string
	for key, m := range l.meta {
		if m.pos < before {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		l.SetMeta(key, l.meta[key].value)
	}
}

// Chore is file work that no client waits for: recycling, deleting and creating files.
type Chore struct {
	segments *segments
	free     int64        // segments that end at or before this position are not needed
	recycle  int64        // those are used again up to here, and otherwise deleted
	reach    int64        // new files are made up to here
	spills   []*spillFile // still to be deleted
	outlines []outlineFile
	fill     stretch
	evict    bool
	err      error
}

func (l *Log) nextChore() *Chore {
	if len(l.reads) > 0 {
		l.evictIn = callsBeforeEvicting
	}
	l.reads = slices.DeleteFunc(l.reads, func(r *Read) bool { return r.finished.Load() })
	if l.chore != nil {
		return nil
	}
	files := l.segments
	free, tail := l.trimmed, files.startOf(l.openAt)+files.size
	for _, r := range l.reads {
		if r.spill == nil {
			free = min(free, r.entries[0].pos)
		}
	}
	l.retryIn = max(l.retryIn-1, 0)
	reach := tail + reserveSegments*files.size
	if l.awaitsOwnFiles() {
		reach = 0
	}
	short := files.end.Load() < files.within(reach)
	if l.starved && !short {
		l.starved, l.retryIn = false, 0 // or it would not learn in time that the disk is still full
	}
	if l.failing && l.retryIn > 0 {
		return nil
	}
	spills := l.takeDeletable()
	outlines := l.outlines.ready
	if l.outlines.ready = nil; l.starved {
		outlines = nil
	}
	evict := l.evictIn == 1
	l.evictIn = max(l.evictIn-1, 0)
	fill := l.nextFill()
	small := len(spills)+len(outlines) > 0 || evict || fill != stretch{}
	if files.first.Load()+files.size > free && (!short || l.retryIn > 0) && !small {
		return nil
	}
	recycle := tail + maxSpareSegments*files.size
	if l.fewSpares && !l.starved {
		recycle = tail + reserveSegments*files.size
	}
	l.chore = &Chore{
		segments: files, free: free, recycle: recycle, reach: reach, spills: spills, outlines: outlines, fill: fill, evict: evict,
	}
	return l.chore
}

// Run does the chore. A full disk is no error here; see [Log.Starved]. After any error but
// disk.ErrSync, what was left undone comes up again in a later chore.
func (c *Chore) Run() error {
	files := c.segments
	if c.evict {
		files.evict()
	}
	var deleting, freeing error
	// This needs no sync: Open deletes whatever comes back.
	c.spills = slices.DeleteFunc(c.spills, func(f *spillFile) bool {
		err := f.remove(files)
		deleting = cmp.Or(deleting, err)
		return err == nil
	})
	for freeing == nil && files.first.Load()+files.size <= c.free {
		freeing = files.freeOldest(c.free, c.recycle)
	}
	if c.err = freeing; freeing == nil {
		c.err = files.extend(files.within(c.reach))
	}
	if c.err == nil {
		c.err = files.saveOutlines(c.outlines)
	}
	files.fill(c.fill)
	if c.err = cmp.Or(c.err, deleting); isFull(c.err) {
		return nil
	}
	return c.err
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) && !errors.Is(err, disk.ErrSync)
}

// Finish tells the log that c's Run returned.
func (l *Log) Finish(c *Chore) {
	assert(l.chore == c, "not the chore that is out")
	l.chore, l.starved = nil, isFull(c.err)
	l.failing = c.err != nil && !l.starved
	l.staleSpills = append(l.staleSpills, c.spills...)
	if c.err != nil {
		l.retryIn = callsBetweenRetries
	}
}
