package tenants

import (
	"context"
	"fmt"
	"io"
	"net/url"

	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// A Past is what the sender of a file says of the migrations that it has had.
type Past struct {
	AppliedThrough string // the last, or "none"
	// Exported says that a cluster wrote the file, whose own record is therefore whole, unless it is Unknown: that
	// cluster had imported it without a word of its past.
	Exported, Unknown bool
}

// ParsePast reads a request's query.
func ParsePast(query string) (Past, error) {
	params, err := url.ParseQuery(query)
	past := Past{params.Get("applied_through"), params.Get("exported") == "true", params.Get("past_unknown") == "true"}
	if err != nil || params.Has("applied_through") && past.AppliedThrough == "" {
		return past, fmt.Errorf("%w applied_through: name a migration, or say none", outcome.ErrInvalid)
	}
	return past, nil
}

// Query returns the parameters that ParsePast reads.
func (p Past) Query() url.Values {
	params := url.Values{}
	if p.AppliedThrough != "" {
		params.Set("applied_through", p.AppliedThrough)
	}
	if p.Exported {
		params.Set("exported", "true")
	}
	if p.Unknown {
		params.Set("past_unknown", "true")
	}
	return params
}

// Migrations is the part of a node that gives new databases each migration once.
type Migrations interface {
	// Admit changes the checked file as need be, or refuses it. Once the database has caught
	// up, ran returns the migrations that this took.
	Admit(ctx context.Context, name string, f *disk.Temp, past Past) (
		ran func(context.Context) []string, _ error)
	// Prepare gives a file the migrations that it lacks, and writes to room what they add to the disk.
	Prepare(ctx context.Context, name string, open func() (*disk.Temp, error), room io.Writer, bookmark string) error
	// PrepareEmpty is Prepare for an empty database. If that then has all that are due, it returns the last of them, and a function
	// that reports whether they are still all.
	PrepareEmpty(ctx context.Context, name string, open func() (*disk.Temp, error), room io.Writer) (
		last int64, stillAll func(context.Context) bool, _ error)
}

// OnImport sets who judges the files of [Tenants.Import]. Call it before any import.
func (t *Tenants) OnImport(m Migrations) { t.migrations = m }

// Import is [Tenants.Create] for a file that a client has sent. It also returns the migrations that
// the database then got.
func (t *Tenants) Import(ctx context.Context, db Ref, file io.Reader, past Past) (
	address string, migrations []string, err error) {
	var ran func(context.Context) []string
	address, err = t.create(ctx, db, file, func(f *disk.Temp) (err error) {
		if t.migrations != nil {
			ran, err = t.migrations.Admit(ctx, db.Name, f, past)
		}
		return err
	})
	if err == nil && ran != nil {
		migrations = ran(ctx)
	}
	return address, migrations, err
}
