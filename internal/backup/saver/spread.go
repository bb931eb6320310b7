package saver

import (
	"context"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// A busy node's pack is a tenth of a second of work, and its clients would wait for that. So unless somebody waits for the
// pack, its writing and its sending are each spread ([backup.SpreadOf]). It begins sooner by as much, so the lag stays packEvery.

// earliestPack is how long after the last a pack begins that is spread furthest.
const earliestPack = packEvery - 2*backup.LongestSpread

// keepPacking makes packs until ctx ends.
func (s *Saver) keepPacking(ctx context.Context) {
	defer context.AfterFunc(ctx, s.packAtOnce)()
	for ctx.Err() == nil {
		earliest := time.Now().Add(earliestPack)
		s.pack()
		select {
		case <-s.packNow:
		case <-ctx.Done():
		case <-time.After(max(time.Until(earliest), 1)):
			expected := s.buffer.Size() * packEvery.Milliseconds() / earliestPack.Milliseconds()
			s.packNow.wait(ctx, max(2*(backup.LongestSpread-backup.SpreadOf(expected)), 1))
		}
	}
}

// packAtOnce is for one who waits until the changes so far are saved.
func (s *Saver) packAtOnce() {
	s.awaitedAt.Store(new(time.Now()))
	s.packNow.ring()
}

// packsHurry reports whether somebody may be waiting for them, or they would not keep up.
func (s *Saver) packsHurry() bool {
	if at := s.awaitedAt.Load(); at != nil && time.Since(*at) < packEvery || s.buffer.HalfFull() {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue) > 1 || s.leftover > 0
}

// baseHurries reports whether one that replaces a sound base is late, or keeps other work waiting.
func (s *Saver) baseHurries(d *database) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	return s.lacksBase || s.databases[d.Group] != d || d.nextLightJob(now) != nil || d.outgrowsBase(now, 1)
}

// A regroupState says whether the tidier knows that one is due, and whether nothing was waiting for it as it began.
type regroupState struct{ called, atLeisure bool }

// regroupingHurries reports whether anything waits for it or for the tidier, or the spool fills faster than was thought.
func (s *Saver) regroupingHurries() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.regrouping.atLeisure || len(s.tidyNow) > 0 || s.spooled.onDisk+s.leftover > s.spoolLimit/3*2
}
