package restore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// receiptTable has one row, the last receipt as JSON.
const receiptTable = sqlite.ReservedPrefix + "_restored"

// A receipt is what a restore in place leaves in its database, in the same commit.
type receipt struct {
	// Group tells it from one that came with a fork or an import.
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
	if r.Order == "" || r.Group == o.Group {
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
		err := conn.Query("SELECT receipt FROM "+receiptTable, nil, func(row *sqlite.Stmt) {
			if json.Unmarshal(row.Column(0).Bytes, &r) != nil {
				r = receipt{}
			}
		})
		if err != nil && strings.Contains(err.Error(), "no such") {
			return nil
		}
		return err
	})
	return r, err
}

// writeReceipt also gives the file the keys and the change feed of the database that it is to replace.
func (b *Backup) writeReceipt(f *scratch, replaced sqlite.Source, r receipt) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return b.inspect(replaced, func(now *sqlite.Conn) error {
		return database.EditImport(f.Temp, func(file *sqlite.Conn) error {
			return errors.Join(
				file.Query("BEGIN", nil, nil),
				keys.Carry(now, file),
				feed.Carry(now, file, time.Now()),
				file.Query("CREATE TABLE IF NOT EXISTS "+receiptTable+" (receipt TEXT)", nil, nil),
				file.Query("REPLACE INTO "+receiptTable+" (rowid, receipt) VALUES (1, ?)",
					[]sqlite.Value{{Type: sqlite.Text, Bytes: text}}, nil),
				file.Query("COMMIT", nil, nil))
		})
	})
}

// spendKeysOf gives the file the keys of a deleted database's last saved state, as writeReceipt does for a live one.
func (f *scratch) spendKeysOf(ctx context.Context, b *Backup, a *reader, db backup.Database, since time.Time) error {
	temp, err := disk.NewTemp(b.o.TempDir)
	if err != nil {
		return unreadable(err)
	}
	defer temp.Close()
	_, _, err = a.packs.RestoreNearest(ctx, db, backup.At{}, since, &scratch{Temp: temp, room: f.room})
	if errors.Is(err, backup.ErrNotRestorable) { // and so are its keys
		return nil
	}
	size, failed := temp.Size()
	if err = cmp.Or(err, failed); err != nil {
		return unreadable(err)
	}
	return b.inspect(io.NewSectionReader(temp, 0, size), func(last *sqlite.Conn) error {
		return database.EditImport(f.Temp, func(file *sqlite.Conn) error {
			return errors.Join(file.Query("BEGIN", nil, nil), keys.Carry(last, file), file.Query("COMMIT", nil, nil))
		})
	})
}

// dropReceipt is for an earlier state that is undeleted. The restore that it tells of is not the last.
func (f *scratch) dropReceipt() error {
	return database.EditImport(f.Temp, func(file *sqlite.Conn) error {
		return file.Query("DROP TABLE IF EXISTS "+receiptTable, nil, nil)
	})
}

// dropFeed is for a fork.
func (f *scratch) dropFeed() error {
	if size, err := f.Size(); err != nil || size == 0 {
		return unreadable(err)
	}
	return database.EditImport(f.Temp, feed.Drop)
}
