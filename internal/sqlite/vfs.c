// A VFS that can open two things only, beside journal.c: the connection's own File, and nameless temporary files.
// Both are read and written in Go. Nobody shares them and nothing here is durable, so locking and
// syncing do nothing.

#include <string.h>

#include "_cgo_export.h"
#include "lent.h"

typedef struct {
	sqlite3_file base;
	fl_conn *conn;
	uintptr_t handle;
} go_file;
_Static_assert(sizeof(go_file) <= FL_FILE_SIZE, "the VFS has too little room for it");

static int is_main(go_file *f) { return f->handle == f->conn->file; }

// is_commit says of a write that it is not one of a temporary file, nor one that a rollback takes back.
static int is_commit(go_file *f) { return is_main(f) && (!f->conn->spills || f->conn->committing); }

static fl_lent *lent_of(go_file *f) { return is_main(f) ? f->conn->lent : 0; }

static int file_close(sqlite3_file *file) {
	FL_SHIELD;
	go_file *f = (go_file *)file;
	if (!is_main(f)) goCloseTemp(f->handle);
	return SQLITE_OK;
}

static int file_read(sqlite3_file *file, void *p, int size, sqlite3_int64 offset) {
	FL_SHIELD;
	go_file *f = (go_file *)file;
	fl_before_read(f->conn);
	if (lent_of(f) && fl_is_lent(lent_of(f), p, offset)) return SQLITE_OK;
	return goRead(f->handle, p, size, offset);
}

static int file_write(sqlite3_file *file, const void *p, int size, sqlite3_int64 offset) {
	FL_SHIELD;
	go_file *f = (go_file *)file;
	f->conn->wrote |= is_commit(f);
	if (lent_of(f) && fl_write_lent(lent_of(f), p, offset)) return SQLITE_OK;
	return goWrite(f->handle, (void *)p, size, offset);
}

static int file_truncate(sqlite3_file *file, sqlite3_int64 size) {
	FL_SHIELD;
	go_file *f = (go_file *)file;
	f->conn->wrote |= is_commit(f);
	return goTruncate(f->handle, size);
}

static int file_size(sqlite3_file *file, sqlite3_int64 *size) {
	FL_SHIELD;
	int64_t bytes = 0;
	int rc = goSize(((go_file *)file)->handle, &bytes);
	*size = bytes;
	return rc;
}

static int file_ignore(sqlite3_file *file, int flags) { return SQLITE_OK; }

static int file_reserved(sqlite3_file *file, int *reserved) {
	*reserved = 0;
	return SQLITE_OK;
}

static int file_control(sqlite3_file *file, int op, void *arg) {
	go_file *f = (go_file *)file;
	// From here on a VACUUM changes pages that it cannot restore: see vacuum.go.
	f->conn->wrote |= op == SQLITE_FCNTL_OVERWRITE && is_main(f);
	if (op == SQLITE_FCNTL_SYNC && lent_of(f)) return fl_commit_lent(lent_of(f));
	char **pragma = arg; // its answer, its name and its argument
	if (op == SQLITE_FCNTL_PRAGMA && lent_of(f) && !pragma[2] && !sqlite3_stricmp(pragma[1], "journal_mode")) {
		if (!(pragma[0] = sqlite3_malloc(sizeof "memory"))) return SQLITE_NOMEM;
		strcpy(pragma[0], "memory"); // see Conn.journalMode
		return SQLITE_OK;
	}
	return SQLITE_NOTFOUND;
}

static int file_sector_size(sqlite3_file *file) { return 512; }

static int file_traits(sqlite3_file *file) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; }

static const sqlite3_io_methods file_methods = {
	.iVersion = 1,
	.xClose = file_close,
	.xRead = file_read,
	.xWrite = file_write,
	.xTruncate = file_truncate,
	.xSync = file_ignore,
	.xFileSize = file_size,
	.xLock = file_ignore,
	.xUnlock = file_ignore,
	.xCheckReservedLock = file_reserved,
	.xFileControl = file_control,
	.xSectorSize = file_sector_size,
	.xDeviceCharacteristics = file_traits,
};

static int vfs_open(sqlite3_vfs *vfs, const char *name, sqlite3_file *file, int flags, int *out) {
	FL_SHIELD;
	go_file *f = (go_file *)file;
	fl_conn *c = fl_current;
	*f = (go_file){.conn = c};
	if (out) *out = flags;
	if (flags & SQLITE_OPEN_MAIN_JOURNAL && c->lent) {
		fl_open_journal(c, file);
		return SQLITE_OK;
	} else if (flags & SQLITE_OPEN_SUBJOURNAL && c->lent && !c->lent->subjournal) {
		fl_open_subjournal(c, file);
		return SQLITE_OK;
	} else if (!name || (flags & SQLITE_OPEN_MAIN_JOURNAL && c->spills)) {
		f->handle = goOpenTemp(c->self);
	} else if (flags & SQLITE_OPEN_MAIN_DB && !c->db) {
		f->handle = c->file;
	}
	if (!f->handle) return SQLITE_CANTOPEN;
	file->pMethods = &file_methods;
	return SQLITE_OK;
}

static int vfs_delete(sqlite3_vfs *vfs, const char *name, int sync) { return SQLITE_OK; }

static int vfs_access(sqlite3_vfs *vfs, const char *name, int flags, int *exists) {
	*exists = 0;
	return SQLITE_OK;
}

static int vfs_full_name(sqlite3_vfs *vfs, const char *name, int size, char *out) {
	sqlite3_snprintf(size, out, "%s", name);
	return SQLITE_OK;
}

int fl_install_vfs(void) {
	static sqlite3_vfs vfs = {
		.iVersion = 2,
		.szOsFile = FL_FILE_SIZE,
		.mxPathname = 64,
		.zName = "flotilla",
		.xOpen = vfs_open,
		.xDelete = vfs_delete,
		.xAccess = vfs_access,
		.xFullPathname = vfs_full_name,
	};
	sqlite3_vfs *os = sqlite3_vfs_find(0);
	if (!os) return SQLITE_ERROR;
	vfs.xRandomness = os->xRandomness;
	vfs.xSleep = os->xSleep;
	vfs.xCurrentTime = os->xCurrentTime;
	vfs.xCurrentTimeInt64 = os->xCurrentTimeInt64;
	vfs.xGetLastError = os->xGetLastError;
	return sqlite3_vfs_register(&vfs, 0);
}
