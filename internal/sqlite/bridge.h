// The C half of the package. Go reads and writes these structs directly, so that a statement
// without rows costs one crossing.

#ifndef FLOTILLA_BRIDGE_H
#define FLOTILLA_BRIDGE_H

#include <signal.h>
#include <stdint.h>
#include <time.h>

#include "api.h"

#ifndef FL_SEES_VALUES // see smallest_hook.go
#define FL_SEES_VALUES 0
#endif

// A value of the current row. Text and blobs point into SQLite's memory until the next step.
typedef struct {
	int type;
	int size;
	int64_t integer;
	double real;
	const void *bytes;
} fl_value;

// A row that is about to be written: see observe.c.
#define FL_UNREAD 255
typedef struct {
	uint64_t commits, undoings;
	int64_t old_rowid, new_rowid;
	int name_size, columns, old_size, new_size;
} fl_change;

// Why the progress handler, the commit hook or the allocator stopped a statement.
enum {
	FL_RUNNING, FL_DEADLINE, FL_IMPATIENT, FL_INTERRUPTED, FL_READ_ONLY, FL_ROLLED_BACK, FL_NO_MEMORY,
	FL_MUST_NOT_COMMIT
};

// The allocations that some work has made and not freed, or the first so many.
#define FL_MAX_NOTED 64
typedef struct {
	int count;
	struct {
		uintptr_t address;
		int size;
	} at[FL_MAX_NOTED];
} fl_footprint;

// What counters.c must know of a statement.
typedef struct {
	char counting; // it is an INSERT, UPDATE or DELETE
	char lost_rowid, lost_changes, lost_total; // see LostCounters
	char triggers_read; // one of its triggers may read those
} fl_terms;

typedef struct {
	sqlite3 *db;
	struct fl_block *blocks; // all that SQLite has allocated for it
	int cut; // db is in no state to be used: see cut.c
	uintptr_t self; // handles of the Go connection and of its main file
	uintptr_t file;
	void *owner; // that connection itself, pinned
	struct fl_lent *lent; // the cache of that file, if it is a Lender
	int borrows;          // and may be asked for pages
	int spills;           // its File is a Spiller, and so no Lender
	int built_in_jsonb; // see jsonb.c

	// The session, which outlives connections.
	int64_t last_rowid;
	int64_t changes;
	int64_t total_changes;

	// Limits. Times are in nanoseconds.
	int64_t memory_used;
	int64_t memory_limit;
	int64_t memory_borrowed; // from its Pool
	int64_t memory_allowed; // beyond this it asks its Account
	int64_t memory_refused; // the largest request that memory_limit has refused
	int64_t stack_limit;
	char *entered_at; // on the stack
	int64_t started;
	int64_t time_limit;
	int counts_work; // against that limit, and not waits
	int64_t ticks; // calls of the progress handler; the first sets started
	int impatient;
	int64_t patient_since, impatient_reads;
	int64_t metered_from; // by the thread's clock
	int paced, coarsely_paced;
	int64_t paced_at;
	int64_t paused;
	int read_only;
	int must_not_commit; // see refill.go
	int interrupted; // the only field that other threads write

	// The statement that is running, or ran last.
	uint64_t commits; // write transactions so far, even those that changed nothing
	uint64_t rollbacks; // of transactions, and to savepoints
	sqlite3_stmt *running;
	int wrote;       // it has written to the main file, and not just spilled
	int committing;  // it has begun to commit
	int rolled_back; // the whole transaction, on purpose or not
	int stopped;
	int watched, saw_smallest; // see smallest.go
	int rechecks; // see recheck.go
	int took_string; // SQLite has taken a name in double quotes for one: see quotes.go
	fl_terms terms;
	int position; // in its series; other threads read it
	int64_t changes_before; // SQLite's own counters when it began
	int64_t total_before;
	uint32_t scan_steps; // once it has ended
	int traced; // see fl_expect_flush
	int64_t rowid_before_flush;
	char step; // the first letter of the latest step of a trigger
	char step_counted; // one since the latest trigger began has set changes()
	int64_t no_row; // SQLite's last rowid while the session's is 0
	int recompiled; // how often SQLite has compiled it again
	int autocommit;
	int foreign_keys; // whether they were enforced when it began: VACUUM turns them off on its way
	fl_value *row;
	int row_width, row_capacity;

	// See observe.go. It is not observed while Flotilla's own SQL runs.
	int has_observer, observed, watching;
	uint64_t failures; // of statements
	uint8_t *changed;
	size_t changed_size, changed_capacity;

	fl_footprint *noting; // while it opens or compiles
} fl_conn;

