// The part of SQLite's C interface that the binding uses. A cgo package cannot include another
// module's header, so it is declared here. To use more, add it:
// TestTheDeclarationsAgreeWithTheModule has the compiler compare each with SQLite's own.

#ifndef FLOTILLA_API_H
#define FLOTILLA_API_H

// Results.
enum {
	SQLITE_OK = 0,
	SQLITE_ERROR = 1,
	SQLITE_NOMEM = 7,
	SQLITE_READONLY = 8,
	SQLITE_INTERRUPT = 9,
	SQLITE_CORRUPT = 11,
	SQLITE_NOTFOUND = 12,
	SQLITE_FULL = 13,
	SQLITE_CANTOPEN = 14,
	SQLITE_TOOBIG = 18,
	SQLITE_CONSTRAINT = 19,
	SQLITE_MISUSE = 21,
	SQLITE_AUTH = 23,
	SQLITE_ROW = 100,
	SQLITE_DONE = 101,
	SQLITE_IOERR_READ = 266,
	SQLITE_IOERR_SHORT_READ = 522,
	SQLITE_IOERR_WRITE = 778,
	SQLITE_IOERR_TRUNCATE = 1546,
	SQLITE_IOERR_FSTAT = 1802,
	SQLITE_IOERR_NOMEM = 3082,
};

// Types of values.
enum {
	SQLITE_INTEGER = 1,
	SQLITE_FLOAT = 2,
	SQLITE_TEXT = 3,
	SQLITE_BLOB = 4,
	SQLITE_NULL = 5,
};

// The authorizer's answers.
enum {
	SQLITE_DENY = 1,
	SQLITE_IGNORE = 2,
};

// What the authorizer is asked.
enum {
	SQLITE_CREATE_INDEX = 1,
	SQLITE_CREATE_TABLE = 2,
	SQLITE_CREATE_TEMP_INDEX = 3,
	SQLITE_CREATE_TEMP_TABLE = 4,
	SQLITE_CREATE_TEMP_TRIGGER = 5,
	SQLITE_CREATE_TEMP_VIEW = 6,
	SQLITE_CREATE_TRIGGER = 7,
	SQLITE_CREATE_VIEW = 8,
	SQLITE_DELETE = 9,
	SQLITE_DROP_INDEX = 10,
	SQLITE_DROP_TABLE = 11,
	SQLITE_DROP_TRIGGER = 16,
	SQLITE_DROP_VIEW = 17,
	SQLITE_INSERT = 18,
	SQLITE_PRAGMA = 19,
	SQLITE_READ = 20,
	SQLITE_SELECT = 21,
	SQLITE_TRANSACTION = 22,
	SQLITE_UPDATE = 23,
	SQLITE_ATTACH = 24,
	SQLITE_DETACH = 25,
	SQLITE_ALTER_TABLE = 26,
	SQLITE_REINDEX = 27,
	SQLITE_ANALYZE = 28,
	SQLITE_CREATE_VTABLE = 29,
	SQLITE_DROP_VTABLE = 30,
	SQLITE_FUNCTION = 31,
	SQLITE_SAVEPOINT = 32,
	SQLITE_RECURSIVE = 33,
};

// Settings of the process.
enum {
	SQLITE_CONFIG_MULTITHREAD = 2,
	SQLITE_CONFIG_MALLOC = 4,
	SQLITE_CONFIG_PAGECACHE = 7,
	SQLITE_CONFIG_MEMSTATUS = 9,
	SQLITE_CONFIG_MUTEX = 10,
	SQLITE_CONFIG_GETMUTEX = 11,
	SQLITE_CONFIG_LOOKASIDE = 13,
	SQLITE_CONFIG_LOG = 16,
	SQLITE_CONFIG_URI = 17,
	SQLITE_CONFIG_PCACHE2 = 18,
	SQLITE_CONFIG_GETPCACHE2 = 19,
	SQLITE_CONFIG_STMTJRNL_SPILL = 26,
};

