package database

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

func TestARestoredFileKnowsEveryKeyButOnlyItsOwnResults(t *testing.T) {
	const before, after, retired = 1500, 3000, 200
	now, restored := filepath.Join(t.TempDir(), "now"), filepath.Join(t.TempDir(), "restored")
	m := &Manager{options: Options{}.withDefaults(), born: time.Now()}
	head := pages.NewPool(disk.NewMem(nil), pages.Options{}).Store("d", "db", pages.Position{}).Head()
	call := func(i int) *Call { return &Call{Key: fmt.Sprint(i)} }
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	with := func(path string, use func(*keyTable)) {
		ok(EditImport(openTemp(t, path), func(conn *sqlite.Conn) error {
			k := &keyTable{m: m, head: head, conn: conn, maxSize: 1 << 30, expireAt: 1 << 60}
			ok(k.open())
			use(k)
			return nil
		}))
	}
	record := func(from, to int) {
		with(now, func(k *keyTable) {
			for i := from; i < to; i++ {
				ok(k.recordKey(call(i), fmt.Appendf(nil, "%0100d", i), nil, 0))
			}
		})
	}
	ok(os.WriteFile(now, nil, 0o600))
	record(0, before)
	file, err := os.ReadFile(now)
	ok(err)
	ok(os.WriteFile(restored, file, 0o600))
	record(before, after)
	with(now, func(k *keyTable) {
		_, _, err := k.retire(retired, 1<<60, 0)
		ok(err)
		with(restored, func(to *keyTable) { ok(CarryKeys(k.conn, to.conn)) })
	})
	with(restored, func(k *keyTable) {
		for i := range after + 1 {
			want := noResult
			if retired <= i && i < before {
				want = sameBody
			} else if i == after {
				want = noRow
			}
			if got, _, err := k.findKey(call(i)); got != want || err != nil {
				t.Fatalf("key %d matches as %d, want %d: %v", i, got, want, err)
			}
		}
	})
}
