package saver

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/backup"
)

// On full disks a database can be without a leader for long, and one replica's log may be all that has its last changes.
// That replica then mends the chain by itself, as it would if a leader asked.

// unanswered is a log's wait for the leader of one database.
type unanswered struct {
	since time.Time
	// mendedAt is when the store last took some of its changes from this node.
	mendedAt time.Time
}

func (u unanswered) overdue() bool { return !u.since.IsZero() && time.Since(u.since) > askPatience }

// An unled is a replica whose log has waited too long.
type unled struct {
	backup.Database
	applied uint64
	// saved is how far an attempt has got, and mended says that the store has taken some of that from it.
	saved  uint64
	mended bool
}

// saveUnled makes an attempt for all of those, whenever the log is found to wait for one.
func (f *holder) saveUnled(ctx context.Context) {
	for sleep(ctx, askPause) {
		select {
		case <-f.unledNow:
		case <-ctx.Done():
			return
		}
		began, replicas := time.Now(), f.findUnled()
		attempts, working := errgroup.WithContext(ctx) // the store's first failure is taken for that of all
		attempts.SetLimit(planners)
		for _, r := range replicas {
			attempts.Go(func() error { return f.saveAlone(working, r, began) })
		}
		err := attempts.Wait()
		if ctx.Err() != nil {
			return
		} else if err != nil {
			f.o.Log.Debug("cannot save the changes of databases that have no leader", "error", err)
		}
		released, failed := f.settleUnled(replicas)
		if f.o.Source.Release(released); failed {
			sleep(ctx, retryAfter)
		}
	}
}

func (f *holder) findUnled() (replicas []*unled) {
	f.holding.Lock()
	defer f.holding.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for group, h := range f.held {
		if p := f.replicas[group]; p.tenant && h.unanswered.overdue() {
			replicas = append(replicas, &unled{Database: backup.Database{Name: p.name, Group: group}, applied: h.applied})
		}
	}
	return replicas
}

// saveAlone continues a database's chain from the node's replica, as far as that has what the chain lacks.
func (s *Saver) saveAlone(ctx context.Context, r *unled, since time.Time) error {
	s.mu.Lock()
	may := s.mayWrite()
	s.mu.Unlock()
	if !may {
		return errors.New("the archive cannot be written")
	}
	listing, cancel := context.WithTimeout(ctx, uploadPatience)
	defer cancel()
	h, err := s.nearPacks().History(listing, r.Database, since)
	if err != nil {
		return err
	}
	chain := h.LastChain()
	if chain == nil { // its next leader begins with a base
		r.saved = r.applied
		return nil
	}
	head := chain.End()
	for r.saved = head.Index; r.saved < r.applied; r.saved = head.Index {
		uploading, cancel := context.WithTimeout(ctx, uploadPatience)
		o, err := s.MendFrom(uploading, r.Group, head)
		if cancel(); err != nil || o == nil {
			return err
		}
		head, r.mended = o.To, true
	}
	return nil
}

// settleUnled returns how far each of some replicas may be released after an attempt, and whether another may follow.
func (f *holder) settleUnled(replicas []*unled) (released map[uint64]uint64, failed bool) {
	f.holding.Lock()
	defer f.holding.Unlock()
	f.mu.Lock()
	resuming, awake := f.resuming(), f.awake.lasted() // a pause of this node can spoil an attempt
	f.mu.Unlock()
	released = map[uint64]uint64{}
	for _, r := range replicas {
		h := f.held[r.Group]
		if h == nil || !h.unanswered.overdue() { // a leader has answered meanwhile
			continue
		}
		h.saved = max(h.saved, r.saved)
		if r.mended {
			h.unanswered.mendedAt = time.Now()
		}
		hopeless := min(time.Since(h.unanswered.since), time.Since(h.unanswered.mendedAt), awake) > uploadPatience
		if r.saved >= r.applied || hopeless && !resuming {
			released[r.Group], h.unanswered = r.applied, unanswered{}
		} else {
			released[r.Group], failed = r.saved, true
		}
	}
	return released, failed
}
