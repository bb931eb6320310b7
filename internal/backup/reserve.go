package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// reserved begins the name of a file of the [Reserve], so that nobody takes it for a pack that is to be sent.
const reserved = "reserve-"

// A Reserve keeps in a spool the changes that a replica's log may drop before their leader can save them. They are
// uploaded only if a chain turns out to lack them. It is safe for concurrent use, with one caller of Add.
type Reserve struct {
	spool *Spool
	local *Archive
	pacer *hurriable

	mu    sync.Mutex
	packs []*Pack // in order
	size  int64
}

type hurriable struct {
	Pacer
	hurried atomic.Bool
}

func (h *hurriable) Occupy(work func() error) error {
	if h.hurried.Load() {
		return work()
	}
	return h.Pacer.Occupy(work)
}

// Reserve returns the spool's, with what is sound of the files that earlier processes have left in it.
func (s *Spool) Reserve() *Reserve {
	on := s.SpoolDisk
	on.prefix = reserved
	r := &Reserve{spool: s.archive.Spool(s.node, on), local: &Archive{key: s.archive.key, store: spoolStore{on: on}}}
	r.pacer = &hurriable{Pacer: on.Pacer}
	r.spool.Pacer = r.pacer
	packs, _ := r.spool.leftovers() // a later start may find the rest
	for _, p := range packs {
		p.sections, _ = r.local.readFooter(context.Background(), p.Key(), p.Size)
		r.packs, r.size = append(r.packs, p), r.size+p.Size
	}
	slices.SortFunc(r.packs, func(a, b *Pack) int { return cmp.Compare(a.Time, b.Time) })
	return r
}

// Add keeps some runs durably. If writes wait for that, it does not give way to them.
func (r *Reserve) Add(runs []*commit.Run, awaited bool) error {
	r.pacer.hurried.Store(awaited)
	p, err := r.spool.Add(runs)
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.packs, r.size = append(r.packs, p), r.size+p.Size
	r.mu.Unlock()
	return r.spool.Sync(p)
}

// Size returns how much of the disk it takes.
func (r *Reserve) Size() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size
}

// Sections is [Pack.Sections] for all of it.
func (r *Reserve) Sections() (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.packs {
		count += p.Sections()
	}
	return count
}

// Shrink drops the newest changes, which are of no use without the older, until it has no more than a size.
func (r *Reserve) Shrink(size int64) {
	var dropped []*Pack
	r.mu.Lock()
	for n := len(r.packs) - 1; n >= 0 && (r.size > size || size <= 0); n-- {
		dropped, r.size, r.packs = append(dropped, r.packs[n]), r.size-r.packs[n].Size, r.packs[:n]
	}
	r.mu.Unlock()
	for _, p := range dropped {
		r.spool.Drop(p)
	}
}

// Reach returns the last index that it has of each group.
func (r *Reserve) Reach() map[uint64]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	reach := map[uint64]uint64{}
	for _, p := range r.packs {
		for _, s := range p.sections {
			reach[s.Group] = max(reach[s.Group], s.To.Index)
		}
	}
	return reach
}

// Forget drops the files whose changes are all saved.
func (r *Reserve) Forget(saved func(group, index uint64) bool) {
	var dropped []*Pack
	r.mu.Lock()
	r.packs = slices.DeleteFunc(r.packs, func(p *Pack) bool {
		needed := slices.ContainsFunc(p.sections, func(s section) bool { return !saved(s.Group, s.To.Index) })
		if !needed {
			dropped, r.size = append(dropped, p), r.size-p.Size
		}
		return !needed
	})
	r.mu.Unlock()
	for _, p := range dropped {
		r.spool.Drop(p)
	}
}

// Reserved is a run from a [Reserve]. It has no Name, which a node forgets with its replica, but the digest of that.
type Reserved struct {
	*commit.Run
	name digest
}

// PutReserved is [Archive.PutLog] for such a run.
func (a *Archive) PutReserved(ctx context.Context, from Point, r Reserved) (Object, error) {
	return a.putRun(ctx, r.name, from, r.Run)
}

// Read returns some changes of a group that follow the head of its chain. As in a run from the log, From has the
// File and Term of that entry if they are known.
func (r *Reserve) Read(ctx context.Context, group uint64, head Point) (Reserved, error) {
	r.mu.Lock()
	logs := sectionsOf(r.packs, group)
	r.mu.Unlock()
	err := errors.New("the reserve has no such changes")
	for _, o := range logs {
		if o.From.Index != head.Index && !o.Continues(head) {
			continue
		}
		run := commit.NewRun(group, "", commit.Position{Index: head.Index})
		if err = r.local.readLog(ctx, o, 0, func(encoded io.Reader) error { return addLater(run, encoded) }); err == nil {
			return Reserved{run, o.section.Name}, nil
		}
	}
	return Reserved{}, err
}

// addLater adds to an empty run those changes of another that follow its start.
func addLater(run *commit.Run, encoded io.Reader) error {
	for c, err := range commit.Decode(encoded) {
		switch {
		case err != nil:
			return err
		case c.Index == run.From.Index:
			run.From = c.Position
		case c.Index > run.From.Index:
			run.Add(c)
		}
	}
	return nil
}
