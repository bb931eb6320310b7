package restore

import (
	"context"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// migrate gives a state the migrations that it lacks, if that was asked for, before any client can write to it.
func (f *scratch) migrate(ctx context.Context, m Migrations, source string, c Copy) (err error) {
	if f.pastUnknown, err = m.Inherit(ctx, source, f.life, f.Temp); err != nil || !c.Migrate {
		return err
	}
	return m.Prepare(ctx, c.Name, func() (*disk.Temp, error) { return f.Temp, nil }, f.room, f.bookmark)
}

// heirOf returns the group that has a life's name now, if that goes on from it, as after an undelete or a rescue. Or else
// it returns the life's own. Only an heir's past reaches back to a time within the life.
func heirOf(ctx context.Context, b *Backup, a *reader, life backup.Database, within, since time.Time) uint64 {
	if r, err := b.o.Groups.Locate(ctx, life.Name); err == nil && r.Group != life.Group {
		then, err := b.choose(ctx, a, backup.Database{Name: life.Name, Group: r.Group}, backup.At{Time: within}, since)
		if err == nil && then.Group == life.Group {
			return r.Group
		}
	}
	return life.Group
}
