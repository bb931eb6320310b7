package exports

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/result"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// MatchesInContents is Matches for the schema and the rows, less the tables that it is told to leave out.
// It needs room for the snapshot in the temporary directory.
func (s *Source) MatchesInContents(ctx context.Context, snapshot Snapshot, leaveOut func(table string) bool) (bool, error) {
	file, err := s.export(ctx)
	if err != nil {
		return false, err
	}
	defer file.Close()
	temp, err := disk.NewTemp("")
	if err != nil {
		return false, err
	}
	defer temp.Close()
	if err := snapshot(io.NewOffsetWriter(temp, 0)); err != nil {
		return false, err
	}
	size, err := temp.Size()
	if err != nil {
		return false, err
	}
	ours, ourErr := sumContents(ctx, file, leaveOut)
	theirs, err := sumContents(ctx, io.NewSectionReader(temp, 0, size), leaveOut)
	return ours == theirs, cmp.Or(ourErr, err)
}

func sumContents(ctx context.Context, file sqlite.Source, leaveOut func(string) bool) (string, error) {
	conn, err := sqlite.Open(file, database.FileOptions(""))
	if err != nil {
		return "", err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Interrupt)()
	conn.SetAccess(sqlite.System)
	db, sum := conn.Schema(), sha256.New()
	objects, err := db.Objects()
	for _, pragma := range []string{"user_version", "application_id", "encoding"} {
		err = cmp.Or(err, db.Query("PRAGMA "+pragma, func(row result.Row) { fmt.Fprintln(sum, row.Column(0)) }))
	}
	for _, o := range objects {
		if err != nil || leaveOut(o.Table) {
			continue
		}
		if fmt.Fprintf(sum, "%q%q", o.Name, o.SQL); o.Type != "table" || o.Module() != "" {
			continue
		}
		columns, table := "_rowid_, *", sqltext.Quoted(o.Name)
		err = db.Query("PRAGMA index_info("+table+")", func(result.Row) { columns = "*" }) // it is WITHOUT ROWID
		err = cmp.Or(err, db.Query("SELECT "+columns+" FROM "+table+" NOT INDEXED", func(row result.Row) {
			for i := range row.(*sqlite.Stmt).Width() {
				v := row.Column(i)
				fmt.Fprintln(sum, v.Type, v.Int, v.Float, len(v.Bytes))
				sum.Write(v.Bytes)
			}
		}))
	}
	return string(sum.Sum(nil)), err
}
