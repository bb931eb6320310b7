// changes(), total_changes() and last_insert_rowid() answer for the session, and sessions take
// turns on a connection. SQLite has a setter only for the last. The other two are replaced by
// functions that add what the running statement has done to what the session had before it.
// See counters.go for the one case that this does not cover.

#include <string.h>

#include "bridge.h"

static sqlite3_int64 changes(fl_conn *c) {
	sqlite3_int64 now = sqlite3_changes64(c->db);
	return now == c->changes_before ? c->changes : now;
}

static sqlite3_int64 total_changes(fl_conn *c) {
	return c->total_changes + sqlite3_total_changes64(c->db) - c->total_before;
}

static void sql_changes(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	sqlite3_result_int64(ctx, changes(sqlite3_user_data(ctx)));
}

static void sql_total_changes(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	sqlite3_result_int64(ctx, total_changes(sqlite3_user_data(ctx)));
}

// A migration's dry run asks this, since it must not try a COMMIT.
static void sql_deferred_violations(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	int any = 0, unused;
	sqlite3_db_status(sqlite3_context_db_handle(ctx), SQLITE_DBSTATUS_DEFERRED_FKS, &any, &unused, 0);
	sqlite3_result_int(ctx, any);
}

int fl_install_counters(fl_conn *c) {
	int flags = SQLITE_UTF8 | SQLITE_INNOCUOUS;
	int rc = sqlite3_create_function(c->db, "changes", 0, flags, c, sql_changes, 0, 0);
	if (rc) return rc;
	// No schema may use it, or stock SQLite could not read the file.
	rc = sqlite3_create_function(c->db, "libsql_flotilla_deferred_violations", 0,
		SQLITE_UTF8 | SQLITE_DIRECTONLY, 0, sql_deferred_violations, 0, 0);
	if (rc) return rc;
	return sqlite3_create_function(c->db, "total_changes", 0, flags, c, sql_total_changes, 0, 0);
}

// At every savepoint, also a statement's own, FTS3 and FTS4 write their index by an INSERT that ends in this.
// It leaves last_insert_rowid() at zero, against SQLite's documents.
#define FLUSH ") VALUES('flush')"

static int on_trace(unsigned event, void *arg, void *s, void *unused) {
	fl_conn *c = arg;
	const char *sql = s == c->running ? 0 : sqlite3_sql(s);
	if (!sql || !strstr(sql, FLUSH)) return 0;
	if (event == SQLITE_TRACE_STMT) {
		c->rowid_before_flush = sqlite3_last_insert_rowid(c->db);
	} else {
		sqlite3_set_last_insert_rowid(c->db, c->rowid_before_flush);
	}
	return 0;
}

// fl_expect_flush is for a statement that compiles an INSERT as it runs. It lasts until that statement ends.
void fl_expect_flush(fl_conn *c) {
	c->traced = 1;
	sqlite3_trace_v2(c->db, SQLITE_TRACE_STMT | SQLITE_TRACE_PROFILE, on_trace, c);
}

void fl_load_counters(fl_conn *c) {
	sqlite3_set_last_insert_rowid(c->db, c->last_rowid);
	c->changes_before = sqlite3_changes64(c->db);
	c->total_before = sqlite3_total_changes64(c->db);
}

void fl_save_counters(fl_conn *c, sqlite3_stmt *s) {
	if (c->traced) sqlite3_trace_v2(c->db, c->traced = 0, 0, 0);
	int ran = sqlite3_stmt_status(s, SQLITE_STMTSTATUS_RUN, 1);
	// The count may have been set to what it was, here or by a virtual table's own statement.
	int set = (ran && c->counting) || sqlite3_total_changes64(c->db) != c->total_before;
	c->last_rowid = sqlite3_last_insert_rowid(c->db);
	c->changes = set ? sqlite3_changes64(c->db) : changes(c);
	c->total_changes = total_changes(c);
}
