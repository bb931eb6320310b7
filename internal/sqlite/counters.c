// changes(), total_changes() and last_insert_rowid() answer for the session, and sessions take
// turns on a connection. SQLite has a setter only for the last. The other two are replaced by
// functions that add what the running statement has done to what the session had before it.
// See counters.go for the one case that this does not cover, and for counters that are lost.

#include <string.h>

#include "bridge.h"

static sqlite3_int64 changes(fl_conn *c) {
	sqlite3_int64 now = sqlite3_changes64(c->db);
	return now == c->changes_before ? c->changes : now;
}

static sqlite3_int64 total_changes(fl_conn *c) {
	return c->total_changes + sqlite3_total_changes64(c->db) - c->total_before;
}

// NO_ROW stands for a lost rowid while triggers run, which must tell that from a new row whose id is 0. It is
// NO_ROW_YET during a step that is an INSERT. SQLite puts the rowid back as a trigger ends, and so keeps these for each.
#define NO_ROW (INT64_MIN + 0x1d5b3f79e2c46a87)
#define NO_ROW_YET (NO_ROW + 1)

static int has_no_row(fl_conn *c) {
	sqlite3_int64 id = sqlite3_last_insert_rowid(c->db);
	return id == c->no_row || (c->no_row && id == NO_ROW_YET);
}

static sqlite3_int64 last_rowid(fl_conn *c) { return has_no_row(c) ? 0 : sqlite3_last_insert_rowid(c->db); }

static void sql_last_rowid(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	fl_conn *c = sqlite3_user_data(ctx);
	sqlite3_result_int64(ctx, last_rowid(c));
	if (c->terms.lost_rowid && has_no_row(c)) sqlite3_result_error_code(ctx, SQLITE_MISUSE);
}

static void sql_changes(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	fl_conn *c = sqlite3_user_data(ctx);
	sqlite3_result_int64(ctx, changes(c));
	if (c->terms.lost_changes && !c->step_counted && !changes(c)) sqlite3_result_error_code(ctx, SQLITE_MISUSE);
}

static void sql_total_changes(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	fl_conn *c = sqlite3_user_data(ctx);
	sqlite3_result_int64(ctx, total_changes(c));
	if (c->terms.lost_total && !total_changes(c)) sqlite3_result_error_code(ctx, SQLITE_MISUSE);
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
	if (!rc) rc = sqlite3_create_function(c->db, "last_insert_rowid", 0, flags, c, sql_last_rowid, 0, 0);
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

// A trigger's step counts like a statement, even if it has changed no row. SQLite traces its start as "-- INSERT ...",
// and that of a trigger as "-- TRIGGER ...". What one trigger's steps have set, the next does not see.
static void follow_step(fl_conn *c, const char *text) {
	if (strncmp(text, "-- ", 3)) return;
	int begins_trigger = text[3] == 'T', inserts = text[3] && strchr("IiRr", text[3]);
	c->step_counted = !begins_trigger && (c->step_counted || (c->step && strchr("IiRrUuDd", c->step)));
	c->step = text[3];
	if (!c->no_row) return;
	sqlite3_int64 id = sqlite3_last_insert_rowid(c->db);
	if (id == NO_ROW_YET) sqlite3_set_last_insert_rowid(c->db, begins_trigger ? NO_ROW : 0);
	if (id == NO_ROW && inserts) sqlite3_set_last_insert_rowid(c->db, NO_ROW_YET);
}

static int on_trace(unsigned event, void *arg, void *s, void *text) {
	fl_conn *c = arg;
	if (s == c->running && event == SQLITE_TRACE_STMT && text != sqlite3_sql(s)) follow_step(c, text);
	const char *sql = s == c->running ? 0 : sqlite3_sql(s);
	if (!sql || !strstr(sql, FLUSH)) return 0;
	if (event == SQLITE_TRACE_STMT) {
		c->rowid_before_flush = sqlite3_last_insert_rowid(c->db);
	} else {
		sqlite3_set_last_insert_rowid(c->db, c->rowid_before_flush);
	}
	return 0;
}

// trace lasts until the running statement ends.
static void trace(fl_conn *c) {
	c->traced = 1;
	sqlite3_trace_v2(c->db, SQLITE_TRACE_STMT | SQLITE_TRACE_PROFILE, on_trace, c);
}

// fl_expect_flush is for a statement that compiles an INSERT as it runs.
void fl_expect_flush(fl_conn *c) { trace(c); }

void fl_load_counters(fl_conn *c) {
	if (c->terms.triggers_read && (c->terms.lost_rowid || c->terms.lost_changes)) trace(c);
	c->step = c->step_counted = 0;
	c->no_row = c->terms.triggers_read && c->terms.lost_rowid ? NO_ROW : 0;
	sqlite3_set_last_insert_rowid(c->db, c->last_rowid ? c->last_rowid : c->no_row);
	c->changes_before = sqlite3_changes64(c->db);
	c->total_before = sqlite3_total_changes64(c->db);
}

void fl_save_counters(fl_conn *c, sqlite3_stmt *s) {
	if (c->traced) sqlite3_trace_v2(c->db, c->traced = 0, 0, 0);
	int ran = sqlite3_stmt_status(s, SQLITE_STMTSTATUS_RUN, 1);
	// The count may have been set to what it was, here or by a virtual table's own statement.
	int set = (ran && c->terms.counting) || sqlite3_total_changes64(c->db) != c->total_before;
	c->last_rowid = last_rowid(c);
	c->changes = set ? sqlite3_changes64(c->db) : changes(c);
	c->total_changes = total_changes(c);
}
