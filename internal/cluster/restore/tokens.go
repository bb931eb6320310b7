package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
)

// A recovery keeps a token only if it was still good at the end of all that the bucket knows: through the later groups
// of its name, and through the archives that have followed. An archive that the cluster has left has a mark
// which says so (leave.go).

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
	// own says that the same cluster has written it. Another may have recovered it, or be its clone.
	own bool
	// parted says that it has left the recovered one in conflict. It may be the clone of a cluster that has been idle since.
	parted bool
	// outdated says that it has been left too.
	outdated bool
}

// findSequels also reports whether the cluster may have revoked tokens which none of their lists may tell of.
func (r *recovery) findSequels(ctx context.Context, latest []*backup.List) (missed bool, _ error) {
	later, err := r.from.Later(ctx, r.o.Secret, r.View().Backup.Archive)
	if err != nil {
		return false, err
	}
	view, err := r.from.packs.View(ctx, r.listed)
	if err != nil {
		return false, err
	}
	if r.outdated, err = r.missesRevocations(ctx, r.from.Catalog, view); err != nil {
		return false, err
	}
	last, missed := r.from.Archive, r.outdated
	for _, a := range later {
		s := sequel{Catalog: a.Catalog()}
		if s.lists, err = a.Lists(ctx, time.Time{}); unlessDamaged(err) != nil {
			return false, err
		}
		if s.own, err = s.SameCluster(ctx, last); err == nil {
			s.parted, err = s.PartedFrom(ctx, r.from.Archive)
		}
		if err == nil {
			s.outdated, err = r.missesRevocations(ctx, s.Catalog, new(backup.PackView))
		}
		if err != nil {
			return false, err
		}
		began := a.Started.UnixMicro()
		rehearsal := slices.ContainsFunc(latest, func(l *backup.List) bool { return l.Time > began }) || r.record.Beat.LastAlive(view) > began
		if s.own = s.own && !(s.parted && rehearsal); s.own && rootParts(s.lists) != nil {
			last, missed = a, s.outdated
		}
		if s.own || !rehearsal { // which ran beside the cluster, and not in its place
			r.sequels = append(r.sequels, s)
		}
	}
	unfollowed, err := leavesOff(ctx, r.sequels)
	return missed || unfollowed, err
}

// leavesOff reports whether a cluster that has run in the place of the recovered one has gone on elsewhere.
func leavesOff(ctx context.Context, sequels []sequel) (bool, error) {
	for i, s := range sequels {
		followed := s.own || !s.outdated
		for _, next := range sequels[i+1:] {
			same, err := next.SameCluster(ctx, s.Archive)
			if err != nil {
				return false, err
			}
			followed = followed || same && rootParts(next.lists) != nil
		}
		if !followed {
			return true, nil
		}
	}
	return false, nil
}

// findLaterMigrations gathers all that the cluster and its successors have saved of them since, beginning with the archive's last list.
func (r *recovery) findLaterMigrations(ctx context.Context, latest []*backup.List) (damage error) {
	for _, s := range append([]sequel{{Catalog: r.from.Catalog, lists: latest}}, r.sequels...) {
		postscripts, err := s.Postscripts(ctx)
		if unlessDamaged(err) != nil {
			return err
		}
		r.later, damage = slices.Concat(r.later, []json.RawMessage{rootParts(s.lists)[migrationsPart]}, postscripts), cmp.Or(damage, err)
	}
	return damage
}

// missesRevocations reports whether an archive has been left, unless the operator says that it has missed none.
func (r *recovery) missesRevocations(ctx context.Context, a backup.Catalog, view *backup.PackView) (bool, error) {
	if r.request.KeepTokens {
		return false, nil
	}
	return a.Outdated(ctx, view)
}

const withoutRestrictions = "every database needs new tokens, and no migration is installed: revoke any admin token again, " +
	"repeat any suspension or hold, and run `flotilla migrate` with the files that are in force"

