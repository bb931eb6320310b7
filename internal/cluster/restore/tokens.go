package restore

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A recovery keeps a token only if it was still good at the end of all that the bucket knows: through the later groups
// of its name, and through the archives that have followed. If the cluster has revoked any since it left an archive,
// it says so there.

// access is the part of a database's settings that says who may do what. An Epoch of zero stands for a new one.
type access struct {
	Epoch      int64                 `json:"epoch,string"`
	MaxSize    int64                 `json:"max_size"`
	Suspension membership.Suspension `json:"suspension"`
}

// A sequel is an archive that was started in the same bucket after the one that is recovered.
type sequel struct {
	backup.Catalog
	lists []*backup.List
	// own says that the same cluster has written it. Another may be one that has recovered it.
	own bool
}

// findSequels also reports whether the cluster has revoked tokens which none of them may tell of.
func (r *recovery) findSequels(ctx context.Context) (missed bool, _ error) {
	later, err := r.from.Later(ctx, r.o.Secret, r.View().Backup.Archive)
	if err != nil {
		return false, err
	}
	last := r.from.Archive
	for _, a := range later {
		s := sequel{Catalog: a.Catalog()}
		if s.lists, err = a.Lists(ctx, time.Time{}); unlessDamaged(err) != nil {
			return false, err
		}
		if s.own, err = s.SameCluster(ctx, last); err != nil {
			return false, err
		} else if s.own && rootParts(s.lists) != nil {
			last = a
		}
		r.sequels = append(r.sequels, s)
	}
	return last.Catalog().Outdated(ctx)
}

// installRevocations takes the latest, even for an earlier time, so that no token comes back to life.
func (r *recovery) installRevocations(ctx context.Context, latest []*backup.List) error {
	missed, err := r.findSequels(ctx)
	if err != nil {
		return unreadable(err)
	}
	var revoked auth.Revoked
	if json.Unmarshal(rootParts(latest)[revokedPart], &revoked) != nil {
		r.note("the list of revoked tokens is lost, so every database needs new tokens; revoke any admin token again")
	} else if missed {
		r.note("the cluster has revoked or suspended since it left this archive, so every database needs new tokens; " +
			"repeat any suspension, and revoke any admin token again")
	} else {
		r.keepsTokens = true
	}
	for _, s := range r.sequels {
		var more auth.Revoked
		if json.Unmarshal(rootParts(s.lists)[revokedPart], &more) == nil {
			revoked = revoked.Union(more)
		}
	}
	err = r.Amend(ctx, func(t *topology.Topology) error {
		t.Revoked = t.Revoked.Union(revoked)
		return nil
	})
	if err == nil {
		err = systemsql.Harmless(r.Spread(ctx, r.upNodes()))
	}
	return err
}

// latestSettings follows the first of a name's lives to the end. Their NotBefore is zero if its tokens have ended with
// a deletion. The error is backup.ErrDamaged if they cannot be told.
func (r *recovery) latestSettings(ctx context.Context, lives []*backup.Life) (multiraft.Settings, error) {
	l, ended, err := followLives(lives[0], lives)
	for _, s := range r.sequels {
		if err != nil {
			break
		}
		if lives, err = s.Lives(ctx, l.Name, new(backup.PackView)); err != nil {
			break
		}
		switch {
		case len(lives) == 0:
			ended = ended || s.own && s.lacks(l.Name)
		case s.own:
			l, ended, err = followLives(l, lives)
		default: // epochs only rise
			last := lives[len(lives)-1]
			ended = ended || last.Settings.NotBefore > l.Settings.NotBefore ||
				last.Settings.NotBefore == l.Settings.NotBefore && last.Ending == backup.Deleted
		}
	}
	if err != nil {
		return multiraft.Settings{}, err
	}
	settings := l.Settings
	if ended {
		settings.NotBefore = 0
	}
	return settings, nil
}

// followLives returns the last of some lives that is l or continues it, and whether that has been deleted.
func followLives(l *backup.Life, lives []*backup.Life) (_ *backup.Life, ended bool, _ error) {
	for _, next := range lives {
		switch {
		case next.Group == l.Group || next.Continues(l):
			l, ended = next, len(next.Finals) > 0 && next.Ending != backup.Rescued
		case !ended && (!next.Described || next.Settings.Origin.Group != 0): // a group between them was never saved
			return l, true, backup.ErrDamaged
		default:
			ended = true
		}
	}
	if !l.Described {
		return l, true, backup.ErrDamaged
	}
	return l, ended, nil
}

// lacks reports whether its lists show that a name is free.
func (s sequel) lacks(name string) bool {
	i := slices.IndexFunc(s.lists, func(l *backup.List) bool { return l.Covers(backup.Listed{Hash: topology.Hash(name)}) })
	return i >= 0 && !slices.ContainsFunc(s.lists[i].Databases, func(db backup.Listed) bool { return db.Name == name })
}

// OutdateFormer tells the archives that the cluster has left that they have missed a revocation. It reports whether all
// know that by now.
func (b *Backup) OutdateFormer(ctx context.Context) bool {
	if b.Check() != nil || len(b.View().Former) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	return work.Parallel(b.View().Former, nodesAtOnce, func(_ int, former topology.Former) error {
		if err := b.outdate(ctx, former.Archive); err != nil && time.Now().Unix() < former.Until {
			return err
		}
		forgetting, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		b.Amend(forgetting, func(t *topology.Topology) error { // or else the next revocation does
			t.Former = slices.DeleteFunc(slices.Clone(t.Former), func(f topology.Former) bool { return f == former })
			return nil
		})
		return nil
	}) == nil
}

func (b *Backup) outdate(ctx context.Context, archive string) error {
	at, err := store.Parse(archive)
	if err != nil {
		return err
	}
	a, err := backup.Open(ctx, at, b.o.Secret)
	if errors.Is(err, backup.ErrKey) { // it has been deleted, or its tokens have ended with their secret
		return nil
	} else if err != nil {
		return err
	}
	return a.Catalog().Outdate(ctx)
}
