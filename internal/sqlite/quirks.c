// Like quirks.go, this works around a fault of SQLite 3.54.1. Its log(B, X) is NULL for a base below one,
// and reads an X such as '12abc' as 12. Files hold the right answers, in STORED columns and indexes.

#include <math.h>

#include "bridge.h"

// positive returns zero for what is no number above zero.
static double positive(sqlite3_value *value) {
	int type = sqlite3_value_numeric_type(value);
	return type == SQLITE_INTEGER || type == SQLITE_FLOAT ? fmax(sqlite3_value_double(value), 0) : 0;
}

static void sql_log(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	double base = positive(argv[0]), x = positive(argv[1]);
	if (base != 0 && base != 1 && x != 0) sqlite3_result_double(ctx, log(x) / log(base));
}

int fl_install_quirks(sqlite3 *db) {
	if (!sqlite3_compileoption_used("ENABLE_MATH_FUNCTIONS")) return SQLITE_OK;
	int flags = SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS;
	return sqlite3_create_function(db, "log", 2, flags, 0, sql_log, 0, 0);
}