// installRevocations takes the latest, even for an earlier time, so that no token comes back to life.
func (r *recovery) installRevocations(ctx context.Context, latest []*backup.List) error {
	missed, err := r.findSequels(ctx, latest)
	if err == nil {
		err = r.findLaterMigrations(ctx, latest)
	}
	if missed = missed || errors.Is(err, backup.ErrDamaged); unlessDamaged(err) != nil {
		return unreadable(err)
	}
	var revoked auth.Revoked
	root := slices.IndexFunc(latest, func(l *backup.List) bool { return l.Parts != nil })
	if root < 0 || json.Unmarshal(latest[root].Parts[revokedPart], &revoked) != nil || r.record.LostSuccessor(latest[root]) {
		r.note("the last list of revoked tokens and withdrawn migrations is lost, so " + withoutRestrictions)
	} else if missed {
		r.note("the cluster has left this archive, and may have revoked, suspended, held or withdrawn since, so " +
			withoutRestrictions + "; or if it has done none of that, recover into an empty cluster with --keep-tokens")
	} else {
		r.knowsRestrictions = true
	}
	for _, s := range r.sequels {
		var more auth.Revoked
		if json.Unmarshal(rootParts(s.lists)[revokedPart], &more) == nil {
			revoked = revoked.Union(more)
		}
	}
	err = r.Amend(ctx, func(t *topology.Topology) error {
		t.Revoked = t.Revoked.Union(revoked).Sparing(auth.Caller(ctx))
		return nil
	})
	if err == nil {
		err = systemsql.Harmless(r.Spread(ctx, r.upNodes()))
	}
	return err
}

var errMissed = errors.New("its tokens may have been revoked since, so it needs new ones; repeat any suspension")

// latestSettings follows the first of a name's lives to the end. Their NotBefore is zero if its tokens have ended with
// a deletion. The error is backup.ErrDamaged if they cannot be told, and errMissed comes with those that may be outdated.
func (r *recovery) latestSettings(ctx context.Context, lives []*backup.Life) (multiraft.Settings, error) {
	l, ended, err := followLives(lives[0], lives)
	if err == nil && r.record.LostSettings(l) {
		err = backup.ErrDamaged
	}
	outdated, foreign := r.outdated, slices.Contains(r.erasedElsewhere, l.Name)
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
			before := l.Settings
			if l, ended, err = followLives(l, lives); l.Settings.NotBefore < before.NotBefore {
				l.Settings.NotBefore = before.NotBefore // it was rolled back or cloned, and had not noticed
			}
			foreign = foreign || s.parted && l.Settings.NotBefore > before.NotBefore
			if outdated = s.outdated; l.Settings.SuspensionVersion < before.SuspensionVersion {
				l.Settings.Suspension, l.Settings.SuspensionVersion = before.Suspension, before.SuspensionVersion
			}
		default: // epochs only rise. A deletion there may be no more than the end of a rehearsal.
			there := lives[len(lives)-1].Settings
			if ended = ended || there.NotBefore > l.Settings.NotBefore; there.Suspension > l.Settings.Suspension {
				l.Settings.Suspension = there.Suspension
				l.Settings.SuspensionVersion = max(l.Settings.SuspensionVersion, there.SuspensionVersion)
			}
		}
	}
	if err != nil {
		return multiraft.Settings{}, err
	}
	settings := l.Settings
	if ended = ended || foreign; ended || outdated {
		settings.NotBefore = 0
	}
	if !ended && outdated && r.knowsRestrictions { // or else that is said of all
		err = errMissed
	}
	return settings, err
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

// heedErasures leaves out what the cluster has erased since. What another has erased is named and loses its
// tokens, since that one may be a trial.
func (r *recovery) heedErasures(ctx context.Context, s sequel) error {
	if s.own && !s.parted {
		return r.census.LeaveOutErased(ctx, s.Catalog)
	}
	names, err := s.ErasedNames(ctx, r.census.Names)
	r.erasedElsewhere = append(r.erasedElsewhere, names...)
	for _, name := range names {
		r.note("%s has since been erased by the cluster that saves to %s; erase it here too if that was meant", name, s.Location())
	}
	return err
}
