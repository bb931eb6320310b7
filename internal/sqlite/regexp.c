// X REGEXP Y calls regexp(Y, X), which regexp.go answers.

#include <stdlib.h>

#include "_cgo_export.h"
#include "bridge.h"

static void sql_regexp(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	if (sqlite3_value_type(argv[0]) == SQLITE_NULL || sqlite3_value_type(argv[1]) == SQLITE_NULL) return;
	char *pattern = (char *)sqlite3_value_text(argv[0]), *text = (char *)sqlite3_value_text(argv[1]);
	if (!pattern || !text) return sqlite3_result_error_nomem(ctx);
	int pattern_size = sqlite3_value_bytes(argv[0]), text_size = sqlite3_value_bytes(argv[1]);
	fl_conn *c = sqlite3_user_data(ctx);
	FL_SHIELD;
	char *error = 0;
	int found = goRegexp(c->self, pattern, pattern_size, text, text_size, &error);
	if (error) {
		sqlite3_result_error(ctx, error, -1);
	} else if (found < 0 || c->stopped) {
		sqlite3_result_error_code(ctx, SQLITE_INTERRUPT);
	} else {
		sqlite3_result_int(ctx, found);
	}
	free(error);
}

int fl_install_regexp(fl_conn *c) {
	int flags = SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS;
	return sqlite3_create_function(c->db, "regexp", 2, flags, c, sql_regexp, 0, 0);
}
