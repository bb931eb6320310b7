// Package orms runs GORM, ent and goose, with their own migrators, on the Go client and real nodes,
// and times that client beside the stock one. It is a module so that no user depends on them.
package orms

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"entgo.io/ent/dialect"
	entsql "entgo.io/ent/dialect/sql"
	"entgo.io/ent/dialect/sql/schema"
	"entgo.io/ent/dialect/sql/sqlgraph"
	"entgo.io/ent/schema/field"
	"github.com/pressly/goose/v3"
	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/test/harness"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func expect(t testing.TB, db *sql.DB, query, want string) {
	t.Helper()
	var got sql.NullString
	if err := db.QueryRow(query).Scan(&got); err != nil || got.String != want {
		t.Errorf("%s gives %q, %v; want %q", query, got.String, err, want)
	}
}

func open(t *testing.T) (*harness.Cluster, *sql.DB) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	check(t, c.Nodes[0].Create("acme", nil))
	db := must(sql.Open("flotilla", c.Nodes[0].URL+"/db/acme/?node="+c.Nodes[1].URL+"&authToken="+c.IssueToken("acme")))
	t.Cleanup(func() { db.Close() })
	return c, db
}

func openGORM(db *sql.DB) *gorm.DB {
	return must(gorm.Open(sqlite.New(sqlite.Config{Conn: db}), &gorm.Config{Logger: logger.Discard}))
}

type Entry struct {
	ID        int64
	Memo      string
	Draft     bool
	CreatedAt time.Time
	Lines     []Line `gorm:"constraint:OnDelete:CASCADE"`
}

type Line struct{ ID, EntryID, AccountID, Amount int64 }

// laterEntry needs the table rebuilt, which must not cascade to the lines.
type laterEntry struct {
	ID        int64
	Memo      string `gorm:"not null;default:none;check:memo <> ''"`
	CreatedAt time.Time
	Scan      []byte
}

func (laterEntry) TableName() string { return "entries" }

func TestGORM(t *testing.T) {
	c, db := open(t)
	orm := openGORM(db)
	check(t, orm.AutoMigrate(&Entry{}, &Line{}))
	check(t, orm.AutoMigrate(&Entry{}, &Line{}))

	runs, want := 0, Entry{}
	post := func() error {
		return flotilla.Retry(flotilla.WithKey(t.Context(), "rent"), func(ctx context.Context) error {
			return orm.WithContext(ctx).Transaction(func(tx *gorm.DB) error {
				want = Entry{Memo: "rent", Draft: true, Lines: []Line{{Amount: 1 << 60}, {Amount: -1 << 60}}}
				err := tx.Transaction(func(nested *gorm.DB) error { return nested.Create(&want).Error })
				if runs++; runs == 1 {
					c.LeaderOf("acme").Kill()
				}
				return err
			})
		})
	}
	if check(t, post()); runs < 2 || !errors.Is(post(), flotilla.ErrKeyCommitted) {
		t.Errorf("it ran %d times, or its key was not kept", runs)
	}
	var got []Entry
	check(t, orm.Preload("Lines").Find(&got).Error)
	if len(got) != 1 || !got[0].Draft || !got[0].CreatedAt.Equal(want.CreatedAt) || fmt.Sprint(got[0].Lines) != fmt.Sprint(want.Lines) {
		t.Errorf("got %+v, want %+v", got, want)
	}

	// Save commits an UPDATE of no row before its INSERT.
	for _, outcome := range []error{nil, flotilla.ErrKeyCommitted} {
		if err := orm.WithContext(flotilla.WithKey(t.Context(), "fee")).Save(&Entry{ID: 17, Memo: "fee"}).Error; !errors.Is(err, outcome) {
			t.Errorf("Save gives %v, want %v", err, outcome)
		}
		expect(t, db, "SELECT memo FROM entries WHERE id = 17", "fee")
	}

	check(t, orm.AutoMigrate(&laterEntry{}))
	check(t, orm.Migrator().AlterColumn(&laterEntry{}, "Memo"))
	check(t, orm.Migrator().DropColumn(&laterEntry{}, "draft"))
	expect(t, db, `SELECT "notnull" FROM pragma_table_info('entries') WHERE name = 'memo'`, "1")
	expect(t, db, "SELECT count(*) FROM lines", "2")
	check(t, orm.Delete(&laterEntry{ID: want.ID}).Error)
	expect(t, db, "SELECT count(*) FROM lines", "0")
}

// This calls what ent's generated code calls.
func TestEnt(t *testing.T) {
	_, db := open(t)
	driver := entsql.OpenDB(dialect.SQLite, db)
	migrate := func(memo *schema.Column) {
		id := func() *schema.Column { return &schema.Column{Name: "id", Type: field.TypeInt, Increment: true} }
		entries := schema.NewTable("entries").AddPrimary(id()).AddColumn(memo)
		entry := &schema.Column{Name: "entry", Type: field.TypeInt}
		lines := schema.NewTable("lines").AddPrimary(id()).AddColumn(entry).AddForeignKey(&schema.ForeignKey{
			Symbol: "lines_entry", Columns: []*schema.Column{entry}, RefTable: entries, RefColumns: entries.PrimaryKey, OnDelete: schema.Cascade,
		})
		check(t, must(schema.NewMigrate(driver, schema.WithDropColumn(true))).Create(t.Context(), entries, lines))
	}
	create := func(table, column string, kind field.Type, value any) (any, error) {
		spec := sqlgraph.NewCreateSpec(table, sqlgraph.NewFieldSpec("id", field.TypeInt))
		spec.SetField(column, kind, value)
		err := sqlgraph.CreateNode(t.Context(), driver, spec)
		return spec.ID.Value, err
	}
	migrate(&schema.Column{Name: "memo", Type: field.TypeString, Nullable: true})
	must(create("lines", "entry", field.TypeInt, must(create("entries", "memo", field.TypeString, "rent"))))
	for range 2 {
		migrate(&schema.Column{Name: "memo", Type: field.TypeString, Default: "none", Unique: true})
	}
	expect(t, db, `SELECT "notnull" FROM pragma_table_info('entries') WHERE name = 'memo'`, "1")
	expect(t, db, "SELECT group_concat(memo) FROM lines JOIN entries ON entries.id = entry", "rent")
	if _, err := create("entries", "memo", field.TypeString, "rent"); !sqlgraph.IsUniqueConstraintError(err) {
		t.Errorf("a second rent: %v", err)
	}
	if _, err := create("lines", "entry", field.TypeInt, 99); !sqlgraph.IsForeignKeyConstraintError(err) {
		t.Errorf("a line without its entry: %v", err)
	}
}

func TestGoose(t *testing.T) {
	_, db := open(t)
	provider := must(goose.NewProvider(goose.DialectSQLite3, db, os.DirFS("testdata/migrations")))
	must(provider.Up(t.Context()))
	expect(t, db, "SELECT group_concat(memo || amount) FROM lines JOIN entries ON entries.id = entry", "rent0")
	for _, status := range must(provider.Status(t.Context())) {
		if status.State != goose.StateApplied || status.AppliedAt.IsZero() {
			t.Errorf("%+v", status)
		}
	}
	must(provider.DownTo(t.Context(), 0))
	expect(t, db, "SELECT count(*) FROM sqlite_schema WHERE name IN ('entries', 'lines')", "0")
}
