package migrate

import (
	"reflect"
	"slices"
)

// A done is an effect of a statement that has come earlier in a file. Its object follows a table through renames.
type done struct {
	effect
	line int
}

// A reversal is a statement that could be there to undo an earlier one, by their lines.
type reversal struct{ earlier, later int }

// firstReversal looks for one across a place where a half could begin.
func firstReversal(statements []statement) (_ reversal, found bool) {
	var past []done
	boundary := 0
	for i, s := range statements {
		if s.mayBeginHalf() {
			boundary = len(past)
		}
		e := s.effect
		for j, earlier := range past[:boundary] {
			if earlier.isUndoneBy(e, past[:j], past[j+1:], statements[i+1:]) {
				return reversal{earlier.line, s.line}, true
			}
		}
		if e.action == renames && e.column == "" {
			for j := range past {
				if past[j].object == e.was && !past[j].dropsObject() {
					past[j].object = e.object
				}
			}
		}
		if repeats := len(past) > 0 && reflect.DeepEqual(past[len(past)-1].effect, e); !repeats { // as thousands of INSERTs may
			past = append(past, done{e, s.line})
		}
	}
	return reversal{}, false
}

func (e effect) dropsObject() bool { return e.action == removes && e.column == "" }

// isUndoneBy reports whether next could undo e. It gets what has come before e, what lies between the two, and what follows.
func (e effect) isUndoneBy(next effect, before, between []done, after []statement) bool {
	if next.action == renames && next.column == "" {
		return e.action == renames && e.column == "" && e.object == next.was && e.was == next.object
	} else if e.action == 0 || e.object != next.object {
		return false
	}
	switch {
	case e.changesRows() && next.changesRows():
		return e.rowsAreUndoneBy(next, before)
	case e.column != "" && next.dropsObject():
		return e.columnIsUndoneByRebuild(between, after)
	case e.action == renames && next.action == renames:
		return e.column == next.was && e.was == next.column
	case e.column != next.column:
		return false
	case e.action == removes && next.action == makes:
		// A table's rebuild has to drop what depends on it, and to make that again.
		return e.table || !slices.ContainsFunc(between, func(d done) bool { return d.table && d.dropsObject() })
	}
	return e.action == makes && next.action == removes || e.action == numbers
}

// rowsAreUndoneBy spares the steps by which a file fills its own new table or column.
func (e effect) rowsAreUndoneBy(next effect, before []done) bool {
	isNew := func(column string) bool {
		made := func(d done) bool {
			return d.object == e.object && d.action == makes && (d.column == "" || d.column == column)
		}
		replaced := func(d done) bool {
			return d.object == e.object && d.action == removes && (d.column == "" || d.column == column)
		}
		return slices.ContainsFunc(before, made) && !slices.ContainsFunc(before, replaced)
	}
	switch {
	case next.action == deletes:
		return e.action == inserts || e.action == replaces
	case e.action == deletes:
		return next.action != updates
	case e.action != updates: // a row may also offset or switch off another
		return !isNew("")
	case next.action == updates:
		return slices.ContainsFunc(next.columns, func(column string) bool {
			return slices.Contains(e.columns, column) && (next.everyRow || !isNew(column))
		})
	}
	return next.action == replaces
}

// columnIsUndoneByRebuild reports whether the table that takes the place of e's has the column as it was before e.
func (e effect) columnIsUndoneByRebuild(between []done, after []statement) bool {
	var kept []string
	note := func(other effect) {
		if other.action == makes {
			kept = append(kept, other.columns...)
		}
	}
	for _, d := range between {
		note(d.effect)
	}
	for _, s := range after {
		note(s.effect)
	}
	if e.action == removes {
		return slices.Contains(kept, e.column)
	}
	return !slices.Contains(kept, e.column) && !slices.Contains(kept, "*")
}
