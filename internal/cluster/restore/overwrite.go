package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/database/staged"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// This file is the leader's side of a restore in place:
//
//  1. It rebuilds the state in a temporary file, while the database goes on serving.
//  2. It seizes the group's proposer. Open transactions end, and calls wait.
//  3. It has all that was committed saved, most of which it has read back by then. That is the bookmark for an undo.
//  4. It gives the file what package door carries over, and commits the difference as one delta.
//
// Nothing but that commit is stored, so a crash at any step leaves the old state or the new.
//
// An order outlives a request that is interrupted. So that it cannot undo that request's repeat or correction, a
// leader carries out a group's orders in the order of their arrival, and none commits once another has overtaken it.

const (
	// An order is answered within answerAfter, ended or not. It is dropped if nobody asks for abandonAfter.
	answerAfter, abandonAfter = 2 * time.Second, 15 * time.Second
	memoryPatience            = 10 * time.Second
)

// A task is an order that this node works on.
type task struct {
	abandon *time.Timer
	done    chan struct{}
	result  Rewound
	err     error
}

// errElsewhere ends a task whose node no longer leads, that has been overtaken, or that may or may not have committed.
var errElsewhere = errors.New("the order must be given again")

func (b *Backup) orderHere(ctx context.Context, o order) (orderState, error) {
	o.Token.SetClock(o.Clock)
	if status, _ := b.Host.Status(o.Group); !status.Leading {
		if _, err := b.Host.Confirm(ctx, o.Group); err != nil {
			return orderState{}, err
		}
	}
	working, cancel := context.WithCancel(context.WithoutCancel(ctx))
	fresh := &task{done: make(chan struct{})}
	fresh.abandon = time.AfterFunc(abandonAfter, func() {
		cancel()
		b.tasks.CompareAndDelete(o.ID, fresh)
	})
	stored, known := b.tasks.LoadOrStore(o.ID, fresh)
	t := stored.(*task)
	if t.abandon.Reset(abandonAfter); !known {
		earlier, queued := b.lastTasks.Swap(o.Group, t)
		go func() {
			defer close(t.done)
			defer b.lastTasks.CompareAndDelete(o.Group, t)
			if queued {
				<-earlier.(*task).done
			}
			if t.result, t.err = b.carryOut(working, o); t.err == nil {
				t.abandon.Reset(abandonAfter)
				t.err = b.tellDirectory(working, o.Rewind) // here, since the request may have ended
			}
		}()
	}
	select {
	case <-t.done:
	case <-time.After(answerAfter):
		return orderState{}, nil
	}
	if t.err == errElsewhere {
		b.tasks.CompareAndDelete(o.ID, t)
		return orderState{}, t.err
	}
	return ended(t.result, t.err), nil
}

func (b *Backup) carryOut(ctx context.Context, o order) (done Rewound, err error) {
	defer sqlite.Contain(&err)
	present, err := b.Host.Export(ctx, o.Group)
	if err != nil {
		return done, errElsewhere
	}
	found, err := b.readReceipt(present)
	if present.Close(); err != nil {
		return done, errElsewhere
	}
	last, err := o.ownReceipt(ctx, b, found)
	if err != nil {
		return done, err
	}
	if done, made, err := o.madeBefore(last); made {
		return done, err
	} else if done, settled := o.settledBy(last); settled {
		return done, nil
	} else if o.Undo && last.Undo == "" {
		return done, fmt.Errorf("%w: %q has not been restored, so there is nothing to undo", outcome.ErrRefused, o.Name)
	} else if o.Undo {
		o.At = last.Undo
	}
	at, _ := backup.ParseAt(o.At)
	a, err := b.open(ctx)
	if err != nil {
		return done, err
	}
	h, since, err := b.historyUpTo(ctx, a, o.Name, at)
	if err != nil {
		return done, err
	}
	err = b.withFile(ctx, func(f *scratch) (err error) {
		next := receipt{Group: o.Group, Order: o.ID, Migration: o.BeforeMigration, Undone: o.Undo}.after(last)
		if next.Mark, err = b.fetch(ctx, a, h, at, since, f); err != nil {
			return err
		}
		o.At = next.Bookmark
		var settled bool
		if done, settled = o.settledBy(last); settled {
			return nil
		}
		if err := b.checkMigrations(ctx, o.Rewind, f); err != nil {
			return err
		}
		if o.DryRun {
			done, err = o.foresee(ctx, b, a, at, next.Mark, f)
			return err
		}
		f.life, f.bookmark = heirOf(ctx, b, a, h.Database, cmp.Or(at.Time, next.Time), since), next.Bookmark
		if err := f.migrate(ctx, b.o.Migrations, o.Name, o.Copy); err != nil {
			return err
		}
		if f.pastUnknown {
			if err := b.Directory().NotePastUnknownOf(ctx, o.Name, o.Group); err != nil {
				return o.failure(err)
			}
		}
		done, err = b.overwrite(ctx, o, f, found, next)
		return err
	})
	return done, err
}

