package migrate

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Databases can come to a cluster ahead of their migrations' files. A trial then runs nothing, and a file that this
// cluster read otherwise than their last home would fail only in each new database.

const (
	// Sampled is how many databases are asked whether they have brought a migration with them.
	Sampled = 16
	// samplePatience is how long the others are waited for once one has answered.
	samplePatience = time.Second
)

// accept returns the text that the catalog is to keep for a file. One that databases have had under the earlier
// rules keeps those.
func (m *Migrator) accept(ctx context.Context, file Migration) (text string, _ error) {
	if file.read(parseEarlier).invalid == nil {
		if had, err := m.wasHad(ctx, file, readEarlier); had || err != nil {
			return file.SQL, err
		}
	}
	s := file.read(parseNew)
	if s.invalid != nil { // an earlier release may have run it, all of it
		if had, err := m.wasHad(ctx, file, readRun); err != nil {
			return "", err
		} else if had {
			s = file.read(parse)
		}
	}
	if s.invalid == nil && s.needsFourth && !m.cluster.Allows(format.Fourth) {
		return "", fmt.Errorf("%w migration %q: a node of the earlier build would refuse it, for its BEGIN, a TEMP table, a comment "+
			"or having no statement. It can run as it is after 'flotilla cluster upgrade'", cluster.ErrInvalid, file.Name)
	}
	return rulesMark + file.SQL, s.check()
}

// wasHad reports whether a query of a few databases' ledgers finds the file's checksum under its name.
func (m *Migrator) wasHad(ctx context.Context, file Migration, query string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	sample, _, err := m.cluster.Directory().List(ctx, "", Sampled)
	sums := file.spellings()
	var had atomic.Bool
	work.Each(sample, Sampled, func(_ int, db directory.Entry) {
		results, err := m.exec(ctx, db, hrana.SQL(query, file.Name))
		if err != nil {
			return
		}
		time.AfterFunc(samplePatience, cancel)
		if rows := results[0].Rows; len(rows) > 0 && slices.Contains(sums, rows[0][0].Text()) {
			had.Store(true)
		}
	})
	return had.Load(), err
}

// CheckAdoptable refuses a history that another tool has run, if today's rules would keep a new database from
// following it. Once databases have its checksums, it can no longer be corrected.
func (l Listing) CheckAdoptable(ctx context.Context, files []Migration, adopted []Mark) error {
	files = files[:min(len(files), len(adopted))]
	ran, why, err := runOnEmpty(ctx, files, parse)
	if err != nil || why == nil || l.Status(files[ran].Name).Done > 0 || slices.Contains(l.Carried, files[ran].Name) {
		return err
	}
	// A history may also build on tables that the application makes.
	if ranEarlier, _, err := runOnEmpty(ctx, files, parseEarlier); err != nil || ranEarlier <= ran {
		return err
	}
	if l.Lists(files[ran].Name) {
		why = fmt.Errorf("%v. The cluster takes the correction once a database has failed it, so create one", why)
	}
	return fmt.Errorf("%w migration %q: each new database would fail it, so correct it first: %v",
		cluster.ErrInvalid, files[ran].Name, why)
}

// runOnEmpty returns how many of the files an empty database takes, and why not the next.
func runOnEmpty(ctx context.Context, files []Migration, rules func(*script, Migration) error) (ran int, why, err error) {
	var h history
	for _, file := range files {
		h = append(h, record{script: file.read(rules)})
	}
	f, err := disk.NewTemp("")
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = cmp.Or(err, f.Close()) }()
	done, why, err := applyAll(ctx, f, io.Discard, func() (history, *catalog, error) { return h, &catalog{history: h}, nil }, "")
	return done.count, why, err
}
