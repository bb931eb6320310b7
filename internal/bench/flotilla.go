package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/bench/driver"
	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/local"
)

// Flotilla is a Flotilla cluster as a System.
type Flotilla struct {
	*driver.Driver
	Local *local.Cluster // nil if somebody else runs the nodes
	Spare local.CPUs     // the generator's, which local nodes borrow while nothing is measured
	Seeds string         // the directory that keeps seed files between runs
	// BackupURL names a bucket to save to once the databases exist, or is empty.
	BackupURL string
	Notes     []string // what must be said beside a figure
}

// Conditions implements System.
func (f *Flotilla) Conditions() []string { return f.Notes }

// Machines implements System. Of nodes that somebody else runs, there are none.
func (f *Flotilla) Machines() *local.Machines {
	if f.Local == nil {
		return new(local.Machines)
	}
	return f.Local.Machines
}

func (f *Flotilla) lend(cpus local.CPUs) error {
	if f.Local == nil {
		return nil
	}
	return f.Local.Lend(cpus)
}

// Prepare implements System.
func (f *Flotilla) Prepare(ctx context.Context, busy []*ledger.Firm, rate float64) error {
	return cmp.Or(f.lend(nil), f.Driver.Prepare(ctx, busy, rate))
}

// Relax implements System.
func (f *Flotilla) Relax() error { return f.lend(f.Spare) }

// Create implements System. Large files need bandwidth and small ones round trips, so the two
// kinds are imported side by side.
func (f *Flotilla) Create(ctx context.Context, firms []*ledger.Firm, created func()) error {
	if err := f.Relax(); err != nil {
		return err
	}
	files := map[int]func() (string, error){}
	var sizes []int
	for _, firm := range firms {
		if n := firm.Seeded; files[n] == nil {
			files[n] = sync.OnceValues(func() (string, error) {
				return ledger.SeedFile(f.Seeds, n)
			})
			sizes = append(sizes, n)
		}
	}
	create := func(ctx context.Context, firm *ledger.Firm) error {
		path, err := files[firm.Seeded]()
		if err == nil {
			firm.Reused, err = f.Import(ctx, firm.Name, path)
		}
		if err == nil {
			err = f.Authorize(ctx, firm)
		}
		if err == nil {
			created()
		}
		return err
	}
	large := 0
	for large < len(firms) && firms[large].Size() > 1<<20 {
		large++
	}
	// Generators that share a cluster have about one node each to keep busy.
	nodes := min(len(f.URLs()), 2*runtime.GOMAXPROCS(0))
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return forEach(ctx, firms[large:], 16*nodes, create) })
	g.Go(func() error {
		build := func(_ context.Context, n int) error { _, err := files[n](); return err }
		if err := forEach(ctx, sizes, runtime.GOMAXPROCS(0), build); err != nil {
			return err
		}
		return forEach(ctx, firms[:large], 3*nodes, create)
	})
	return g.Wait()
}

// Verify implements System. The audit reads tables but not indexes, so SQLite itself also
// checks one busy database in fifty.
func (f *Flotilla) Verify(ctx context.Context, firm *ledger.Firm) error {
	sampled := strings.HasSuffix(firm.Name, "49") || strings.HasSuffix(firm.Name, "99")
	if firm.Weight > 0 && sampled {
		verdict, err := f.Query(ctx, firm.Name, "PRAGMA integrity_check")
		if err != nil || verdict != "ok" {
			return cmp.Or(err, fmt.Errorf("SQLite's integrity check: %s", verdict))
		}
	}
	return f.Driver.Verify(ctx, firm.Name)
}

// DivideCPUs gives the nodes so many of this process's CPUs, unless the caller chose
// theirs, and confines this process to the rest. If there are too few, it pins nothing.
func DivideCPUs(count int, chosen local.CPUs) (nodes, generator local.CPUs, err error) {
	allowed := local.AllowedCPUs()
	if nodes = chosen; nodes == nil && len(allowed) > count {
		nodes = slices.Clone(allowed[:count])
	}
	if generator = allowed.Without(nodes); nodes == nil || len(generator) == 0 {
		return nodes, nil, nil
	}
	runtime.GOMAXPROCS(max(2, len(generator)))
	return nodes, generator, local.Pin(os.Getpid(), generator)
}
