package feed

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A catalog is what the feed knows of a tenant's schema, as that was last committed.
type catalog struct {
	// tables has the ordinary ones, and those in which virtual tables keep their data.
	tables map[string]*table
	others map[string]*table // what find has found for other names
	// These change with the definitions of tables, and with those of indexes, views and triggers.
	tablesSum, othersSum uint64
}

// A table has only its name, recorded, shadow and sum until describe has run.
type table struct {
	Shape
	recorded bool
	shadow   bool   // a virtual table keeps its data in it
	sum      uint64 // of its definition

	described    bool
	withoutRowID bool
	width        int    // its columns, virtual ones too
	places       []int  // of the Shape's among those
	reals        []int  // those of the Shape's that have that affinity
	types        []Type // of the Shape's; whole only once describeTypes has run
	// where finds a row by its key, and reread gives its Columns. They are empty if SQL cannot name the rowid.
	where, reread string

	shapeID int64 // zero until it is known
}

func isInternal(name string) bool {
	return sqlite.IsReserved(name) || sqltext.HasPrefixFold(name, "sqlite_")
}

func loadCatalog(db sqlite.Aside, s Setting) (catalog, error) {
	objects, err := db.Schema().Objects()
	return catalogOf(objects, s), err
}

// Recordable returns the names of the tables among some objects that a feed can record.
func Recordable(objects []schema.Object) (names []string) {
	for name, t := range catalogOf(objects, Setting{}).tables {
		if t.recorded {
			names = append(names, name)
		}
	}
	return names
}

func catalogOf(objects []schema.Object, s Setting) catalog {
	c, shadow := catalog{tables: map[string]*table{}}, schema.Shadows(objects)
	for _, o := range objects {
		switch sum := xxh3.HashString(o.SQL); {
		case isInternal(o.Name) || isInternal(o.Table):
		case o.Type != "table":
			c.othersSum += sum
		case o.Module() != "":
			c.tablesSum += sum
		default:
			c.tablesSum += sum
			isShadow := shadow[sqltext.Upper(o.Name)]
			c.tables[o.Name] = &table{Shape: Shape{Table: o.Name}, sum: sum, shadow: isShadow, recorded: s.records(o.Name) && !isShadow}
		}
	}
	return c
}

// find takes a name as the hook gives it. In a file from elsewhere, that can differ in case from the one in sqlite_schema.
func (c *catalog) find(name []byte) *table {
	if t := c.tables[string(name)]; t != nil {
		return t
	} else if t, known := c.others[string(name)]; known {
		return t
	}
	var found *table
	for listed, t := range c.tables {
		if sqltext.SameName(listed, string(name)) {
			found = t
		}
	}
	if c.others == nil || len(c.others) > len(c.tables)+16 {
		c.others = map[string]*table{}
	}
	c.others[string(name)] = found
	return found
}

// describe uses PRAGMAs, and not their functions, whose names a tenant's table can take.
func (t *table) describe(db sqlite.Aside) error {
	if t.described {
		return nil
	}
	const virtual, stored = 2, 3 // in the column hidden
	name := sqltext.Quoted(t.Table)
	var all, selected, terms []string
	declaredKey, keyOrder := []int{}, map[int]int64{}
	t.Columns, t.places, t.reals, t.Key, t.types = nil, nil, nil, nil, nil
	b := batch{db: db}
	b.query("PRAGMA main.table_xinfo("+name+")", func(row *sqlite.Stmt) {
		column, hidden := row.Text(1), row.Column(6).Int
		if all = append(all, column); hidden == virtual {
			return
		}
		if row.Column(5).Int != 0 {
			declaredKey, keyOrder[len(t.Columns)] = append(declaredKey, len(t.Columns)), row.Column(5).Int
		}
		t.types = append(t.types, Type{Declared: row.Text(2)})
		if schema.HasRealAffinity(row.Text(2)) {
			t.reals = append(t.reals, len(t.Columns))
		}
		t.Columns, t.places = append(t.Columns, Column{column, hidden == stored}), append(t.places, len(all)-1)
		selected = append(selected, sqltext.Quoted(column))
	})
	b.query("PRAGMA main.index_xinfo("+name+")", func(row *sqlite.Stmt) { // which has rows only WITHOUT ROWID
		if t.withoutRowID = true; row.Column(5).Int != 0 {
			t.Key = append(t.Key, slices.Index(t.places, int(row.Column(1).Int)))
			terms = append(terms, sqltext.Quoted(row.Text(2))+" = ? COLLATE "+sqltext.Quoted(row.Text(4)))
		}
	})
	keyHasIndex := false
	b.query("PRAGMA main.index_list("+name+")", func(row *sqlite.Stmt) { keyHasIndex = keyHasIndex || row.Text(3) == "pk" })
	switch {
	case b.err != nil:
		return b.err
	case t.withoutRowID:
	case len(declaredKey) == 1 && !keyHasIndex: // it is the rowid
		t.Key, terms = declaredKey, []string{selected[declaredKey[0]] + " = ?"}
	default:
		t.PrimaryKey = declaredKey
		slices.SortFunc(t.PrimaryKey, func(a, b int) int { return cmp.Compare(keyOrder[a], keyOrder[b]) })
		if t.RowID = nameOfRowID(all); t.RowID != "" {
			terms = []string{t.RowID + " = ?"}
		}
	}
	if t.described, t.width = true, len(all); len(terms) > 0 {
		t.where = " WHERE " + strings.Join(terms, " AND ")
		t.reread = "SELECT " + strings.Join(selected, ", ") + " FROM main." + name + t.where
	}
	return nil
}

// A Type says how a column converts and compares values.
type Type struct {
	// Declared has the affinity that it would have in a table that is not STRICT.
	Declared  string `json:"type"`
	Collation string `json:"collation"` // in upper case
}

// describeTypes follows describe.
func (t *table) describeTypes(db sqlite.Aside) (err error) {
	strict := false
	if slices.ContainsFunc(t.types, func(c Type) bool { return sqltext.SameName(c.Declared, "ANY") }) {
		err = db.Run("SELECT sql FROM sqlite_schema WHERE lower(type) = 'table' AND name = ?", func(row *sqlite.Stmt) {
			sql := row.Text(0)
			items := sqltext.Items(sql)
			for w := sqltext.Words(sql[items[len(items)-1].To:]); len(w) > 0 && !strict; {
				strict = sqltext.SameName(string(w.Next()), "STRICT")
			}
		}, text(t.Table))
	}
	for i := 0; i < len(t.types) && err == nil; i++ {
		if strict && sqltext.SameName(t.types[i].Declared, "ANY") {
			t.types[i].Declared = ""
		}
		t.types[i].Collation, _, err = db.Schema().ColumnMetadata(t.Table, t.Columns[i].Name)
	}
	return err
}

// nameOfRowID returns "" if columns have taken all three.
func nameOfRowID(columns []string) string {
	for _, name := range []string{"rowid", "_rowid_", "oid"} {
		if !slices.ContainsFunc(columns, func(column string) bool { return sqltext.SameName(column, name) }) {
			return name
		}
	}
	return ""
}

// keyOf appends the values of a row's key.
func (s *Shape) keyOf(key, row []sqlite.Value, rowid int64) []sqlite.Value {
	if len(s.Key) == 0 {
		return append(key, sqlite.Int(rowid))
	}
	for _, column := range s.Key {
		key = append(key, row[column])
	}
	return key
}