// The connection that this thread is working for, which its allocations are charged to.
extern __thread fl_conn *fl_current;

// FL_SHIELD keeps the rest of a block from being cut short: see cut.c. Whatever SQLite calls needs
// it before it calls Go, or takes a lock as malloc does.
#define FL_SHIELD __attribute__((cleanup(fl_unshield), unused)) int shield = fl_shield()

extern __thread volatile sig_atomic_t fl_shields;
extern __thread volatile sig_atomic_t fl_asked; // to call fl_look once it has no shield

void fl_look(void);

static inline int fl_shield(void) {
	fl_shields++;
	__atomic_signal_fence(__ATOMIC_SEQ_CST);
	return 0;
}

static inline void fl_unshield(int *unused) {
	__atomic_signal_fence(__ATOMIC_SEQ_CST);
	if (!--fl_shields && fl_asked) fl_look();
}

int fl_install_cutter(void);
int fl_cuttable(fl_conn *c, int (*work)(void *), void *arg);
int fl_overdue(fl_conn *c);
int64_t fl_nanos(clockid_t clock);
void fl_free_blocks(fl_conn *c);
void fl_disown_blocks(fl_conn *c);

static inline void fl_enter(fl_conn *c) {
	fl_current = c;
	c->entered_at = __builtin_frame_address(0);
}

// fl_too_deep is explained in stack.c.
static inline int fl_too_deep(fl_conn *c) { return c->entered_at - (char *)__builtin_frame_address(0) > c->stack_limit; }

void fl_before_read(fl_conn *c);
int fl_progress(void *conn);
int fl_install_allocator(void);
void fl_release_memory(void);
int fl_install_vfs(void);
int fl_install_jsonb(sqlite3 *db);
int fl_load_value(fl_value *v, sqlite3_value *from);
fl_value fl_new_value(fl_conn *c, int column);
int fl_install_options(sqlite3 *db);
int fl_install_regexp(fl_conn *c);
void fl_watch(fl_conn *c, int on);
void fl_watch_write(fl_conn *c, int op, const char *table, sqlite3_int64 from, sqlite3_int64 to);
void fl_watch_written(void *conn, int op, const char *schema, const char *table, sqlite3_int64 rowid);
void fl_repay(fl_conn *c);
void fl_set_used(fl_conn *c, int64_t used);
int64_t fl_memory_in_use(void);
int fl_starve(fl_conn *c);
int fl_install_counters(fl_conn *c);
void fl_expect_flush(fl_conn *c);
void fl_load_counters(fl_conn *c);
void fl_save_counters(fl_conn *c, sqlite3_stmt *s);

int fl_init(void);
int fl_open(fl_conn *c, fl_footprint *made);
int fl_write_through(fl_conn *c, int on);
void fl_close(fl_conn *c);
void fl_discard(fl_conn *c);
void fl_drop_pages(fl_conn *c);
int fl_statements(fl_conn *c);
int fl_check_clock(fl_conn *c);
int fl_option(fl_conn *c, int option, int on);

typedef struct {
	int rc;
	int autoincrement;
	const char *collation;
} fl_metadata;

fl_metadata fl_column_metadata(fl_conn *c, const char *table, const char *column);

typedef struct {
	int rc;
	int used; // bytes of the text
	sqlite3_stmt *stmt;
} fl_prepared;

fl_prepared fl_prepare(fl_conn *c, const char *sql, int size, fl_footprint *made);
void fl_finalize(fl_conn *c, sqlite3_stmt *s);
// A statement of a series: see series.go.
typedef struct {
	uintptr_t stmt;
	int args_at, args, recompiled;
	fl_terms terms;

	// Once it has run.
	uint32_t scan_steps;
	int64_t changes, written, last_rowid, took;
} fl_record;

// These three are given their pointers as numbers, which cgo does not search for pointers into Go's heap.
int fl_start(uintptr_t conn, uintptr_t stmt, const uint8_t *args, int count);
int fl_run_series(uintptr_t conn, fl_record *series, int from, int to, const uint8_t *args);
int fl_step(uintptr_t conn, uintptr_t stmt);
void fl_abort(fl_conn *c, sqlite3_stmt *s);

#endif
