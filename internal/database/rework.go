package database

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// DefaultMaxCallTime is that of [Options].
const DefaultMaxCallTime = 30 * time.Second

// ReworkImport is EditImport for a tenant's SQL, whose transactions may be long and larger than memory. What they
// add to the disk is first written to room. It rolls back what work leaves open. After an error the file is of no use.
func ReworkImport(ctx context.Context, f *disk.Temp, room io.Writer, work func(*sqlite.Conn)) (err error) {
	defer sqlite.Contain(&err)
	file := spillingFile{importFile{f}, room}
	limit := DefaultMaxCallTime * time.Duration(1+file.Size()/int64(file.SpillAfter())) // as for a call that rewrites it
	err = asSystem(file, FileOptions(f.Dir), 0, func(conn *sqlite.Conn) error {
		defer context.AfterFunc(ctx, conn.Interrupt)()
		interruptAfter(limit, conn, work)
		conn.Rollback()
		conn.Leave() // which checks that other connections can load the schema
		return nil
	})
	return cmp.Or(f.Err(), ctx.Err(), err)
}

// interruptAfter counts only the time for which work has had a processor, which files that arrive together share.
func interruptAfter(limit time.Duration, conn *sqlite.Conn, work func(*sqlite.Conn)) {
	thread, done := scheduler.LockThread(), make(chan struct{})
	defer thread.Release()
	end := thread.Time() + limit
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer close(done)
	watcher.Go(func() {
		for ticks := time.Tick(100 * time.Millisecond); ; {
			select {
			case <-done:
				return
			case <-ticks:
			}
			if thread.Time() > end {
				conn.Interrupt()
			}
		}
	})
	work(conn)
}

// A spillingFile is a sqlite.Spiller.
type spillingFile struct {
	importFile
	room io.Writer
}

func (f spillingFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > f.Size() {
		if _, err := f.room.Write(p); err != nil {
			return 0, err
		}
	}
	return f.importFile.WriteAt(p, offset)
}

func (spillingFile) SpillAfter() int        { return 16 << 20 }
func (spillingFile) BeforeWrite(bool) error { return nil }

func (f spillingFile) Temp() sqlite.TempFile {
	journal, err := disk.NewTemp(f.Dir)
	if err != nil {
		return unmadeFile{err}
	}
	return spillingFile{importFile{journal}, f.room}
}

// An unmadeFile fails as its creation has.
type unmadeFile struct{ err error }

func (f unmadeFile) ReadAt([]byte, int64) (int, error)  { return 0, f.err }
func (f unmadeFile) WriteAt([]byte, int64) (int, error) { return 0, f.err }
func (f unmadeFile) Truncate(int64) error               { return f.err }
func (f unmadeFile) Close() error                       { return nil }
