package stock

import (
	"bytes"
	"slices"

	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// An Intent is a call's [stream.Intent], with the PRAGMAs that it leaves to its stream.
type Intent struct {
	stream.Intent
	unused         [len(sqlite.Settings)]stream.Position // of each that no statement follows
	keysOff        bool                                  // one of its statements turns foreign keys off
	keysOffOutside bool                                  // and does so outside a transaction
	left           [len(sqlite.Settings)]bool            // each that a statement sets, and no later one takes back
	readsCounter   bool                                  // one of them may; known only on a socket
	unlikeDump     bool                                  // one of them would not be in a dump
	reprinted      bool                                  // or only as the native client sends that
}

// IntentOf reads a call, and leaves its stream as it is.
func IntentOf(s *stream.State, p *hrana.Pipeline) (i Intent) {
	s.Follow(&i.Intent, p, func(verb sqlite.Verb, head []byte) {
		i.followSettings(verb, head)
		i.readsCounter = i.readsCounter || s.OnSocket && mayReadCounter(head)
	})
	return i
}

// MindsClose reports whether the call may be refused if its stream is closed after it.
func (i Intent) MindsClose() bool {
	return i.Opens || i.left != [len(i.left)]bool{} || i.hasUnused() || i.readsCounter
}

// LeavesKeysOff reports whether its last PRAGMA foreign_keys is an OFF that would have counted.
func (i Intent) LeavesKeysOff() bool { return i.leaves(sqlite.ForeignKeysOff) }

// leaves reports whether a setting would still be in force after the call. In a transaction SQLite ignores only that of foreign keys.
func (i *Intent) leaves(s sqlite.Setting) bool {
	return i.left[slices.Index(sqlite.Settings[:], s)] && (s != sqlite.ForeignKeysOff || i.keysOffOutside)
}

func (i *Intent) allowKeysOff() {
	n := slices.Index(sqlite.Settings[:], sqlite.ForeignKeysOff)
	i.unused[n], i.left[n] = stream.Position{}, false
}

func (i *Intent) hasUnused() bool { return i.unused != [len(i.unused)]stream.Position{} }

func (i *Intent) followSettings(verb sqlite.Verb, head []byte) {
	if n := i.Statements; n <= len(reprintedOpening) && string(head) == reprintedOpening[n-1] {
		i.reprinted = true
	} else {
		i.unlikeDump = i.unlikeDump || !goesOnLikeDump(n, head)
	}
	if verb != sqlite.Other && !i.hasUnused() {
		return
	}
	for n, setting := range sqlite.Settings {
		switch setting.BearingOf(verb, head) {
		case sqlite.Sets:
			if i.left[n] = true; setting == sqlite.ForeignKeysOff {
				i.keysOff, i.keysOffOutside = true, i.keysOffOutside || !i.Open
			}
			if !i.Open || !i.MayChange { // amid a transaction's work it is meant for no later one
				i.unused[n] = i.Last
			}
		case sqlite.TakesBack:
			i.left[n] = false
			fallthrough
		case sqlite.MayUse:
			i.unused[n] = stream.Position{}
		}
	}
}

// dumpOpening is how sqlite3 begins a dump. The application has not written that PRAGMA, which is for the dump alone.
var dumpOpening = [...]string{"PRAGMA foreign_keys=OFF", "BEGIN TRANSACTION"}

// reprintedOpening is what the native client makes of that, and of any other spelling. Such a script runs, but its OFF
// counts as missed, since the application may have written it.
var reprintedOpening = [...]string{"PRAGMA foreign_keys = OFF;", "BEGIN;"}

func (i *Intent) isDump() bool { return i.mayBeDump(AnyClient) }

func (i *Intent) mayBeDump(from Client) bool {
	return !i.unlikeDump && i.Statements > len(dumpOpening) && (!i.reprinted || from == Native)
}

// goesOnLikeDump reports whether a dump's nth statement could be this one, which reads and changes no earlier row.
func goesOnLikeDump(n int, head []byte) bool {
	if n <= len(dumpOpening) {
		return bytes.HasPrefix(head, []byte(dumpOpening[n-1]))
	}
	w := sqltext.Words(head)
	if creates := w.Take("CREATE"); creates && !w.Take("TABLE") {
		return true
	} else if !creates && !(w.Take("INSERT") && w.Take("INTO")) {
		return w.Take("COMMIT") || w.Take("ANALYZE") || w.Take("PRAGMA") || bytes.HasPrefix(head, []byte("DELETE FROM sqlite_"))
	}
	for ; !w.Ended() && !w.Take("VALUES"); w.Next() {
		if w.Take("SELECT") {
			return false
		}
	}
	return true
}
