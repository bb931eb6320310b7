package wal

import "github.com/flotilla-db/flotilla/internal/raftlog"

// Position is [raftlog.Stream.Position].
func (s *Stream) Position(index uint64) (int64, bool) { return s.stored.Position(index) }

// AddTo is [raftlog.Window.Add].
func (s *Stream) AddTo(w *raftlog.Window, lo, hi uint64, before int64) {
	w.Add(s.stored, lo, hi, before)
}
