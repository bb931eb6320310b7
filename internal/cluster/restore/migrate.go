package restore

import (
	"context"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// migrate gives a state the migrations that it lacks, if that was asked for, before any client can write to it.
func (f *scratch) migrate(ctx context.Context, m Migrations, source string, c Copy, bookmark string) (err error) {
	if f.pastUnknown, err = m.Inherit(ctx, source, f.life, f.Temp); err != nil || !c.Migrate {
		return err
	}
	return m.Prepare(ctx, c.Name, func() (*disk.Temp, error) { return f.Temp, nil }, f.room, bookmark)
}
