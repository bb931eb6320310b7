// A statement journal, in memory. SQLite has one setting for all connections of when those go to a file. Only a
// Spiller's should, since a full disk must still let a small database delete its rows.

#include <string.h>

#include "lent.h"

enum { CHUNK = 16 << 10 };

typedef struct fl_subjournal {
	sqlite3_file base;
	fl_conn *conn;
	uint8_t **chunks;
	int count;
} subjournal;

// fl_empty_subjournal follows each transaction. SQLite would keep the file until its connection closes.
void fl_empty_subjournal(subjournal *j) {
	if (!j || !j->chunks) return;
	while (j->count) sqlite3_free(j->chunks[--j->count]);
	sqlite3_free(j->chunks);
	j->chunks = 0;
}

static int subjournal_close(sqlite3_file *file) {
	subjournal *j = (subjournal *)file;
	fl_empty_subjournal(j);
	if (j->conn->lent) j->conn->lent->subjournal = 0;
	return SQLITE_OK;
}

static int grow(subjournal *j) {
	if (!(j->count & (j->count - 1))) { // a power of two, or zero
		uint8_t **chunks = sqlite3_realloc(j->chunks, (2 * j->count + 1) * sizeof *chunks);
		if (!chunks) return 0;
		j->chunks = chunks;
	}
	return (j->chunks[j->count] = sqlite3_malloc(CHUNK)) && ++j->count;
}

static int within_chunk(int size, int64_t at) { return size < CHUNK - at % CHUNK ? size : CHUNK - at % CHUNK; }

static int subjournal_write(sqlite3_file *file, const void *p, int size, sqlite3_int64 at) {
	subjournal *j = (subjournal *)file;
	while (at + size > (int64_t)j->count * CHUNK) {
		if (!grow(j)) return SQLITE_IOERR_NOMEM;
	}
	for (int n; (n = within_chunk(size, at)); p = (const char *)p + n, at += n, size -= n) {
		memcpy(j->chunks[at / CHUNK] + at % CHUNK, p, n);
	}
	return SQLITE_OK;
}

static int subjournal_read(sqlite3_file *file, void *p, int size, sqlite3_int64 at) {
	subjournal *j = (subjournal *)file;
	if (at + size > (int64_t)j->count * CHUNK) return SQLITE_IOERR_READ;
	for (int n; (n = within_chunk(size, at)); p = (char *)p + n, at += n, size -= n) {
		memcpy(p, j->chunks[at / CHUNK] + at % CHUNK, n);
	}
	return SQLITE_OK;
}

// The pager calls no other method of a statement journal that it takes for a file.
void fl_open_subjournal(fl_conn *c, sqlite3_file *file) {
	static const sqlite3_io_methods methods = {
		.iVersion = 1,
		.xClose = subjournal_close,
		.xRead = subjournal_read,
		.xWrite = subjournal_write,
	};
	_Static_assert(sizeof(subjournal) <= FL_FILE_SIZE, "the VFS has too little room for it");
	*(c->lent->subjournal = (subjournal *)file) = (subjournal){{&methods}, c};
}
