package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/route"
)

// A restore in place is one large write. Any node takes the request, and keeps asking the database's leader,
// which does the work: see overwrite.go. A new leader begins again, and finds out from the database itself
// whether its predecessor had committed.

// leaderPatience is how long a restore waits for its database to have a leader again.
const leaderPatience = 30 * time.Second

// A Rewind asks for a database to be as it was, with its name, id, tokens and limit.
type Rewind struct {
	Copy
	// BeforeMigration asks, in the place of At, for the state that a migration found.
	BeforeMigration string `json:"before_migration,omitempty"`
	// Undo asks for the state that the last restore found. With BeforeMigration, only if that asked for it.
	Undo bool `json:"undo,omitempty"`
	// Again restores to a state even if the last restore was to the same.
	Again  bool `json:"again,omitempty"`
	DryRun bool `json:"dry_run,omitempty"`
	// OnlyDeleted refuses a database that exists.
	OnlyDeleted bool `json:"only_deleted,omitempty"`
}

// Rewound answers a Rewind.
type Rewound struct {
	Restored
	// Undo is the bookmark of the state that the restore has replaced.
	Undo string `json:"undo,omitempty"`
	// Unchanged says why there was nothing to do, if there was not.
	Unchanged string `json:"unchanged,omitempty"`
	// Loss is set by a dry run that has something to do.
	*Loss
	// Commits is the earlier name of Batches, which are the commits of the log.
	Commits uint64 `json:"commits,omitempty"`
	// Note says what applications must expect of a database that goes back.
	Note string `json:"note,omitempty"`
}

// idsReturn is the Note of a restore.
const idsReturn = "rowids from after that state will be given out again, to other rows, in tables without AUTOINCREMENT"

func (q Rewind) check() error {
	if q.At != "" && (q.Undo || q.BeforeMigration != "") {
		return fmt.Errorf("%w at: it cannot go with before_migration or undo", outcome.ErrInvalid)
	}
	_, err := parseAt(q.At)
	return err
}

// Restore takes a database back to a state, or undeletes it if its name is free.
func (b *Backup) Restore(ctx context.Context, q Rewind) (done Rewound, err error) {
	if err := q.check(); err != nil {
		return done, err
	}
	r, err := b.o.Groups.Locate(ctx, q.Name)
	if err == nil {
		err = tenants.Ref{Name: q.Name, ID: q.SourceID}.Check(r.Group)
	}
	switch byState := !q.Undo && q.BeforeMigration == ""; {
	case errors.Is(err, outcome.ErrNotFound) && byState && !q.DryRun:
		if done.Restored, err = b.undelete(ctx, q.Copy); strings.TrimSpace(q.At) != "" {
			done.Note = idsReturn
		}
		return done, err
	case err != nil:
		return done, err
	case q.OnlyDeleted || byState && strings.TrimSpace(q.At) == "":
		return done, fmt.Errorf("%w: %q exists, and cannot be restored in place but by `flotilla db restore %[2]s --at TIME`",
			outcome.ErrRefused, q.Name)
	case b.View().Backup.Archive == "":
		return done, errOff
	}
	if done.Name = q.Name; q.BeforeMigration != "" && !q.Undo {
		if q.At, err = b.o.Migrations.Before(ctx, q.Name, q.BeforeMigration); err != nil {
			return done, err
		}
		done.Unchanged = "it does not have " + q.BeforeMigration
	}
	if q.At != "" || q.Undo {
		done, err = b.follow(ctx, r, order{Rewind: q, ID: rand.Text(), Group: r.Group, Token: auth.Caller(ctx)})
		if err == nil && done.Unchanged == "" {
			done.Note = idsReturn
			if q.DryRun {
				done.Loss = new(done.Foreseen())
			}
		}
		return done, err
	}
	return done, b.tellDirectory(ctx, q)
}

// tellDirectory follows a restore. A repeat does it too, in case the first ended just before.
func (b *Backup) tellDirectory(ctx context.Context, q Rewind) error {
	if q.DryRun {
		return nil
	}
	if err := b.o.Migrations.Restored(ctx, q.Name); err != nil {
		return fmt.Errorf("%w: %q is restored, but the directory may not know which migrations it has; "+
			"repeat the request: %v", outcome.ErrUnknown, q.Name, err)
	}
	return nil
}

