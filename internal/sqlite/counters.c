// changes(), total_changes() and last_insert_rowid() answer for the session, so a connection's
// counters are set before each statement. SQLite has a setter only for the last. Functions of the
// same names cannot stand in: changes() goes back and forth as triggers begin and end, which cannot
// be seen from outside. So the other two are written in place. Where they lie is found once, by
// experiment, and if that fails no connection opens.

#include "bridge.h"

static int changes_at, total_at; // in words from the start of a connection

static sqlite3_int64 *words(sqlite3 *db) { return (sqlite3_int64 *)db; }

// locate returns the place of the word that get reads, or -1.
static int locate(sqlite3 *db, sqlite3_int64 (*get)(sqlite3 *)) {
	sqlite3_int64 count = get(db);
	for (int i = 0; i < sqlite3_msize(db) / sizeof count; i++) {
		if (words(db)[i] != count) continue;
		words(db)[i] = ~count;
		int found = get(db) == ~count;
		words(db)[i] = count;
		if (found) return i;
	}
	return -1;
}

int fl_locate_counters(void) {
	// This leaves counts that nothing else in a connection equals.
	const char *sql = "CREATE TABLE t(a);"
			  "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 617)"
			  "INSERT INTO t SELECT i FROM n;"
			  "DELETE FROM t WHERE a <= 389";
	sqlite3 *db;
	int rc = sqlite3_open(":memory:", &db);
	if (!rc) rc = sqlite3_exec(db, sql, 0, 0, 0);
	if (!rc) {
		changes_at = locate(db, sqlite3_changes64);
		total_at = locate(db, sqlite3_total_changes64);
		if (changes_at < 0 || total_at < 0) rc = SQLITE_INTERNAL;
	}
	sqlite3_close(db);
	return rc;
}

void fl_load_counters(fl_conn *c) {
	sqlite3_set_last_insert_rowid(c->db, c->last_rowid);
	words(c->db)[changes_at] = c->changes;
	words(c->db)[total_at] = c->total_changes;
}

void fl_save_counters(fl_conn *c) {
	c->last_rowid = sqlite3_last_insert_rowid(c->db);
	c->changes = sqlite3_changes64(c->db);
	c->total_changes = sqlite3_total_changes64(c->db);
}
