package restore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A dry run counts entries of the log, from the state that is asked for up to the leader's last change, whether or not
// that is saved. It may count too many, since some entries are elections, but never too few: where it cannot count,
// it says so.

// A Loss is what a restore would take back, besides the migration that it is to undo.
type Loss struct {
	// Batches is at least the number of those. A batch is all the transactions that the leader has committed
	// together, and nothing records how many they were.
	Batches uint64 `json:"batches"`
	// Uncounted says that there may be any number more.
	Uncounted bool `json:"uncounted,omitempty"`
}

// Foreseen returns the Loss of a dry run. A node of version 3 gives only Commits, which leaves out what is unsaved.
func (r Rewound) Foreseen() Loss {
	return *cmp.Or(r.Loss, &Loss{Batches: r.Commits, Uncounted: true})
}

// foresee answers a dry run, given the state that it has fetched.
func (o order) foresee(ctx context.Context, b *Backup, a *reader, asked backup.At, reached backup.Mark, f *scratch) (
	Rewound, error) {
	present, err := b.presentHere(ctx, o.Group)
	status, ok := b.Host.Status(o.Group)
	if err != nil || !ok {
		return Rewound{}, errElsewhere
	}
	at, _ := backup.ParseAt(reached.Bookmark)
	kept := at.Bookmark
	if o.BeforeMigration != "" && !o.Undo {
		kept.Index = asked.Bookmark.Index + 1
	}
	var loss Loss
	if kept.Group != o.Group {
		view, err := a.packs.View(ctx, time.Now())
		if err != nil {
			return Rewound{}, unreadable(err)
		}
		lives, err := a.Lives(ctx, o.Name, view)
		if err != nil {
			return Rewound{}, unreadable(err)
		}
		loss, kept.Index = lossInEarlierLives(withPresent(lives, o.Group, status.Config.Settings), kept), 0
	}
	last := present.Changed
	if last == 0 { // it has had none, or only from a build that did not record them
		if fetched, err := pages.Measure(f); at.Bookmark.Group == o.Group && (err != nil || fetched != present.File) {
			last = present.Index
		}
	}
	loss.add(kept.Index, last)
	return Rewound{Restored: Restored{o.Name, reached}, Loss: &loss, Commits: loss.Batches}, nil
}

// presentHere returns a position that no acknowledged write is beyond.
func (b *Backup) presentHere(ctx context.Context, group uint64) (commit.Position, error) {
	if _, err := b.Host.Confirm(ctx, group); err != nil {
		return commit.Position{}, err
	}
	pinned, err := b.o.Host.PinCommitted(ctx, group)
	if err == nil {
		pinned.Close()
	}
	return pinned.At, err
}

func (l *Loss) add(kept, last uint64) { l.Batches += max(last, kept) - kept }

// withPresent ends the lives of a name with that of its database, of which nothing may be saved yet.
func withPresent(lives []*backup.Life, group uint64, settings membership.Settings) []*backup.Life {
	present := &backup.Life{History: &backup.History{Database: backup.Database{Group: group}}}
	if i := backup.IndexOf(lives, group); i >= 0 {
		present = lives[i]
		lives = slices.Delete(lives, i, i+1)
	}
	present.Settings = settings
	return append(lives, present)
}

// lossInEarlierLives counts from a state to the beginning of a name's last life.
func lossInEarlierLives(lives []*backup.Life, kept backup.Bookmark) (loss Loss) {
	for i := max(0, backup.IndexOf(lives, kept.Group)); i+1 < len(lives); i, kept.Index = i+1, 0 {
		l, next := lives[i], lives[i+1]
		saved := l.Newest()
		last := cmp.Or(saved.Changed, saved.Index)
		switch rescuedAt := next.Settings.Origin.Index; {
		case next.Succeeds(l) && rescuedAt > saved.Index: // the rescue has kept more than the archive has
			last = rescuedAt
		case next.Succeeds(l) && rescuedAt != 0:
		case !next.Succeeds(l) && next.Continues(l): // an undelete has only what was saved
		default: // a life between them was never saved, or the next began with another file
			last, loss.Uncounted = max(last, kept.Index+1), true
		}
		loss.add(kept.Index, last)
	}
	return loss
}
