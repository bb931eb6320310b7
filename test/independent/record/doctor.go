package main

import (
	"fmt"
	"slices"
)

// doctor tells one lie at a time in a good record, and reports whether the judge catches each.
func doctor(load func() []*Op) (allCaught bool) {
	finalOf := func(ops []*Op, db string) (last *Op) {
		for _, o := range ops {
			if o.Kind == "final" && o.DB == db {
				last = o
			}
		}
		return last
	}
	acked := func(o *Op) bool { return len(o.Told) > 0 && o.Told[0].Fate == "yes" }
	read := func(kind string) func(*Op) bool {
		return func(o *Op) bool { return o.Kind == kind && len(o.Saw) > 0 && o.Saw[0].Seq > 50 }
	}
	fed := func(kind string) func(*Op) bool {
		return func(o *Op) bool { return o.Kind == kind && len(o.Commits) > 0 && len(o.Commits[0].Rows) > 0 }
	}
	forget := func(o *Op, _ []*Op) { o.Saw[0].Seq, o.Saw[0].H, o.Saw[0].Report = 0, 1, nil }
	lies := []struct {
		name, promise string
		fits          func(o *Op) bool
		tell          func(o *Op, ops []*Op)
	}{
		{"an acknowledged write is lost", "B19", acked, func(o *Op, ops []*Op) {
			f := finalOf(ops, o.DB)
			f.Log = slices.DeleteFunc(f.Log, func(row int64) bool { return row/16 == o.ID })
		}},
		{"a write is applied twice", "D29", acked, func(o *Op, ops []*Op) { f := finalOf(ops, o.DB); f.Log = append(f.Log, o.ID*16) }},
		{"a write is applied in part", "B10", acked, func(o *Op, _ []*Op) { o.Parts = append(o.Parts, 9) }},
		{"a refused write is applied", "B9", acked, func(o *Op, _ []*Op) { o.Told = []Told{{"B9", "no", o.T1}} }},
		{"writes are out of order", "B5", acked, func(o *Op, _ []*Op) { o.T0 += 1e12 }},
		{"a read is stale", "B7", read("read"), forget},
		{"a read shows what was lost", "D10", func(o *Op) bool { return o.Kind == "read" && len(o.Saw) > 0 }, func(o *Op, _ []*Op) { o.Saw[0].H++ }},
		{"a report mixes two states", "D15", func(o *Op) bool { return o.Kind == "report" && len(o.Saw) == 1 && o.Saw[0].Report != nil }, func(o *Op, _ []*Op) { o.Saw[0].Report[0]++ }},
		{"a snapshot moves", "D14", func(o *Op) bool { return o.Kind == "snapshot" && len(o.Saw) > 1 }, func(o *Op, _ []*Op) { o.Saw[1].Seq++ }},
		{"a write comes inside a transaction", "D13", func(o *Op) bool { return o.Kind == "transaction" && acked(o) }, func(o *Op, _ []*Op) { o.Saw[0].Seq-- }},
		{"a key has two answers", "D29", func(o *Op) bool { return len(o.Answers) > 1 }, func(o *Op, _ []*Op) { o.Answers[1] += "x" }},
		{"a deleted database returns", "D61", func(o *Op) bool { return o.Kind == "look" && o.State > 3000 }, func(o *Op, _ []*Op) { o.State = 1000 }},
		{"a revoked token works", "D101", func(o *Op) bool { return o.Promise == "D101" }, func(o *Op, _ []*Op) { o.Got = "OK" }},
		{"a cancelled transaction commits", "D156", func(o *Op) bool { return o.Target != 0 }, func(o *Op, ops []*Op) { f := finalOf(ops, o.DB); f.Log = append(f.Log, o.Target*16) }},
		{"a row outlives its ROLLBACK", "D112", acked, func(o *Op, _ []*Op) { o.Kind, o.Told = "blind", []Told{{"D112", "no", o.T1}} }},
		{"a suspended database changes", "D159", func(o *Op) bool { return o.Kind == "suspension" && len(o.Saw) > 1 }, func(o *Op, _ []*Op) { o.Saw[0].Seq-- }},
		{"a bookmark is not of the present", "D138", read("bookmark"), forget},
		{"a fork is of an earlier moment", "D137", read("moment"), forget},
		{"a fork is of a later moment", "D10", read("moment"), func(o *Op, _ []*Op) { o.Saw[0].T0, o.Saw[0].T1 = 0, 0 }},
		{"the bucket lacks what is called saved", "D136", read("saved"), forget},
		{"a recovery lacks writes", "D150", read("recovered"), forget},
		{"a write is told another's rowid", "D26", func(o *Op) bool { return len(o.RowIDs) > 0 }, func(o *Op, _ []*Op) { o.RowIDs[0]-- }},
		{"once is true twice", "C4", func(o *Op) bool { return o.Wins == 1 }, func(o *Op, _ []*Op) { o.Wins++ }},
		{"a client's work does not follow its read", "D13", func(o *Op) bool { return isOurs(o.Kind) && acked(o) && len(o.Saw) > 0 }, func(o *Op, _ []*Op) { o.Saw[0].Seq-- }},
		{"a database is called suspended", "D160", acked, func(o *Op, _ []*Op) { o.Calls[0] = Call{Code: "DATABASE_SUSPENDED"} }},
		{"the feed skips a commit", "F1", fed("feed"), func(o *Op, _ []*Op) { o.Commits = o.Commits[1:] }},
		{"the feed repeats a commit", "F1", fed("feed"), func(o *Op, _ []*Op) { o.Commits = append(o.Commits, o.Commits[0]) }},
		{"the feed has another's row", "F2", fed("feed"), func(o *Op, _ []*Op) { o.Commits[0].Rows[0][1] += 16 }},
		{"the feed tells of a rescue that never was", "F2", fed("feed"), func(o *Op, _ []*Op) { o.Commits[0].Event = "rescued" }},
		{"the webhook misses a commit", "F4", fed("webhook"), func(o *Op, ops []*Op) {
			cursor := o.Commits[0].Cursor
			for _, other := range ops {
				if other.Kind == "webhook" && len(other.Commits) > 0 && other.Commits[0].Cursor == cursor {
					other.Commits = nil
				}
			}
		}},
		{"a needless reset hides a commit", "F7", fed("feed"), func(o *Op, _ []*Op) { o.Commits[0] = Commit{Cursor: o.Commits[0].Cursor, Event: "reset"} }},
		{"one reset hides three commits", "F1", func(o *Op) bool {
			return o.Kind == "feed" && len(o.Commits) > 3 && !slices.ContainsFunc(o.Commits[:4], func(c Commit) bool { return len(c.Rows) == 0 }) && o.Commits[0].Rows[0][1]/16 != o.Commits[2].Rows[0][1]/16
		}, func(o *Op, _ []*Op) { o.Commits = o.Commits[2:]; o.Commits[0] = Commit{Cursor: "x", Event: "reset"} }},
		{"another database's rescue excuses a refused baton", "D36", func(o *Op) bool { return o.Kind == "transaction" }, func(o *Op, ops []*Op) {
			*ops[0] = Op{Kind: "rescue", T1: 1e15, What: "other"}
			o.Calls[0].Code, o.Calls[0].Msg = "HTTP400", "the baton was not issued for this database"
		}},
		{"the mirror is of no state", "F5", read("mirror"), func(o *Op, _ []*Op) { o.Saw[0].Report[0]++ }},
		{"the mirror lacks a row", "F5", func(o *Op) bool { return o.Kind == "mirrored" }, func(o *Op, _ []*Op) { o.Log = o.Log[1:] }},
		{"an undelete loses a row", "D148", func(o *Op) bool { return o.Promise == "D148" && o.Got == "[]" }, func(o *Op, _ []*Op) { o.Want = []string{"[7]"} }},
	}
	count := func(ops []*Op, promise string) (n int) {
		for _, v := range judge(ops) {
			if v.Promise == promise {
				n++
			}
		}
		return n
	}
	allCaught = true
	for _, lie := range lies {
		ops := load()
		before, caught := count(ops, lie.promise), false
		if i := slices.IndexFunc(ops, lie.fits); i >= 0 {
			lie.tell(ops[i], ops)
			caught = count(ops, lie.promise) > before
		} else {
			lie.name += ": NOT TRIED, since no operation of this record fits; run longer"
		}
		fmt.Printf("caught as %-4s %-5v %s\n", lie.promise, caught, lie.name)
		allCaught = allCaught && caught
	}
	return allCaught
}
