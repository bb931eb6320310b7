package keys

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// newTable returns the writer's view of an empty database, whose clock stands still.
func newTable(t *testing.T) *Table {
	head := pages.NewPool(disk.NewMem(nil), pages.Options{}).Store("d", "db", pages.Position{}).Head()
	conn, err := sqlite.Open(head, sqlite.Options{MemoryLimit: 64 << 20, CacheSize: 1 << 20})
	must(t, err)
	t.Cleanup(func() { conn.Close(); head.Close() })
	o := &Options{Now: offline.Now, AllowsFourth: offline.AllowsFourth, Lifetime: time.Hour, MaxResultSize: 1 << 20}
	table := ForWriter(o, conn, head, nil)
	must(t, table.LimitSize(1<<30))
	return table
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARestoredFileKnowsEveryKeyButOnlyItsOwnResults(t *testing.T) {
	t.Parallel()
	const before, after, retired = 1500, 3000, 200
	now, restored := newTable(t), newTable(t)
	for i := range after {
		result := fmt.Appendf(nil, "%0100d", i)
		if must(t, now.Record(fmt.Sprint(i), Call{}, result, nil, 0)); i < before {
			must(t, restored.Record(fmt.Sprint(i), Call{}, result, nil, 0))
		}
	}
	row, err := now.NextRow()
	must(t, err)
	now.Claim(1, "invoice")
	must(t, now.RecordCommit(Commit{1, row}, Call{}, nil))
	_, _, err = now.retire(retired, 1<<60, 0)
	must(t, err)
	must(t, Carry(now.conn, restored.conn, Carrying{}))

	restored = ForWriter(restored.options, restored.conn, restored.head, nil)
	for i := range after + 1 {
		want := NoResult
		if retired <= i && i < before {
			want = SameBody
		} else if i == after {
			want = Absent
		}
		if got, _, err := restored.Find(fmt.Sprint(i), Call{}); got != want || err != nil {
			t.Fatalf("key %d matches as %d, want %d: %v", i, got, want, err)
		}
	}
	if found, err := restored.HasCommitted("invoice"); !found || err != nil {
		t.Errorf("the transaction's key is gone: %v", err)
	}
}

func TestAFileOfAnotherLifeKeepsItsOwnKeysToo(t *testing.T) {
	t.Parallel()
	const each, retired = 1500, 200
	for _, present := range []int{0, 10, each} {
		now, restored := newTable(t), newTable(t)
		for i := range each {
			if must(t, restored.Record(fmt.Sprint("old", i), Call{}, nil, nil, 0)); i < present {
				must(t, now.Record(fmt.Sprint("new", i), Call{}, nil, nil, 0))
			}
		}
		_, _, err := restored.retire(retired, 1<<60, 0)
		must(t, err)
		if present == each {
			_, _, err = now.retire(retired, 1<<60, 0)
			must(t, err)
		}
		must(t, Carry(now.conn, restored.conn, Carrying{Merge: true}))

		restored = ForWriter(restored.options, restored.conn, restored.head, nil)
		for i := range each + 1 {
			for key, want := range map[string]bool{fmt.Sprint("old", i): i < each, fmt.Sprint("new", i): i < present} {
				if got, _, err := restored.Find(key, Call{}); (got != Absent) != want || err != nil {
					t.Fatalf("beside %d keys, %s matches as %d: %v", present, key, got, err)
				}
			}
		}
	}
}

func TestAKeyIsUndoneExactlyWhileItsWorkIsTakenBack(t *testing.T) {
	t.Parallel()
	commit := func(table *Table, keys ...string) *Table {
		for i, key := range keys {
			row, err := table.NextRow()
			must(t, err)
			table.Claim(uint64(i+1), key)
			must(t, table.RecordCommit(Commit{uint64(i + 1), row}, Call{}, nil))
		}
		return table
	}
	restore := func(now, state *Table, undone ...string) *Table {
		must(t, Carry(now.conn, state.conn, Carrying{NoteUndone: true}))
		state = ForWriter(state.options, state.conn, state.head, nil)
		for _, key := range []string{"rent", "retired", "payment"} {
			spent, err := state.HasCommitted(key)
			must(t, err)
			if got, err := state.IsUndone(key); !spent || got != slices.Contains(undone, key) || err != nil {
				t.Errorf("%s is spent: %v, and undone: %v (%v)", key, spent, got, err)
			}
		}
		return state
	}
	now := commit(newTable(t), "rent", "retired", "payment")
	_, _, err := now.retire(4, 1<<60, 0)
	must(t, err)
	back := restore(now, commit(newTable(t), "rent"), "retired", "payment")
	restore(back, commit(newTable(t), "rent", "retired", "payment"))
	if undone, err := commit(back, "payment").IsUndone("payment"); undone || err != nil {
		t.Errorf("a key that is used again stays undone: %v", err)
	}
}

func TestARestoreKeepsTheNotesOnTokens(t *testing.T) {
	t.Parallel()
	now, restored := newTable(t), newTable(t)
	for _, table := range []*Table{now, restored} {
		must(t, table.Record("earlier", Call{}, nil, nil, 0))
	}
	must(t, now.RecordNote("\x00token", 1, time.Now().AddDate(100, 0, 0)))
	must(t, Carry(now.conn, restored.conn, Carrying{}))
	restored = ForWriter(restored.options, restored.conn, restored.head, nil)
	if row, err := restored.FindNote("\x00token", 1); row == 0 || err != nil {
		t.Errorf("the note is gone: %v", err)
	}
}
