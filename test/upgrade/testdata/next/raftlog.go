package raftlog

import "github.com/flotilla-db/flotilla/internal/format"

const recordFuture = 100

func (l *Log) appendEntries(s *Stream, es []Entry) {
	if format.FutureAllowed.Load() {
		l.appendRecord(recordFuture, 0)
		format.Note("logged a new kind of record")
	}
	l.appendEntriesAsToday(s, es)
}
