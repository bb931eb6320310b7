// One JSON value has many forms as JSONB. A statement remembers the form from which json_set or its
// like has made a long text, and the functions below would return pieces of it for that text, where
// a later statement parses the text and gets other bytes. An index on them would then miss rows.
//
// So each call runs as a statement of its own, which remembers nothing. That takes a second, empty
// connection, since a function that replaces a built-in one hides it. Its memory is charged to the
// first connection, and is freed with that if a call is cut short.

#include "bridge.h"

typedef struct {
	const char *name;
	int argc, flags;
} function;

static const function functions[] = {
	{"jsonb", 1}, {"jsonb_extract", -1}, {"jsonb_remove", -1}, {"jsonb_patch", 2},
	{"jsonb_set", -1, SQLITE_SUBTYPE}, {"jsonb_replace", -1, SQLITE_SUBTYPE},
	{"jsonb_insert", -1, SQLITE_SUBTYPE}, {"jsonb_array_insert", -1, SQLITE_SUBTYPE},
};

#define COUNT (sizeof functions / sizeof *functions)
#define KEY "jsonb" // under which the first connection keeps the second

typedef struct {
	sqlite3 *db;
	sqlite3_value **argv; // of the call in progress
	struct {
		sqlite3_stmt *stmt;
		int argc;
	} last[COUNT];
} second;

// sql_argument hands an argument over with its subtype, which a parameter would lose.
static void sql_argument(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	second *j = sqlite3_user_data(ctx);
	sqlite3_value *v = j->argv[sqlite3_value_int(argv[0])];
	const void *blob = sqlite3_value_type(v) == SQLITE_BLOB ? sqlite3_value_blob(v) : 0;
	if (blob) {
		sqlite3_result_blob(ctx, blob, sqlite3_value_bytes(v), SQLITE_STATIC);
	} else {
		sqlite3_result_value(ctx, v);
	}
}

// copy_encoding matters to a blob that is no JSONB, which is read as text.
static int copy_encoding(sqlite3 *from, sqlite3 *to) {
	sqlite3_stmt *s;
	int rc = sqlite3_prepare_v2(from, "SELECT CAST('a' AS BLOB)", -1, &s, 0);
	if (!rc && (rc = sqlite3_step(s)) == SQLITE_ROW) {
		const char *a = sqlite3_column_blob(s, 0);
		if (!a) rc = SQLITE_NOMEM;
		else if (sqlite3_column_bytes(s, 0) == 1) rc = SQLITE_OK;
		else rc = sqlite3_exec(to, a[0] ? "PRAGMA encoding = UTF16le" : "PRAGMA encoding = UTF16be", 0, 0, 0);
	}
	sqlite3_finalize(s);
	return rc;
}

static void close_second(void *arg) {
	second *j = arg;
	for (int i = 0; i < COUNT; i++) sqlite3_finalize(j->last[i].stmt);
	sqlite3_close(j->db);
	sqlite3_free(j);
}

// open_second leaves the connection with the first, which closes it.
static int open_second(sqlite3 *first) {
	second *j = sqlite3_malloc(sizeof *j);
	if (!j) return SQLITE_NOMEM;
	*j = (second){0};
	int rc = sqlite3_open_v2(":memory:", &j->db, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, "flotilla");
	if (!rc) rc = copy_encoding(first, j->db);
	if (!rc) {
		int flags = SQLITE_UTF8 | SQLITE_RESULT_SUBTYPE;
		rc = sqlite3_create_function(j->db, "argument", 1, flags, j, sql_argument, 0, 0);
	}
	if (!rc) return sqlite3_set_clientdata(first, KEY, j, close_second);
	close_second(j);
	return rc;
}

static int prepare(second *j, int f, int argc) {
	if (j->last[f].stmt && j->last[f].argc == argc) return SQLITE_OK;
	sqlite3_str *text = sqlite3_str_new(0);
	sqlite3_str_appendf(text, "SELECT %s(", functions[f].name);
	for (int i = 0; i < argc; i++) sqlite3_str_appendf(text, "%sargument(%d)", i ? ", " : "", i);
	sqlite3_str_appendall(text, ")");
	int rc = sqlite3_str_errcode(text);
	if (!rc) {
		sqlite3_finalize(j->last[f].stmt);
		j->last[f].argc = argc;
		rc = sqlite3_prepare_v2(j->db, sqlite3_str_value(text), -1, &j->last[f].stmt, 0);
	}
	sqlite3_free(sqlite3_str_finish(text));
	return rc;
}

static void sql_afresh(sqlite3_context *ctx, int argc, sqlite3_value **argv) {
	sqlite3 *first = sqlite3_context_db_handle(ctx);
	int f = (const function *)sqlite3_user_data(ctx) - functions;
	int rc = sqlite3_get_clientdata(first, KEY) ? SQLITE_OK : open_second(first);
	second *j = sqlite3_get_clientdata(first, KEY);
	if (!rc) rc = prepare(j, f, argc);
	if (!rc) {
		sqlite3_stmt *s = j->last[f].stmt;
		sqlite3_limit(j->db, SQLITE_LIMIT_LENGTH, sqlite3_limit(first, SQLITE_LIMIT_LENGTH, -1));
		j->argv = argv;
		if (sqlite3_step(s) == SQLITE_ROW) sqlite3_result_value(ctx, sqlite3_column_value(s, 0));
		rc = sqlite3_reset(s);
	}
	if (rc == SQLITE_NOMEM) {
		sqlite3_result_error_nomem(ctx);
	} else if (rc) {
		sqlite3_result_error(ctx, j ? sqlite3_errmsg(j->db) : sqlite3_errstr(rc), -1);
		sqlite3_result_error_code(ctx, rc);
	}
}

int fl_install_jsonb(sqlite3 *db) {
	int rc = SQLITE_OK;
	for (const function *f = functions; !rc && f < functions + COUNT; f++) {
		int flags = SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS | f->flags;
		rc = sqlite3_create_function(db, f->name, f->argc, flags, (void *)f, sql_afresh, 0, 0);
	}
	return rc;
}