// Settings of a connection.
enum {
	SQLITE_DBCONFIG_ENABLE_FKEY = 1002,
	SQLITE_DBCONFIG_ENABLE_TRIGGER = 1003,
	SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER = 1004,
	SQLITE_DBCONFIG_ENABLE_LOAD_EXTENSION = 1005,
	SQLITE_DBCONFIG_DEFENSIVE = 1010,
	SQLITE_DBCONFIG_WRITABLE_SCHEMA = 1011,
};

// Limits of a connection.
enum {
	SQLITE_LIMIT_LENGTH = 0,
	SQLITE_LIMIT_SQL_LENGTH = 1,
	SQLITE_LIMIT_COLUMN = 2,
	SQLITE_LIMIT_VDBE_OP = 5,
	SQLITE_LIMIT_ATTACHED = 7,
	SQLITE_LIMIT_LIKE_PATTERN_LENGTH = 8,
	SQLITE_LIMIT_WORKER_THREADS = 11,
};

// Flags of functions.
enum {
	SQLITE_UTF8 = 1,
	SQLITE_DETERMINISTIC = 0x800,
	SQLITE_DIRECTONLY = 0x80000,
	SQLITE_SUBTYPE = 0x100000,
	SQLITE_INNOCUOUS = 0x200000,
	SQLITE_RESULT_SUBTYPE = 0x1000000,
};

// Files.
enum {
	SQLITE_OPEN_READWRITE = 2,
	SQLITE_FCNTL_OVERWRITE = 0xb,
	SQLITE_FCNTL_PRAGMA = 0xe,
	SQLITE_FCNTL_SYNC = 0x15,
	SQLITE_OPEN_MAIN_DB = 0x100,
	SQLITE_OPEN_MAIN_JOURNAL = 0x800,
	SQLITE_OPEN_SUBJOURNAL = 0x2000,
	SQLITE_IOCAP_POWERSAFE_OVERWRITE = 0x1000,
	SQLITE_OPEN_NOMUTEX = 0x8000,
};

// Counters, states and mutexes.
enum {
	SQLITE_MUTEX_STATIC_MAIN = 2,
	SQLITE_TXN_WRITE = 2,
	SQLITE_STMTSTATUS_FULLSCAN_STEP = 1,
	SQLITE_STMTSTATUS_REPREPARE = 5,
	SQLITE_STMTSTATUS_RUN = 6,
	SQLITE_DBSTATUS_DEFERRED_FKS = 10,
};

// Whether SQLite must copy the bytes that it is given.
#define SQLITE_STATIC ((void (*)(void *))0)
#define SQLITE_TRANSIENT ((void (*)(void *))-1)

typedef long long sqlite3_int64;
typedef struct sqlite3 sqlite3;
typedef struct sqlite3_context sqlite3_context;
typedef struct sqlite3_file sqlite3_file;
typedef struct sqlite3_index_info sqlite3_index_info;
typedef struct sqlite3_module sqlite3_module;
typedef struct sqlite3_mutex sqlite3_mutex;
typedef struct sqlite3_pcache sqlite3_pcache;
typedef struct sqlite3_stmt sqlite3_stmt;
typedef struct sqlite3_str sqlite3_str;
typedef struct sqlite3_value sqlite3_value;
typedef struct sqlite3_vfs sqlite3_vfs;

// These two end with the version that vfs.c states.
typedef struct sqlite3_io_methods {
	int iVersion;
	int (*xClose)(sqlite3_file *);
	int (*xRead)(sqlite3_file *, void *, int, sqlite3_int64);
	int (*xWrite)(sqlite3_file *, const void *, int, sqlite3_int64);
	int (*xTruncate)(sqlite3_file *, sqlite3_int64);
	int (*xSync)(sqlite3_file *, int);
	int (*xFileSize)(sqlite3_file *, sqlite3_int64 *);
	int (*xLock)(sqlite3_file *, int);
	int (*xUnlock)(sqlite3_file *, int);
	int (*xCheckReservedLock)(sqlite3_file *, int *);
	int (*xFileControl)(sqlite3_file *, int, void *);
	int (*xSectorSize)(sqlite3_file *);
	int (*xDeviceCharacteristics)(sqlite3_file *);
} sqlite3_io_methods;

