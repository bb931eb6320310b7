// SQLite has one slot for the hook that comes before a row is written. It serves observe.go and smallest.c.

#include <stdlib.h>
#include <string.h>

#include "_cgo_export.h"
#include "bridge.h"

#if FL_SEES_VALUES
// Rows wait in c->changed until Go asks for them, or they take DELIVER_AT bytes. A call into Go for each cost as much as the
// rest of the change feed. Each is an fl_change, its table's name, and its old and new values as Stmt.Start packs arguments.
#define DELIVER_AT (8 << 10)
#define MAX_WAITING (40 << 20)
#define RESERVED "libsql_flotilla"

static int append(fl_conn *c, const void *bytes, size_t size) {
	if (c->changed_size + size > c->changed_capacity) {
		size_t capacity = c->changed_size + size + c->changed_size / 2 + 1024;
		uint8_t *larger = c->changed_size + size <= MAX_WAITING ? realloc(c->changed, capacity) : 0;
		if (!larger) return 0;
		c->changed = larger, c->changed_capacity = capacity;
	}
	if (size) memcpy(c->changed + c->changed_size, bytes, size);
	c->changed_size += size;
	return 1;
}

// append_values returns how many bytes they take, or zero if they do not fit.
static int append_values(fl_conn *c, int count, int (*get)(sqlite3 *, int, sqlite3_value **)) {
	size_t start = c->changed_size;
	for (int i = 0; i < count; i++) {
		sqlite3_value *from;
		fl_value v = {0};
		if (get(c->db, i, &from) || !fl_load_value(&v, from)) v = (fl_value){.type = FL_UNREAD};
		uint8_t head[9] = {v.type};
		if (v.size) v.integer = v.size;
		memcpy(head + 1, v.type == SQLITE_FLOAT ? (void *)&v.real : (void *)&v.integer, 8);
		if (!append(c, head, sizeof head) || !append(c, v.bytes, v.size)) return 0;
	}
	return c->changed_size - start;
}

static void note_change(fl_conn *c, int op, const char *table, sqlite3_int64 from, sqlite3_int64 to) {
	FL_SHIELD;
	size_t start = c->changed_size;
	fl_change h = {
		.commits = c->commits, .undoings = c->rollbacks + c->failures, .old_rowid = from, .new_rowid = to,
		.name_size = strlen(table), .columns = sqlite3_preupdate_count(c->db),
	};
	if (!append(c, &h, sizeof h) || !append(c, table, h.name_size)) {
		c->changed_size = start;
		fl_starve(c);
		return;
	}
	size_t values = c->changed_size;
	if ((op != SQLITE_INSERT && !(h.old_size = append_values(c, h.columns, sqlite3_preupdate_old))) ||
	    (op != SQLITE_DELETE && !(h.new_size = append_values(c, h.columns, sqlite3_preupdate_new)))) {
		c->changed_size = values, h.old_size = h.new_size = 0;
	}
	memcpy(c->changed + start, &h, sizeof h);
	if (c->changed_size >= DELIVER_AT) goDeliver(c->self);
}

static void before_write(
	void *arg, sqlite3 *db, int op, const char *schema, const char *table, sqlite3_int64 from, sqlite3_int64 to
) {
	fl_conn *c = arg;
	if (c->observed && !strcmp(schema, "main") && strncmp(table, RESERVED, sizeof RESERVED - 1)) note_change(c, op, table, from, to);
	if (c->watching) fl_watch_write(c, op, table, from, to);
}
#endif

// fl_watch sets or removes the hooks of smallest.c. Without an observer none is left on, since that makes DELETE go row by row.
void fl_watch(fl_conn *c, int on) {
	c->watching = on;
	sqlite3_update_hook(c->db, on ? fl_watch_written : 0, c);
#if FL_SEES_VALUES
	sqlite3_preupdate_hook(c->db, on || c->has_observer ? before_write : 0, c);
#endif
}
