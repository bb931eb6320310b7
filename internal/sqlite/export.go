package sqlite

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/scrub"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// An Exported is a database as it may leave the cluster.
type Exported struct {
	Source
	io.Closer
}

// Export returns a database with the same rows as source, and nothing of those that were deleted. Its
// indexes are such that stock SQLite agrees with them. What it has to rewrite for that goes to a
// temporary file, and source is not changed. Nor is it by edits, which run first. See journal/decisions/erasure.md.
func Export(ctx context.Context, source Source, o Options, edits ...func(*Conn) error) (
	_ Exported, err error) {
	size, _ := trailer.DatabaseSize(source, source.Size())
	file := newOverlay(io.NewSectionReader(source, 0, size), o)
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	defer Contain(&err)
	if source.Size() == 0 {
		return Exported{source, file}, nil
	}
	e := exporter{ctx, file, o}
	err = e.leaveWAL()
	for _, edit := range edits {
		if err == nil {
			err = e.with(edit)
		}
	}
	if err == nil {
		err = e.rewrite()
	}
	if err != nil {
		return Exported{}, err
	}
	var roots []uint32
	err = e.with(func(c *Conn) error {
		return c.privileged("SELECT rootpage FROM sqlite_schema WHERE rootpage > 0",
			func(row *Stmt) { roots = append(roots, uint32(row.Column(0).Int)) })
	})
	if err != nil {
		return Exported{}, err
	}
	clean, err := scrub.Open(file, file.Size(), roots)
	return Exported{clean, file}, err
}

type exporter struct {
	ctx     context.Context
	file    File
	options Options
}

// with does some work on a new connection.
func (e exporter) with(work func(*Conn) error) error {
	return changeFile(e.file, e.options, 0, func(c *Conn) error {
		defer context.AfterFunc(e.ctx, c.Interrupt)()
		return work(c)
	})
}

// leaveWAL is for a file that has yet to be imported.
func (e exporter) leaveWAL() error {
	const versionsOffset = 18
	rollback, versions := []byte{1, 1}, make([]byte, 2)
	_, err := e.file.ReadAt(versions, versionsOffset)
	if err == nil && !bytes.Equal(versions, rollback) {
		_, err = e.file.WriteAt(rollback, versionsOffset)
	}
	return err
}

func (e exporter) rewrite() error {
	var objects []schema.Object
	err := e.with(func(c *Conn) (err error) {
		if IsForeign(e.file) { // nobody has used it since the upgrade
			_, err = schema.Repair(c.Schema())
		}
		if err == nil {
			objects, err = c.Schema().Objects()
		}
		return err
	})
	for i := 0; err == nil && i < len(objects); i++ {
		switch o := objects[i]; {
		case o.Module() == "FTS3" || o.Module() == "FTS4" || o.Module() == "FTS5":
			err = e.with(func(c *Conn) error { return schema.MergeFullText(c.Schema(), o) })
		case strings.HasPrefix(o.Module(), "RTREE"):
			err = e.with(func(c *Conn) error { return schema.ClearNodes(c.Schema(), o) })
		case o.Type == "table" && o.Module() == "" && schema.HasEditedJSON(o, objects):
			builtIn := e
			builtIn.options.builtInJSONB = true
			err = builtIn.with(func(c *Conn) error { return c.runAll("REINDEX main." + sqltext.Quoted(o.Name)) })
		}
		// A table that does not open, or whose index SQL has spoiled, goes as it is, or it never could.
		if failure, ok := err.(*Error); ok &&
			slices.Contains([]string{result.CodeError, result.CodeCorrupt, result.CodeConstraint}, failure.Code) {
			err = nil
		}
	}
	return err
}