struct sqlite3_vfs {
	int iVersion;
	int szOsFile;
	int mxPathname;
	sqlite3_vfs *pNext;
	const char *zName;
	void *pAppData;
	int (*xOpen)(sqlite3_vfs *, const char *, sqlite3_file *, int, int *);
	int (*xDelete)(sqlite3_vfs *, const char *, int);
	int (*xAccess)(sqlite3_vfs *, const char *, int, int *);
	int (*xFullPathname)(sqlite3_vfs *, const char *, int, char *);
	void *for_extensions[4];
	int (*xRandomness)(sqlite3_vfs *, int, char *);
	int (*xSleep)(sqlite3_vfs *, int);
	int (*xCurrentTime)(sqlite3_vfs *, double *);
	int (*xGetLastError)(sqlite3_vfs *, int, char *);
	int (*xCurrentTimeInt64)(sqlite3_vfs *, sqlite3_int64 *);
};

struct sqlite3_file {
	const sqlite3_io_methods *pMethods;
};

typedef struct sqlite3_mem_methods {
	void *(*xMalloc)(int);
	void (*xFree)(void *);
	void *(*xRealloc)(void *, int);
	int (*xSize)(void *);
	int (*xRoundup)(int);
	int (*xInit)(void *);
	void (*xShutdown)(void *);
	void *pAppData;
} sqlite3_mem_methods;

typedef struct sqlite3_pcache_page {
	void *pBuf;
	void *pExtra;
} sqlite3_pcache_page;

typedef struct sqlite3_pcache_methods2 {
	int iVersion;
	void *pArg;
	int (*xInit)(void *);
	void (*xShutdown)(void *);
	sqlite3_pcache *(*xCreate)(int, int, int);
	void (*xCachesize)(sqlite3_pcache *, int);
	int (*xPagecount)(sqlite3_pcache *);
	sqlite3_pcache_page *(*xFetch)(sqlite3_pcache *, unsigned, int);
	void (*xUnpin)(sqlite3_pcache *, sqlite3_pcache_page *, int);
	void (*xRekey)(sqlite3_pcache *, sqlite3_pcache_page *, unsigned, unsigned);
	void (*xTruncate)(sqlite3_pcache *, unsigned);
	void (*xDestroy)(sqlite3_pcache *);
	void (*xShrink)(sqlite3_pcache *);
} sqlite3_pcache_methods2;

typedef struct sqlite3_mutex_methods {
	int (*xMutexInit)(void);
	int (*xMutexEnd)(void);
	sqlite3_mutex *(*xMutexAlloc)(int);
	void (*xMutexFree)(sqlite3_mutex *);
	void (*xMutexEnter)(sqlite3_mutex *);
	int (*xMutexTry)(sqlite3_mutex *);
	void (*xMutexLeave)(sqlite3_mutex *);
	int (*xMutexHeld)(sqlite3_mutex *);
	int (*xMutexNotheld)(sqlite3_mutex *);
} sqlite3_mutex_methods;

typedef struct sqlite3_vtab {
	const sqlite3_module *pModule;
	int nRef;
	char *zErrMsg;
} sqlite3_vtab;

typedef struct sqlite3_vtab_cursor {
	sqlite3_vtab *pVtab;
} sqlite3_vtab_cursor;

struct sqlite3_module {
	int iVersion;
	void *for_creating[1];
	int (*xConnect)(sqlite3 *, void *, int, const char *const *, sqlite3_vtab **, char **);
	int (*xBestIndex)(sqlite3_vtab *, sqlite3_index_info *);
	int (*xDisconnect)(sqlite3_vtab *);
	int (*xDestroy)(sqlite3_vtab *);
	int (*xOpen)(sqlite3_vtab *, sqlite3_vtab_cursor **);
	int (*xClose)(sqlite3_vtab_cursor *);
	int (*xFilter)(sqlite3_vtab_cursor *, int, const char *, int, sqlite3_value **);
	int (*xNext)(sqlite3_vtab_cursor *);
	int (*xEof)(sqlite3_vtab_cursor *);
	int (*xColumn)(sqlite3_vtab_cursor *, sqlite3_context *, int);
	int (*xRowid)(sqlite3_vtab_cursor *, sqlite3_int64 *);
	void *for_writing[12];
};

