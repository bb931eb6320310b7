package salvage

import (
	"path"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Old files were restored by mistake, and the right ones copied back over them. Those were plain, so
// the old hot file is still there.
func TestAHotFileThatTheNodeIgnoresIsIgnored(t *testing.T) {
	n := newNode(1)
	d := n.create(1, "acme", 40_000)
	checkpoint := func() {
		out := must(d.store.Checkpoint(d.commit(d.write()), pages.CacheAll))
		d.base.Version = out.Version
		d.saveBase(out.Index)
	}
	checkpoint()
	hot := must(disk.ReadFile(n.mem, path.Join(d.dir, "hot")))
	for range 10 {
		checkpoint()
	}
	must(d.store.Fold())
	d.store.Close()
	check(disk.WriteFile(n.mem, path.Join(d.dir, "hot"), hot))

	store := n.pool.Store(d.dir, "acme", pages.Position{Index: d.stream.Base().Index, Version: d.base.Version})
	must(store.Pin().ReadAt(make([]byte, len(d.content)), 0))
	store.Close()
	run(t, n.mem, nil).want(true, map[string][]byte{"acme.db": d.content})
}
