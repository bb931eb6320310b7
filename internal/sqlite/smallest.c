// The function that the triggers of schema/smallest.go call.

#include "bridge.h"

static void sql_alarm(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	((fl_conn *)sqlite3_user_data(ctx))->saw_smallest = 1;
}

int fl_install_alarm(fl_conn *c) {
	int flags = SQLITE_UTF8 | SQLITE_DIRECTONLY; // which allows temporary triggers, and no others
	return sqlite3_create_function(c->db, "libsql_flotilla_saw_smallest", 0, flags, c, sql_alarm, 0, 0);
}
