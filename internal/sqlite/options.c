// SQLite's module defines SQLITE_ENABLE_UPDATE_DELETE_LIMIT, but its parser was generated without
// that, and takes no DELETE ... LIMIT. Tools go by the list of options, so these replace the ways
// to read it, and leave that one out. Conn.compile has PRAGMA compile_options read the table below.

#include <string.h>

#include "bridge.h"

#define IDLE "ENABLE_UPDATE_DELETE_LIMIT"

static const char *option(int n) {
	const char *name;
	for (int i = 0; n >= 0 && (name = sqlite3_compileoption_get(i)); i++) {
		if (strcmp(name, IDLE) && n-- == 0) return name;
	}
	return 0;
}

static void sql_get(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	sqlite3_result_text(ctx, option(sqlite3_value_int(argv[0])), -1, SQLITE_STATIC);
}

static void sql_used(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	const char *name = (const char *)sqlite3_value_text(argv[0]);
	if (!name) return;
	int idle = !sqlite3_stricmp(name, IDLE) || !sqlite3_stricmp(name, "SQLITE_" IDLE);
	sqlite3_result_int(ctx, !idle && sqlite3_compileoption_used(name));
}

typedef struct {
	sqlite3_vtab_cursor base;
	int row;
} cursor;

static void *zeroed(int size) {
	void *p = sqlite3_malloc(size);
	return p ? memset(p, 0, size) : 0;
}

static int table_connect(
	sqlite3 *db, void *aux, int argc, const char *const *argv, sqlite3_vtab **table, char **error
) {
	int rc = sqlite3_declare_vtab(db, "CREATE TABLE x(compile_options)");
	return rc ? rc : (*table = zeroed(sizeof **table)) ? SQLITE_OK : SQLITE_NOMEM;
}

static int table_plan(sqlite3_vtab *table, sqlite3_index_info *info) { return SQLITE_OK; }

static int table_disconnect(sqlite3_vtab *table) {
	sqlite3_free(table);
	return SQLITE_OK;
}

static int cursor_open(sqlite3_vtab *table, sqlite3_vtab_cursor **c) {
	return (*c = zeroed(sizeof(cursor))) ? SQLITE_OK : SQLITE_NOMEM;
}

static int cursor_close(sqlite3_vtab_cursor *c) {
	sqlite3_free(c);
	return SQLITE_OK;
}

static int cursor_rewind(sqlite3_vtab_cursor *c, int plan, const char *name, int argc, sqlite3_value **argv) {
	((cursor *)c)->row = 0;
	return SQLITE_OK;
}

static int cursor_next(sqlite3_vtab_cursor *c) {
	((cursor *)c)->row++;
	return SQLITE_OK;
}

static int cursor_ended(sqlite3_vtab_cursor *c) { return !option(((cursor *)c)->row); }

static int cursor_column(sqlite3_vtab_cursor *c, sqlite3_context *ctx, int column) {
	sqlite3_result_text(ctx, option(((cursor *)c)->row), -1, SQLITE_STATIC);
	return SQLITE_OK;
}

static int cursor_rowid(sqlite3_vtab_cursor *c, sqlite3_int64 *rowid) {
	*rowid = ((cursor *)c)->row + 1;
	return SQLITE_OK;
}

int fl_install_options(sqlite3 *db) {
	static const sqlite3_module table = {
		.xConnect = table_connect, .xBestIndex = table_plan, .xDisconnect = table_disconnect,
		.xOpen = cursor_open, .xClose = cursor_close, .xFilter = cursor_rewind, .xNext = cursor_next,
		.xEof = cursor_ended, .xColumn = cursor_column, .xRowid = cursor_rowid,
	};
	int flags = SQLITE_UTF8 | SQLITE_INNOCUOUS;
	int rc = sqlite3_create_function(db, "sqlite_compileoption_get", 1, flags, 0, sql_get, 0, 0);
	if (!rc) rc = sqlite3_create_function(db, "sqlite_compileoption_used", 1, flags, 0, sql_used, 0, 0);
	return rc ? rc : sqlite3_create_module(db, "pragma_compile_options", &table, 0);
}
