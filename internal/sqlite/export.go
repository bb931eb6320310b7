package sqlite

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite/scrub"
)

// An Exported is a database as it may leave the cluster.
type Exported struct {
	Source
	io.Closer
}

// Export returns a database with the same rows as source, and nothing of those that were deleted. Its
// indexes are such that stock SQLite agrees with them. What it has to rewrite for that goes to a
// temporary file, and source is not changed. See journal/erasure.md.
func Export(ctx context.Context, source Source, o Options) (_ Exported, err error) {
	file := newOverlay(source, o)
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
	if err := cmp.Or(e.leaveWAL(), e.rewrite()); err != nil {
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
	var objects []Object
	err := e.with(func(c *Conn) (err error) {
		if IsForeign(e.file) { // nobody has used it since the upgrade
			_, err = Repair(c)
		}
		if err == nil {
			objects, err = c.Objects()
		}
		return err
	})
	for i := 0; err == nil && i < len(objects); i++ {
		switch o := objects[i]; {
		case o.module() == "FTS3" || o.module() == "FTS4" || o.module() == "FTS5":
			err = e.with(func(c *Conn) error {
				return c.runAll("PRAGMA cache_spill = ON", "BEGIN",
					fmt.Sprintf("INSERT INTO main.%s(%[1]s) VALUES ('optimize')", quoted(o.Name)), "COMMIT")
			})
		case strings.HasPrefix(o.module(), "RTREE"):
			err = e.with(func(c *Conn) error { return clearNodes(c, o) })
		case o.Type == "table" && !o.virtual && hasEditedJSON(o, objects):
			builtIn := e
			builtIn.options.builtInJSONB = true
			err = builtIn.with(func(c *Conn) error { return c.runAll("REINDEX main." + quoted(o.Name)) })
		}
		// A table that does not open, or whose index SQL has spoiled, goes as it is, or it never could.
		if failure, ok := err.(*Error); ok &&
			slices.Contains([]string{codeError, codeCorrupt, codeConstraint}, failure.Code) {
			err = nil
		}
	}
	return err
}

// clearNodes zeroes what follows the last entry of each node of an R-tree. A node has its depth and
// its number of entries in two bytes each, and an entry an id of eight bytes and four for each bound.
func clearNodes(c *Conn, table Object) error {
	entry := 4
	for _, argument := range moduleArguments(table.SQL) {
		if !strings.HasPrefix(argument.of(table.SQL), "+") {
			entry += 4
		}
	}
	defer c.setOption(defensive, false)()
	nodes := "main." + quoted(table.Name+"_node")
	var dirty [][2]int64 // a node, and how much of it is in use
	err := c.privileged("SELECT nodeno, data FROM "+nodes, func(row *Stmt) {
		if data := row.Column(1).Bytes; len(data) >= 4 {
			used := min(4+entry*(int(data[2])<<8|int(data[3])), len(data))
			if len(bytes.TrimLeft(data[used:], "\x00")) > 0 {
				dirty = append(dirty, [2]int64{row.Column(0).Int, int64(used)})
			}
		}
	})
	err = cmp.Or(err, c.runAll("PRAGMA cache_spill = ON", "BEGIN"))
	for i := 0; err == nil && i < len(dirty); i++ {
		err = c.runAll(fmt.Sprintf("UPDATE %s SET data = unhex(hex(substr(data, 1, %d)) || "+
			"hex(zeroblob(length(data) - %[2]d))) WHERE nodeno = %d", nodes, dirty[i][1], dirty[i][0]))
	}
	if err != nil {
		return err
	}
	return c.runAll("COMMIT")
}
