// The rollback journal of a connection that borrows pages. SQLite's own would not say when a page is about to
// change, and would copy it in five pieces. This one points to the copy that the Lender needs anyway.

#include <string.h>

#include "lent.h"

// A journal is a header, of which only the beginning is not zero, and then records.
enum { HEADER = 512, HEADER_USED = 28, RECORD = 4 + FL_PAGE + 4, FIRST_CAPACITY = 24 };

typedef struct {
	uint8_t no[4], checksum[4];
	const uint8_t *page;
	uint8_t *own; // the same, unless it is the Lender's
} record;

typedef struct fl_journal {
	int count, capacity;
	int64_t size;
	int spent; // a commit has begun, so the Lender's copies may be gone. Its failure is a Fault.
	uint8_t header[HEADER_USED];
	record records[];
} journal;

typedef struct {
	sqlite3_file base;
	fl_conn *conn;
} journal_file;

static fl_lent *lent_of(sqlite3_file *file) { return ((journal_file *)file)->conn->lent; }

static int journal_close(sqlite3_file *file) {
	fl_lent *l = lent_of(file);
	if (!l || !l->journal) return SQLITE_OK;
	for (int i = 0; i < l->journal->count; i++) {
		if (l->journal->records[i].own) sqlite3_free(l->journal->records[i].own);
	}
	sqlite3_free(l->journal);
	l->journal = 0;
	fl_end_changes(l);
	return l->written ? SQLITE_IOERR_WRITE : SQLITE_OK; // no commit ends without fl_commit_lent
}

static int journal_truncate(sqlite3_file *file, sqlite3_int64 size) {
	fl_empty_subjournal(lent_of(file)->subjournal);
	return size ? SQLITE_IOERR_TRUNCATE : journal_close(file);
}

static journal *reserve(fl_lent *l, int capacity) {
	journal *j = sqlite3_realloc(l->journal, sizeof(journal) + capacity * sizeof(record));
	if (j) (l->journal = j)->capacity = capacity;
	return j;
}

static int write_page(fl_lent *l, record *r, const void *page) {
	uint32_t no = (uint32_t)r->no[0] << 24 | r->no[1] << 16 | r->no[2] << 8 | r->no[3];
	if ((r->page = fl_before_change(l, no, page))) return SQLITE_OK;
	if (!r->own && !(r->own = sqlite3_malloc(FL_PAGE))) return SQLITE_IOERR_NOMEM;
	r->page = memcpy(r->own, page, FL_PAGE);
	return SQLITE_OK;
}

// SQLite writes the header, and then each part of each record, in order. After a failure it repeats that record.
static int journal_write(sqlite3_file *file, const void *p, int size, sqlite3_int64 offset) {
	fl_lent *l = lent_of(file);
	journal *j = l->journal;
	if (offset == 0 && size == HEADER) {
		journal_close(file);
		if (!(j = reserve(l, FIRST_CAPACITY))) return SQLITE_IOERR_NOMEM;
		*j = (journal){.capacity = FIRST_CAPACITY, .size = HEADER};
		memcpy(j->header, p, HEADER_USED);
		return SQLITE_OK;
	}
	if (!j || offset < j->size) return SQLITE_IOERR_WRITE;
	int i = (j->size - HEADER) / RECORD;
	if (i == j->capacity && !(j = reserve(l, 2 * i))) return SQLITE_IOERR_NOMEM;
	if (i == j->count) j->records[j->count++] = (record){0};
	record *r = &j->records[i];
	if (offset == j->size && size == 4) {
		memcpy(r->no, p, 4);
	} else if (offset == j->size + 4 && size == FL_PAGE) {
		return write_page(l, r, p);
	} else if (offset == j->size + 4 + FL_PAGE && size == 4 && r->page) {
		memcpy(r->checksum, p, 4);
		j->size += RECORD;
	} else {
		return SQLITE_IOERR_WRITE;
	}
	return SQLITE_OK;
}

// piece_at returns the bytes at an offset, or null for zeros, and how many follow in one piece.
static const uint8_t *piece_at(journal *j, int64_t offset, int *size) {
	if (offset < HEADER_USED) return *size = HEADER_USED - offset, j->header + offset;
	if (offset < HEADER) return *size = HEADER - offset, NULL;
	record *r = &j->records[(offset - HEADER) / RECORD];
	int at = (offset - HEADER) % RECORD;
	if (at < 4) return *size = 4 - at, r->no + at;
	if (at < 4 + FL_PAGE) return *size = 4 + FL_PAGE - at, r->page + at - 4;
	return *size = RECORD - at, r->checksum + at - 4 - FL_PAGE;
}

static int journal_read(sqlite3_file *file, void *p, int size, sqlite3_int64 offset) {
	journal *j = lent_of(file)->journal;
	memset(p, 0, size);
	if (!j || offset + size > j->size) return SQLITE_IOERR_SHORT_READ;
	if (j->spent) return SQLITE_IOERR_READ;
	for (int done = 0, n; done < size; done += n) {
		const uint8_t *piece = piece_at(j, offset + done, &n);
		if (piece) memcpy((char *)p + done, piece, n < size - done ? n : size - done);
	}
	return SQLITE_OK;
}

static int journal_size(sqlite3_file *file, sqlite3_int64 *size) {
	journal *j = lent_of(file)->journal;
	*size = j ? j->size : 0;
	return SQLITE_OK;
}

static int journal_sync(sqlite3_file *file, int flags) { return SQLITE_OK; }

static int journal_control(sqlite3_file *file, int op, void *arg) { return SQLITE_NOTFOUND; }

void fl_open_journal(fl_conn *c, sqlite3_file *file) {
	static const sqlite3_io_methods methods = {
		.iVersion = 1,
		.xClose = journal_close,
		.xRead = journal_read,
		.xWrite = journal_write,
		.xTruncate = journal_truncate,
		.xSync = journal_sync,
		.xFileSize = journal_size,
		.xFileControl = journal_control,
	};
	*(journal_file *)file = (journal_file){{&methods}, c};
}

void fl_spend_journal(fl_lent *l) {
	if (l->journal) l->journal->spent = 1;
}
