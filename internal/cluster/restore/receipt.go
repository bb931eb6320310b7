package restore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/door"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A receipt is what a restore leaves in its database, in the same commit. It is stored as JSON.
type receipt struct {
	// Group tells it from one that an earlier build let pass with a fork or an import. An undelete's has none.
	Group uint64 `json:"group,string"`
	Order string `json:"order"`
	backup.Mark
	Undo      string `json:"undo"`
	Migration string `json:"migration,omitempty"`
	Undone    bool   `json:"undone,omitempty"`
	// Earlier are the last of those that it has replaced, the newest first, each without its own.
	Earlier []receipt `json:"earlier,omitempty"`
}

// receiptsKept bounds [receipt.Earlier].
const receiptsKept = 8

// after returns it as the successor of another.
func (r receipt) after(last receipt) receipt {
	all := last.all()
	r.Earlier = all[:min(len(all), receiptsKept)]
	return r
}

// all returns it and the Earlier.
func (r receipt) all() []receipt {
	if r.Order == "" {
		return nil
	}
	all := append([]receipt{r}, r.Earlier...)
	all[0].Earlier = nil
	return all
}

func (r receipt) answer(name string) Rewound {
	return Rewound{Restored: Restored{name, r.Mark}, Undo: r.Undo}
}

// inspect reads a database, and hides from SQLite that a head could be written.
func (b *Backup) inspect(db sqlite.Source, read func(*sqlite.Conn) error) error {
	if db.Size() == 0 {
		db = bytes.NewReader(sqlite.EmptyDatabase())
	}
	conn, err := sqlite.Open(struct{ sqlite.Source }{db}, database.FileOptions(b.o.TempDir))
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetAccess(sqlite.System)
	conn.StartClock(0)
	err = read(conn)
	return cmp.Or(conn.Fault(), err)
}

// ownReceipt returns zero for one that a group has not got by a restore of its own, or of those that it was rescued
// or undeleted from.
func (o order) ownReceipt(ctx context.Context, b *Backup, r receipt) (receipt, error) {
	if r.Group == 0 || r.Group == o.Group {
		return r, nil
	} else if s, _ := b.Host.Status(o.Group); s.Config.Settings.Origin.Group == r.Group {
		return r, nil
	}
	past, err := b.pastLives(ctx, o.Name)
	for i := len(past) - 1; i >= 0 && past[i].Mark == directory.Rescued; i-- {
		if past[i].Group == r.Group {
			return r, nil
		}
	}
	if err != nil {
		return receipt{}, err
	}
	a, err := b.open(ctx)
	if err != nil {
		return receipt{}, err
	}
	if heir, err := a.lastHeir(ctx, backup.Database{Name: o.Name, Group: r.Group}); heir == nil || heir.Group != o.Group {
		return receipt{}, err
	}
	return r, nil
}

// readReceipt is zero if the file has never been restored.
func (b *Backup) readReceipt(db sqlite.Source) (r receipt, err error) {
	err = b.inspect(db, func(conn *sqlite.Conn) error {
		text, err := door.Receipt(conn)
		if json.Unmarshal(text, &r) != nil {
			r = receipt{}
		}
		return err
	})
	return r, err
}

// carrying is for a state of one group that takes the place of another, or of the same.
func (b *Backup) carrying(state, present uint64) keys.Carrying {
	return keys.Carrying{Merge: state != present, NoteUndone: b.View().Allows(format.Fifth)}
}

// takePlaceOf prepares the file to replace a database.
func (f *scratch) takePlaceOf(ctx context.Context, b *Backup, db sqlite.Source, how door.Replacement, r receipt) error {
	how.Receipt, _ = json.Marshal(r) // it holds nothing that can fail
	return b.inspect(db, func(now *sqlite.Conn) (failed error) {
		err := database.ReworkImport(ctx, f.Temp, f.room, func(file *sqlite.Conn) { failed = how.Apply(now, file) })
		return cmp.Or(err, failed)
	})
}

// takePlaceOfDeleted is that for a database's last saved state.
func (f *scratch) takePlaceOfDeleted(ctx context.Context, b *Backup, a *reader, db backup.Database, since time.Time,
	how door.Replacement, r receipt) error {
	temp, err := disk.NewTemp(b.o.TempDir)
	if err != nil {
		return unreadable(err)
	}
	defer temp.Close()
	_, _, err = a.packs.RestoreNearest(ctx, db, backup.At{}, since, &scratch{Temp: temp, room: f.room})
	if errors.Is(err, backup.ErrNotRestorable) { // and so are its keys
		err = temp.Truncate(0)
	}
	size, failed := temp.Size()
	if err = cmp.Or(err, failed); err != nil {
		return unreadable(err)
	}
	return f.takePlaceOf(ctx, b, io.NewSectionReader(temp, 0, size), how, r)
}

// leave makes it what an export would be, for a fork.
func (f *scratch) leave(ctx context.Context, tempDir string) error {
	size, err := f.Size()
	if err != nil || size == 0 {
		return unreadable(err)
	}
	clean, err := sqlite.Export(ctx, io.NewSectionReader(f.Temp, 0, size), database.FileOptions(tempDir), door.Leave)
	if err != nil {
		return unreadable(err)
	}
	defer clean.Close()
	temp, err := disk.NewTemp(tempDir)
	if err != nil {
		return unreadable(err)
	}
	old := f.Temp
	defer old.Close()
	f.Temp = temp
	_, err = io.Copy(io.NewOffsetWriter(f, 0), io.NewSectionReader(clean, 0, clean.Size()))
	return unreadable(err)
}
