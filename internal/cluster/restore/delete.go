package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/backup/saver"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// endPatience is how long a deletion waits for the writes that have raced it, once all earlier ones are saved.
const endPatience = 2 * time.Second

// Shelf is what backup needs of a *salvage.Shelf.
type Shelf interface {
	Last(c multiraft.SetAsideCopy, use func(*io.SectionReader, commit.Position, multiraft.Settings) error) error
}

// Delete deletes a database. Unless its last state can be saved within seconds, its replicas are kept until it is.
func (b *Backup) Delete(ctx context.Context, db tenants.Ref) error {
	if b.Check() != nil || b.View().Backup.Archive == "" || !b.AwaitSaved(ctx, db.Name) {
		return b.o.Tenants.Delete(ctx, db)
	}
	return b.o.Tenants.DeleteSaved(ctx, db, func(group uint64, leader string) bool {
		ctx, cancel := context.WithTimeout(ctx, endPatience)
		defer cancel()
		_, err := callSaveEnd.Call(ctx, b.Peers, leader, group)
		return err == nil
	})
}

func (b *Backup) saveEndHere(ctx context.Context, group uint64) (none rpc.None, _ error) {
	s := b.saving.Load()
	if s == nil || s.Archive() == nil {
		return none, outcome.ErrNotApplied
	}
	c, err := b.o.Host.LastState(ctx, group)
	if err != nil {
		return none, err
	}
	return none, s.SaveEnd(ctx, epitaph(directory.PastLife{
		Name: c.Config.Name, Group: group, Deletion: directory.Deletion{Tombstone: &c.Config},
	}), c.Position)
}

func epitaph(life directory.PastLife) backup.Epitaph {
	e := backup.Epitaph{Database: backup.Database{Name: life.Name, Group: life.Group}, Ending: backup.Deleted}
	if life.Mark == directory.Rescued {
		e.Ending = backup.Rescued
	} else if life.Tombstone != nil {
		e.Config = backup.EncodeSettings(life.Tombstone.Settings)
	}
	return e
}

func (s *source) Ends(ctx context.Context, group uint64, after int64) (ends []backup.Epitaph, last int64, _ error) {
	shard, ok := shardOf(s.View().Topology, group)
	if !ok {
		return nil, 0, &multiraft.NotLeaderError{}
	}
	ctx, cancel := context.WithTimeout(ctx, 6*env.Patience)
	defer cancel()
	lives, last, err := s.Directory().EndedSince(ctx, shard, after)
	for _, life := range lives {
		ends = append(ends, epitaph(life))
	}
	return ends, last, err
}

func (s *source) Remains() (all []saver.Remains) {
	for _, c := range s.Host.SetAsideCopies() {
		if c.Reason == datadir.Unsaved {
			all = append(all, saver.Remains{
				Database: backup.Database{Name: c.Name, Group: c.Group}, Since: c.Since, Copy: keptCopy{s.Backup, c},
			})
		}
	}
	return all
}

// keptCopy is a [saver.Copy].
type keptCopy struct {
	node *Backup
	copy multiraft.SetAsideCopy
}

func (k keptCopy) Erased(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	end, answered := k.node.Directory().Deletions(ctx, []directory.Entry{{Name: k.copy.Name, Group: k.copy.Group}})[k.copy.Group]
	if !answered {
		return false, errors.New("the directory does not answer")
	}
	return end.Mark == directory.Erased, nil
}

func (k keptCopy) Open(use func(*io.SectionReader, commit.Position, multiraft.Settings) error) error {
	err := k.node.o.Shelf.Last(k.copy, use)
	if errors.Is(err, multiraft.ErrDamaged) {
		return fmt.Errorf("%w: %v", saver.ErrUnsound, err)
	}
	return err
}

func (k keptCopy) Purge(ctx context.Context) error {
	if err := k.node.Host.Purge(ctx, k.copy.ID); !errors.Is(err, multiraft.ErrNoCopy) {
		return err
	}
	return nil // an operator was quicker
}

// A flush has a node save what it holds of deleted databases, as far as that takes only a moment.
type flush struct {
	// Needed is a name of which it must then hold nothing more, or empty.
	Needed string
}

func (b peer) flushHere(ctx context.Context, f flush) (none rpc.None, err error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience-time.Second)
	defer cancel()
	if s := b.saving.Load(); s != nil {
		if err = s.FlushEnds(ctx); err == nil && f.Needed != "" {
			err = s.SaveRemainsOf(ctx, f.Needed)
		}
	}
	return none, err
}

// flushCellOf has the nodes that look after a name save what they hold of its deleted databases.
func (b *Backup) flushCellOf(ctx context.Context, name string, f flush) error {
	v := b.View()
	nodes := slices.DeleteFunc(topology.Names(v.Cell(v.CellFor(name))), b.Down)
	_, failures := askEach(ctx, b, nodes, callFlush, f, env.Patience)
	return b.failureInCellOf(name, failures)
}

// failureInCellOf leaves out the nodes that are unreachable, and those of other cells, which nobody here watches.
func (b *Backup) failureInCellOf(name string, failures map[string]error) error {
	v := b.View()
	for _, node := range topology.Names(v.Cell(v.CellFor(name))) {
		if err := failures[node]; err != nil && !errors.Is(err, rpc.ErrUnreachable) {
			return fmt.Errorf("%w: %s: %v", outcome.ErrNotApplied, node, err)
		}
	}
	return nil
}
