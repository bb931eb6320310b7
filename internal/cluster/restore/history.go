package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// savePatience is how long a database's last writes are waited for. They take one upload.
const savePatience = 3 * time.Second

// slowUploadPatience is how long settings are waited for while their upload is under way. A client waits for longer.
const slowUploadPatience = 40 * time.Second

// want asks a leader to save a database up to a time, or with none up to the present.
type want struct {
	Group uint64
	Time  time.Time
}

// saved is how far it has got.
type saved = saver.Saved

func (b *Backup) savedHere(ctx context.Context, w want) (saved, error) {
	ctx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	for b.saverIsDue() && work.Sleep(ctx, savePatience/100) {
	}
	var now saved
	if s := b.saving.Load(); s != nil {
		var err error
		if now, err = s.Save(ctx, w.Group, w.Time); err != nil || now.Enough {
			return now, err
		}
	}
	if status, ok := b.Host.Status(w.Group); !ok || !status.Leading {
		return saved{}, &multiraft.NotLeaderError{Leader: status.Leader}
	}
	return now, nil
}

// saverIsDue reports whether the node has yet to start one.
func (b *Backup) saverIsDue() bool {
	v := b.View()
	return b.saving.Load() == nil && v != nil && v.Backup.Archive != "" && v.Backup.Conflict == ""
}

// awaitSaved is zero if the database has no leader.
func (b *Backup) awaitSaved(ctx context.Context, r route.Route, upTo time.Time) saved {
	ctx, cancel := context.WithTimeout(ctx, savePatience+time.Second)
	defer cancel()
	answer, _, _ := remote.AtLeader(ctx, b.o.Groups, r, callSaved, want{r.Group, upTo})
	return answer
}

// AwaitSaved gives a database's writes and settings so far a moment to be saved, or with no name the cluster's
// own. It returns false if backup is on, and they are not known to be.
func (b *Backup) AwaitSaved(ctx context.Context, name string) bool {
	return b.awaitPresent(ctx, name).Enough
}

// AwaitSettings is AwaitSaved, but in the end the settings will do, since a recovery takes the latest. A bucket that is
// some seconds behind never has all of a busy database's writes. A slow upload gets longer, since a repeat
// that changes the settings again would need another.
func (b *Backup) AwaitSettings(ctx context.Context, name string) bool {
	for began := time.Now(); ; {
		now := b.awaitPresent(ctx, name)
		patience := env.Patience
		if now.Busy {
			patience = slowUploadPatience
		}
		if now.Enough || now.Documented {
			return true
		} else if !now.Saving || now.Stalled && !now.Busy || time.Since(began) > patience {
			return false
		}
	}
}

func (b *Backup) awaitPresent(ctx context.Context, name string) saved {
	if b.Check() != nil || b.View().Backup.Archive == "" {
		return saved{Enough: true}
	}
	r, err := route.Route{Group: b.View().Root.Group, Nodes: b.View().Root.Nodes}, error(nil)
	if name != "" {
		r, err = b.o.Groups.Locate(ctx, name)
	}
	if err != nil {
		return saved{}
	}
	return b.awaitSaved(ctx, r, time.Time{})
}

// History is what can be restored of a name.
type History struct {
	// Bookmark names the present, and is empty unless that is saved. A deleted database has its last saved state.
	Bookmark string `json:"bookmark"`
	// Saved is a time before which every acknowledged write is in the archive.
	Saved time.Time `json:"saved"`
	// Ranges are in order, and include those of earlier databases of the name.
	Ranges []Range `json:"ranges"`
}

// A Range is a time of which every state can be restored.
type Range struct {
	From backup.Mark `json:"from"`
	To   backup.Mark `json:"to"`
}

// History first has the database's latest writes saved, if that can be done at once.
func (b *Backup) History(ctx context.Context, name string) (History, error) {
	history := History{Ranges: []Range{}}
	a, err := b.open(ctx)
	if err != nil {
		return history, err
	}
	var now saved
	r, missing := b.o.Groups.Locate(ctx, name)
	if missing == nil {
		now = b.awaitSaved(ctx, r, time.Time{})
	} else if !errors.Is(missing, outcome.ErrNotFound) {
		return history, missing
	}
	view, err := a.packs.View(ctx, time.Now())
	if err != nil {
		return history, unreadable(err)
	}
	all, err := a.Lives(ctx, name, view)
	if err != nil || len(all) == 0 {
		return history, errors.Join(unreadable(err), missing)
	}
	own := r.Group
	if missing != nil {
		_, err := b.choose(ctx, a, backup.Database{Name: name}, backup.At{}, time.Time{})
		if gap, ok := errors.AsType[*backup.Gap](err); err == nil || ok && !gap.Namesake {
			own = all[len(all)-1].Group
		}
	}
	for _, h := range all {
		for _, saved := range h.Ranges() {
			if h.Group == r.Group && saved.To.Reaches(now.Head) && now.Head != (backup.Point{}) {
				saved.To.Time = max(saved.To.Time, now.Time.UnixMicro())
			}
			to := h.Mark(saved.To)
			history.Ranges = append(history.Ranges, Range{h.Mark(saved.From), to})
			if h.Group == own {
				history.Saved = to.Time
				if missing != nil || now.Enough && saved.To.Reaches(now.Head) {
					history.Bookmark = to.Bookmark
				}
			}
		}
	}
	return history, nil
}

// Deleted returns the databases that can be undeleted: the last of each name that is free.
func (b *Backup) Deleted(ctx context.Context) ([]backup.End, error) {
	a, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	askAll(ctx, b, callFlush, flush{}, env.Patience) // for those of the last seconds, if the store allows
	ends, err := a.Ends(ctx)
	if err != nil {
		return nil, unreadable(err)
	}
	names := make([]string, len(ends))
	for i, e := range ends {
		names[i] = e.Name
	}
	reading, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	rows := b.Directory().GetMany(reading, names)
	if unread := len(names) - len(rows); unread > 0 {
		return nil, fmt.Errorf("%w: part of the directory does not answer, so it is not known whether %d of the names are "+
			"in use again; see `flotilla status`", outcome.ErrNotApplied, unread)
	}
	return slices.DeleteFunc(ends, func(e backup.End) bool { return taken(rows[e.Name]) }), nil
}