// The library.
int sqlite3_config(int option, ...);
int sqlite3_initialize(void);
const char *sqlite3_libversion(void);
int sqlite3_libversion_number(void);
int sqlite3_compileoption_used(const char *option);
const char *sqlite3_compileoption_get(int n);
const char *sqlite3_errstr(int rc);
void *sqlite3_malloc(int size);
void *sqlite3_realloc(void *p, int size);
void sqlite3_free(void *);
sqlite3_mutex *sqlite3_mutex_alloc(int kind);
sqlite3_vfs *sqlite3_vfs_find(const char *name);
int sqlite3_vfs_register(sqlite3_vfs *, int as_default);

// Text.
int sqlite3_complete(const char *sql);
int sqlite3_stricmp(const char *, const char *);
char *sqlite3_snprintf(int size, char *out, const char *format, ...);
sqlite3_str *sqlite3_str_new(sqlite3 *);
void sqlite3_str_appendall(sqlite3_str *, const char *);
void sqlite3_str_appendf(sqlite3_str *, const char *format, ...);
int sqlite3_str_errcode(sqlite3_str *);
char *sqlite3_str_value(sqlite3_str *);
char *sqlite3_str_finish(sqlite3_str *);

// Connections.
int sqlite3_open_v2(const char *name, sqlite3 **, int flags, const char *vfs);
int sqlite3_close(sqlite3 *);
int sqlite3_db_config(sqlite3 *, int option, ...);
int sqlite3_limit(sqlite3 *, int limit, int value);
int sqlite3_db_status(sqlite3 *, int counter, int *now, int *highest, int reset);
int sqlite3_db_release_memory(sqlite3 *);
int sqlite3_errcode(sqlite3 *);
const char *sqlite3_errmsg(sqlite3 *);
int sqlite3_exec(sqlite3 *, const char *sql, int (*row)(void *, int, char **, char **), void *,
	char **error);
void sqlite3_interrupt(sqlite3 *);
int sqlite3_get_autocommit(sqlite3 *);
int sqlite3_txn_state(sqlite3 *, const char *schema);
sqlite3_int64 sqlite3_changes64(sqlite3 *);
sqlite3_int64 sqlite3_total_changes64(sqlite3 *);
sqlite3_int64 sqlite3_last_insert_rowid(sqlite3 *);
void sqlite3_set_last_insert_rowid(sqlite3 *, sqlite3_int64);
void *sqlite3_get_clientdata(sqlite3 *, const char *key);
int sqlite3_set_clientdata(sqlite3 *, const char *key, void *, void (*release)(void *));
int sqlite3_table_column_metadata(sqlite3 *, const char *schema, const char *table,
	const char *column, const char **type, const char **collation, int *not_null, int *in_key,
	int *autoincrement);

// What a connection calls.
int sqlite3_set_authorizer(sqlite3 *,
	int (*)(void *, int, const char *, const char *, const char *, const char *), void *);
void sqlite3_progress_handler(sqlite3 *, int every, int (*)(void *), void *);
void *sqlite3_commit_hook(sqlite3 *, int (*)(void *), void *);
void *sqlite3_rollback_hook(sqlite3 *, void (*)(void *), void *);
void *sqlite3_update_hook(sqlite3 *, void (*)(void *, int, const char *, const char *, sqlite3_int64), void *);
void *sqlite3_preupdate_hook(sqlite3 *,
	void (*)(void *, sqlite3 *, int, const char *, const char *, sqlite3_int64, sqlite3_int64), void *);
