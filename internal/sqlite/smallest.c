// The hooks that look for the number of schema/smallest.go in the rows that a statement writes.
// They also tell recheck.go of each.

#include "_cgo_export.h"
#include "bridge.h"

static sqlite3_stmt *probe_of(fl_conn *c, const char *table) {
	FL_SHIELD;
	return goProbe(c->self, (char *)table);
}

// SQLite's documents forbid statements in this hook. But OP_Insert calls it last, when the row and its index
// entries are written and its cursor is marked stale, so a read is as safe here as in a function or a trigger.
void fl_watch_written(void *arg, int op, const char *schema, const char *table, sqlite3_int64 rowid) {
	fl_conn *c = arg;
	sqlite3_stmt *probe = op == SQLITE_DELETE || c->saw_smallest ? 0 : probe_of(c, table);
	if (!probe) return;
	sqlite3_bind_int64(probe, 1, rowid);
	c->saw_smallest = sqlite3_step(probe) != SQLITE_DONE;
	sqlite3_reset(probe);
}

#if FL_SEES_VALUES
// fl_watch_write comes before the row is written: see observe.c.
void fl_watch_write(fl_conn *c, int op, const char *table, sqlite3_int64 from, sqlite3_int64 to) {
	sqlite3 *db = c->db;
	if (op != SQLITE_DELETE && c->rechecks) {
		FL_SHIELD;
		goWrites(c->self, (char *)table, from, to, op == SQLITE_UPDATE);
	}
	if (op == SQLITE_DELETE || to) return; // a table WITHOUT ROWID is given zero
	for (int i = 0; i < sqlite3_preupdate_count(db); i++) {
		sqlite3_value *v;
		if (sqlite3_preupdate_new(db, i, &v)) continue; // a virtual column
		int type = sqlite3_value_type(v);
		if ((type == SQLITE_INTEGER || type == SQLITE_FLOAT) && sqlite3_value_double(v) == (double)INT64_MIN) {
			c->saw_smallest = 1;
		}
	}
}
#endif

// fl_new_value returns one of the row that is about to be written, or NULL if it cannot.
fl_value fl_new_value(fl_conn *c, int column) {
#if FL_SEES_VALUES
	sqlite3_value *from;
	fl_value v = {0};
	if (!sqlite3_preupdate_new(c->db, column, &from) && fl_load_value(&v, from)) return v;
#endif
	return (fl_value){.type = SQLITE_NULL};
}