// madeBefore reports whether the order has or may have been carried out, given the last receipt. It can arrive again at
// any time, from a node that was cut off or paused.
func (o order) madeBefore(last receipt) (_ Rewound, made bool, _ error) {
	for _, r := range last.all() {
		if r.Order == o.ID {
			return r.answer(o.Name), true, nil
		}
	}
	if len(last.Earlier) == receiptsKept && last.Earlier[receiptsKept-1].Group == o.Group {
		if oldest, _ := backup.ParseAt(last.Earlier[receiptsKept-1].Undo); oldest.Bookmark.Index > o.Since {
			return Rewound{}, true, fmt.Errorf("%w: %q has been restored so often since this request that it is not "+
				"known whether that was made; it is not made now", outcome.ErrUnknown, o.Name)
		}
	}
	return Rewound{}, false, nil
}

// settledBy reports whether the last restore leaves nothing to do. It knows a time once At is its bookmark.
func (o order) settledBy(last receipt) (Rewound, bool) {
	done := last.answer(o.Name)
	switch {
	case o.Undo && o.BeforeMigration != "" && last.Migration != o.BeforeMigration:
		done = receipt{}.answer(o.Name)
		done.Unchanged = "its last restore, if any, was not to before " + o.BeforeMigration
	case o.Again:
	case o.BeforeMigration != "" && last.Migration != o.BeforeMigration: // the last restore may itself have run it
	case o.Undo && last.Undone:
		done.Unchanged = "its last restore has been undone already; --again takes that back in its turn"
	case !o.Undo && last.Bookmark == o.At:
		done.Unchanged = "it has been restored to that state already; --again takes back the writes since, too"
	}
	return done, done.Unchanged != ""
}

// failure explains an error that has left the database as it was.
func (o order) failure(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, pages.ErrTooLarge):
		return fmt.Errorf("%w: that state differs by more than the 256 MiB that one write may change, "+
			"so nothing has changed; %s", outcome.ErrRefused, o.detour())
	}
	return fmt.Errorf("%w: restoring %q: %v", outcome.ErrNotApplied, o.Name, err)
}

// overwrite is steps 2 to 4, given the receipt that step 1 went by.
func (b *Backup) overwrite(ctx context.Context, o order, f *scratch, last, next receipt) (Rewound, error) {
	// If the store is away, this fails before any call has had to wait.
	if err := o.readBack(ctx, b); err != nil {
		return Rewound{}, err
	}
	proposer, err := b.o.Host.Seize(ctx, o.Group)
	if err != nil {
		return Rewound{}, errElsewhere
	}
	defer proposer.GiveBack()
	head := proposer.Head()
	if now, err := b.readReceipt(head); err != nil || now.Order != last.Order { // another has led meanwhile
		return Rewound{}, errElsewhere
	}
	if next.Undo, err = b.saveForUndo(ctx, o); err != nil {
		return Rewound{}, err
	}
	waiting, cancel := context.WithTimeout(ctx, memoryPatience)
	defer cancel()
	head.WaitWith(func(wake <-chan struct{}) bool {
		select {
		case <-wake:
		case <-waiting.Done():
		}
		return waiting.Err() == nil
	})
	state, _ := backup.ParseAt(next.Bookmark)
	how := door.Replacement{Keys: b.carrying(state.Bookmark.Group, o.Group)}
	if err = f.takePlaceOf(ctx, b, head, how, next); err == nil {
		err = b.commitFile(ctx, proposer, f, o.Token)
	}
	switch {
	case err == nil:
		return next.answer(o.Name), nil
	case errors.Is(err, multiraft.ErrUnknown), proposer.Lost() && !errors.Is(err, multiraft.ErrDiskFull):
		return Rewound{}, errElsewhere
	}
	return Rewound{}, o.failure(err)
}

