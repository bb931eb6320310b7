// Package erratum makes the stock SQLite of a test keep to its own documents in one point. At a savepoint, FTS4
// writes its index by a hidden INSERT, which in 3.55.0 leaves last_insert_rowid() at zero. Once this package is
// imported, every connection has the rowid from before that INSERT. See journal/decisions/counters.md.
package erratum

/*
#include <string.h>

int sqlite3_auto_extension(void (*)(void));
int sqlite3_trace_v2(void *, unsigned, int (*)(unsigned, void *, void *, void *), void *);
const char *sqlite3_sql(void *);
long long sqlite3_last_insert_rowid(void *);
void sqlite3_set_last_insert_rowid(void *, long long);

enum { BEGINS = 1, ENDS = 2 };

static int traced(unsigned event, void *db, void *statement, void *unused) {
	static __thread long long kept;
	const char *sql = sqlite3_sql(statement);
	if (sql && strstr(sql, "') VALUES('flush')")) {
		if (event == BEGINS) kept = sqlite3_last_insert_rowid(db);
		sqlite3_set_last_insert_rowid(db, kept);
	}
	return 0;
}

static int opened(void *db, char **error, const void *api) { return sqlite3_trace_v2(db, BEGINS | ENDS, traced, db); }

static void install(void) { sqlite3_auto_extension((void (*)(void))opened); }
*/
import "C"

import _ "github.com/mattn/go-sqlite3"

func init() { C.install() }
