package independent

import (
	"database/sql"
	"testing"

	_ "github.com/flotilla-db/flotilla/test/independent/erratum"
)

func TestTheStockSQLiteKeepsItsRowIDThroughASavepoint(t *testing.T) {
	db, err := sql.Open("sqlite3", ":memory:")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	result, err := db.Exec("CREATE VIRTUAL TABLE f USING fts4 (a); BEGIN; INSERT INTO f (rowid, a) VALUES (2, 'a'); SAVEPOINT s")
	if err != nil {
		t.Fatal(err)
	}
	if rowid, _ := result.LastInsertId(); rowid != 2 {
		t.Errorf("it has %d", rowid)
	}
}