// detour says how to get the same state as a new database. At must be its bookmark.
func (o order) detour() string {
	flags := "--at " + o.At
	if o.Migrate {
		flags += " --migrate"
	}
	return fmt.Sprintf("run `flotilla db delete %s` and `flotilla db undelete %[1]s %s`, "+
		"and then make new tokens", o.Name, flags)
}

func (b *Backup) saveForUndo(ctx context.Context, o order) (bookmark string, _ error) {
	const attempts = 3
	for range attempts {
		if now, err := b.savedHere(ctx, want{Group: o.Group}); err != nil {
			return "", errElsewhere
		} else if now.Enough {
			return b.bookmarkAt(o.Group, now.Head.Index), nil
		}
	}
	return "", fmt.Errorf("%w: the latest writes to %q cannot be saved now, so a restore could not be undone; "+
		"see `flotilla backup status`", outcome.ErrRefused, o.Name)
}

// readBack has the present saved, and makes sure that the archive gives it back.
func (o order) readBack(ctx context.Context, b *Backup) error {
	if _, err := b.saveForUndo(ctx, o); err != nil {
		return err
	}
	s := b.saving.Load()
	if s == nil {
		return errOff
	}
	if err := s.Secure(ctx, o.Group); err != nil {
		if status, _ := b.Host.Status(o.Group); !status.Leading {
			return errElsewhere
		}
		return fmt.Errorf("%w: the present state of %q cannot be read back from the backup, so a restore could not be "+
			"undone: %v", outcome.ErrRefused, o.Name, err)
	}
	bookmark, err := b.saveForUndo(ctx, o)
	if err != nil {
		return err
	}
	a, err := b.open(ctx)
	if err != nil {
		return err
	}
	h, err := a.packs.History(ctx, backup.Database{Name: o.Name, Group: o.Group}, time.Now())
	if at, _ := backup.ParseAt(bookmark); err == nil && h.Lacks(at) != nil {
		return fmt.Errorf("%w: the store has lost some of the latest writes to %q, so a restore could not be undone; "+
			"`flotilla backup verify` has them saved again", outcome.ErrRefused, o.Name)
	}
	return unreadable(err)
}

// difference returns the delta that makes a proposer's head the same as a file. If either is large, it stages the rest.
func (b *Backup) difference(ctx context.Context, proposer *multiraft.Proposer, f *io.SectionReader, stopped func() error) (
	[]byte, error) {
	head := proposer.Head()
	large := max(head.Size(), f.Size()) >= staged.LargeDatabase && staged.Prepare(proposer)
	before := head.Pin().ForCopying() // which reads in long runs, and leaves the cache alone
	defer before.Close()
	if !large {
		err := backup.Overwrite(ctx, head, before, f)
		if err = cmp.Or(err, proposer.AdmitSize(head.Unsealed()), stopped()); err != nil {
			return nil, err
		}
		return head.Seal(), nil
	}
	draft := head.Draft(sqlite.NewTempSpace(b.o.Host.SpareDisk).Take)
	defer draft.Close()
	if err := backup.Overwrite(ctx, draft, before, f); err != nil {
		return nil, err
	}
	before.Close()
	return staged.Send(proposer, draft, stopped)
}

func (b *Backup) commitFile(ctx context.Context, proposer *multiraft.Proposer, f *scratch, token auth.Identity) error {
	size, err := f.Size()
	if err = cmp.Or(err, proposer.Admit(true)); err != nil {
		return err
	}
	delta, err := b.difference(ctx, proposer, io.NewSectionReader(f, 0, size), func() error {
		return cmp.Or(ctx.Err(), b.Revocations.Judge(token))
	})
	if err != nil {
		return err
	}
	committed := make(chan error, 1)
	if delta == nil { // it has a new receipt, so the head is closed
		return pages.ErrClosed
	}
	proposer.Commit(delta, func(err error) { committed <- err })
	select {
	case err := <-committed:
		return err
	case <-ctx.Done():
		return multiraft.ErrUnknown
	}
}