// An order is a Rewind for a group's leader. Its ID tells a resumption from another request.
type order struct {
	Rewind
	ID    string
	Group uint64
	// Since is an index that the group had reached before the order was first given.
	Since uint64
	// Token is the caller's, and Clock its [auth.Identity.Clock].
	Token auth.Identity
	Clock int64
}

// An orderState is a leader's answer. Errors travel in it, since those of a call ask for another attempt.
type orderState struct {
	Ended  bool
	Result Rewound
	// Failure is the text of an error, and Kind its place in failureKinds.
	Failure       string
	Kind          int
	Before, After *backup.Mark
}

var failureKinds = []error{
	outcome.ErrNotApplied, backup.ErrNotRestorable, outcome.ErrRefused, outcome.ErrNotFound, outcome.ErrInvalid,
	outcome.ErrUnknown,
}

func ended(result Rewound, err error) orderState {
	s := orderState{Ended: true, Result: result}
	if err != nil {
		s.Failure = err.Error()
		s.Kind = max(0, slices.IndexFunc(failureKinds, func(kind error) bool { return errors.Is(err, kind) }))
	}
	if gap, ok := errors.AsType[*backup.Gap](err); ok {
		s.Before, s.After = gap.Before, gap.After
	}
	return s
}

func (s orderState) Error() string { return s.Failure }

func (s orderState) Unwrap() error {
	if failureKinds[s.Kind] == backup.ErrNotRestorable {
		return &backup.Gap{Before: s.Before, After: s.After}
	}
	return failureKinds[s.Kind]
}

// follow asks whoever leads a group until an order has ended.
func (b *Backup) follow(ctx context.Context, r route.Route, o order) (_ Rewound, err error) {
	if o.Since, _, err = remote.AtLeader(ctx, b.o.Groups, r, callApplied, r.Group); errors.Is(err, multiraft.ErrDeleted) {
		return Rewound{}, outcome.NoDatabase(o.Name)
	} else if err != nil {
		return Rewound{}, systemsql.Harmless(err)
	}
	mayHaveBegun := false
	for answered := time.Now(); ; {
		o.Clock = o.Token.Clock()
		s, _, err := remote.AtLeader(ctx, b.o.Groups, r, callOrder, o)
		mayHaveBegun = mayHaveBegun || !errors.Is(err, outcome.ErrNotApplied)
		switch {
		case err == nil && errors.Is(s, outcome.ErrNotApplied) && s.Failure != "":
			return s.Result, cmp.Or(auth.Standing(ctx), error(s))
		case err == nil && s.Failure != "":
			return s.Result, s
		case err == nil && s.Ended:
			return s.Result, nil
		case err == nil:
			answered = time.Now()
		case errors.Is(err, multiraft.ErrDeleted):
			return Rewound{}, outcome.NoDatabase(o.Name)
		case !mayHaveBegun:
			return Rewound{}, err
		case ctx.Err() != nil || time.Since(answered) > leaderPatience:
			return Rewound{}, fmt.Errorf("%w: %q is restored wholly or not at all; repeat the request: %v",
				outcome.ErrUnknown, o.Name, err)
		default:
			if moved, err := b.o.Groups.Locate(ctx, o.Name); err == nil && moved.Group == r.Group {
				r = moved
			} else if errors.Is(err, outcome.ErrNotFound) {
				return Rewound{}, err
			}
		}
	}
}

// bookmark returns that of a database whose write lock the caller holds, or nothing if backup is off.
func (b *Backup) bookmark(ctx context.Context, db directory.Entry) (string, error) {
	if b.View().Backup.Archive == "" {
		return "", nil
	}
	index, _, err := remote.AtLeader(ctx, b.o.Groups, route.Route{Group: db.Group, Nodes: db.Nodes}, callApplied, db.Group)
	return b.bookmarkAt(db.Group, index), err
}

// bookmarkAt needs no store. One from a node that has no key yet may be refused later, but names no other state.
func (b *Backup) bookmarkAt(group, index uint64) string {
	if s := b.saving.Load(); s != nil && s.Archive() != nil {
		return s.Archive().Bookmark(group, index).String()
	}
	return backup.Bookmark{Group: group, Index: index}.String()
}

// appliedHere returns an index that no acknowledged write is beyond.
func (b *Backup) appliedHere(ctx context.Context, group uint64) (uint64, error) {
	_, err := b.Host.Confirm(ctx, group)
	status, ok := b.Host.Status(group)
	if !ok {
		err = cmp.Or(err, multiraft.ErrNoGroup)
	}
	return status.Applied, err
}