enum { SQLITE_TRACE_STMT = 1, SQLITE_TRACE_PROFILE = 2 };
int sqlite3_trace_v2(sqlite3 *, unsigned, int (*)(unsigned, void *, void *, void *), void *);
const char *sqlite3_sql(sqlite3_stmt *);
int sqlite3_preupdate_count(sqlite3 *);
int sqlite3_preupdate_old(sqlite3 *, int, sqlite3_value **);
int sqlite3_preupdate_new(sqlite3 *, int, sqlite3_value **);
int sqlite3_create_module(sqlite3 *, const char *name, const sqlite3_module *, void *);
int sqlite3_declare_vtab(sqlite3 *, const char *sql);
int sqlite3_create_function(sqlite3 *, const char *name, int argc, int flags, void *,
	void (*scalar)(sqlite3_context *, int, sqlite3_value **),
	void (*step)(sqlite3_context *, int, sqlite3_value **), void (*final)(sqlite3_context *));

// Statements.
int sqlite3_prepare_v2(sqlite3 *, const char *sql, int size, sqlite3_stmt **, const char **tail);
int sqlite3_step(sqlite3_stmt *);
int sqlite3_reset(sqlite3_stmt *);
int sqlite3_finalize(sqlite3_stmt *);
sqlite3_stmt *sqlite3_next_stmt(sqlite3 *, sqlite3_stmt *);
int sqlite3_stmt_busy(sqlite3_stmt *);
int sqlite3_stmt_isexplain(sqlite3_stmt *);
int sqlite3_stmt_readonly(sqlite3_stmt *);
int sqlite3_stmt_status(sqlite3_stmt *, int counter, int reset);

// Their parameters.
int sqlite3_bind_parameter_count(sqlite3_stmt *);
const char *sqlite3_bind_parameter_name(sqlite3_stmt *, int);
int sqlite3_bind_int64(sqlite3_stmt *, int, sqlite3_int64);
int sqlite3_bind_double(sqlite3_stmt *, int, double);
int sqlite3_bind_text(sqlite3_stmt *, int, const char *, int size, void (*release)(void *));
int sqlite3_bind_blob(sqlite3_stmt *, int, const void *, int size, void (*release)(void *));
int sqlite3_clear_bindings(sqlite3_stmt *);

// Their columns.
int sqlite3_column_count(sqlite3_stmt *);
const char *sqlite3_column_name(sqlite3_stmt *, int);
const char *sqlite3_column_decltype(sqlite3_stmt *, int);
const unsigned char *sqlite3_column_text(sqlite3_stmt *, int);
const void *sqlite3_column_blob(sqlite3_stmt *, int);
int sqlite3_column_bytes(sqlite3_stmt *, int);
sqlite3_value *sqlite3_column_value(sqlite3_stmt *, int);

// Inside a function.
sqlite3 *sqlite3_context_db_handle(sqlite3_context *);
void *sqlite3_user_data(sqlite3_context *);
int sqlite3_value_type(sqlite3_value *);
int sqlite3_value_numeric_type(sqlite3_value *);
int sqlite3_value_int(sqlite3_value *);
sqlite3_int64 sqlite3_value_int64(sqlite3_value *);
double sqlite3_value_double(sqlite3_value *);
const void *sqlite3_value_blob(sqlite3_value *);
const unsigned char *sqlite3_value_text(sqlite3_value *);
int sqlite3_value_bytes(sqlite3_value *);
void sqlite3_result_int(sqlite3_context *, int);
void sqlite3_result_int64(sqlite3_context *, sqlite3_int64);
void sqlite3_result_double(sqlite3_context *, double);
void sqlite3_result_text(sqlite3_context *, const char *, int size, void (*release)(void *));
void sqlite3_result_blob(sqlite3_context *, const void *, int size, void (*release)(void *));
void sqlite3_result_value(sqlite3_context *, sqlite3_value *);
void sqlite3_result_error(sqlite3_context *, const char *message, int size);
void sqlite3_result_error_code(sqlite3_context *, int rc);
void sqlite3_result_error_nomem(sqlite3_context *);

#endif
