// Connections and statements. Whatever enters SQLite for a connection calls fl_enter first and
// clears fl_current last, because the goroutine may go on on another thread.

#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "_cgo_export.h"
#include "lent.h"

// The progress handler runs every TICK instructions.
#define TICK 100

// An impatient connection gives up after PATIENCE_CPU of work, or PATIENCE_WALL of waiting for the
// disk or the processor. Its thread's clock costs a system call, so is first read after METER_AFTER.
#define METER_AFTER 100000
#define PATIENCE_CPU 600000
#define PATIENCE_WALL 20000000
// Its first FREE_READS pages start neither clock. A lookup by key needs no more, and however slowly they come on a cold or
// overloaded node, to run it again on a snapshot would cost far more.
#define FREE_READS 12

// A paced connection calls goPace every PACE_NANOS. It looks at the time every PACE_TICKS.
#define PACE_NANOS 1000000
#define PACE_TICKS 16

// Until it has worked for a quarter of its time limit, it has at least LEAST_WAIT.
#define LEAST_WAIT 5000000000

#define MAX_LENGTH (64 << 20) // of a string, a blob, a row or a statement

#ifndef CLOCK_MONOTONIC_COARSE
#define CLOCK_MONOTONIC_COARSE CLOCK_MONOTONIC
#endif

int64_t fl_nanos(clockid_t clock) {
	struct timespec t;
	clock_gettime(clock, &t);
	return t.tv_sec * (int64_t)1000000000 + t.tv_nsec;
}

static void on_log(void *unused, int code, const char *message) {
	static const char warning[] = "double-quoted string literal";
	if (fl_current && !strncmp(message, warning, sizeof warning - 1)) fl_current->took_string = 1;
}

int fl_init(void) {
	int rc = sqlite3_config(SQLITE_CONFIG_MULTITHREAD);
	if (!rc) rc = sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
	if (!rc) rc = sqlite3_config(SQLITE_CONFIG_LOG, on_log, NULL);
	if (!rc) rc = sqlite3_config(SQLITE_CONFIG_URI, 0);
	if (!rc) rc = sqlite3_config(SQLITE_CONFIG_PAGECACHE, NULL, 0, 0); // no pages in advance
	if (!rc) rc = sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0); // a thread's spares are warmer
	if (!rc) rc = fl_install_allocator();
	if (!rc) rc = fl_install_cutter();
	if (!rc) rc = fl_install_cache();
	if (!rc) rc = sqlite3_initialize();
	return rc ? rc : fl_install_vfs();
}

static int out_of_patience(fl_conn *c) {
	if (!c->impatient || c->wrote || c->committing) return 0;
	int64_t now = fl_nanos(CLOCK_MONOTONIC);
	if (!c->patient_since) c->patient_since = now;
	int64_t elapsed = now - c->patient_since;
	if (elapsed > METER_AFTER && !c->metered_from) c->metered_from = fl_nanos(CLOCK_THREAD_CPUTIME_ID);
	if (elapsed < METER_AFTER + PATIENCE_CPU) return 0;
	return elapsed > PATIENCE_WALL ||
		fl_nanos(CLOCK_THREAD_CPUTIME_ID) - c->metered_from > PATIENCE_CPU;
}

// pace lets Go pause or stop the statement. Pauses can as much as double its time limit.
static void pace(fl_conn *c) {
	FL_SHIELD;
	int64_t now = fl_nanos(CLOCK_MONOTONIC);
	if (now - c->paced_at < PACE_NANOS) return;
	if (goPace(c->self)) c->stopped = FL_INTERRUPTED;
	c->paced_at = fl_nanos(CLOCK_MONOTONIC);
	c->paused += c->paced_at - now;
	if (c->paused > c->time_limit) c->paused = c->time_limit;
}

// pace_coarsely is pace at each step of the coarse clock, which most calls never see. Go keeps the time.
static void pace_coarsely(fl_conn *c) {
	if (!c->coarsely_paced || !c->time_limit || fl_nanos(CLOCK_MONOTONIC_COARSE) == c->paced_at) return;
	FL_SHIELD;
	if (goPace(c->self)) c->stopped = FL_INTERRUPTED;
	c->paced_at = fl_nanos(CLOCK_MONOTONIC_COARSE);
}

// fl_before_read stands in for the progress handler, which one instruction such as count(*) can keep
// waiting for a whole table.
void fl_before_read(fl_conn *c) {
	if (c->stopped || !c->running) return;
	if (c->paced) pace(c);
	if (c->impatient && ++c->impatient_reads > FREE_READS && out_of_patience(c)) c->stopped = FL_IMPATIENT;
	if (!c->stopped && c->paced) c->stopped = fl_overdue(c);
	if (c->stopped) sqlite3_interrupt(c->db);
}

// fl_overdue returns why the connection must not go on, or zero. A signal handler calls it.
int fl_overdue(fl_conn *c) {
	if (__atomic_load_n(&c->interrupted, __ATOMIC_RELAXED)) return FL_INTERRUPTED;
	if (!c->time_limit || !c->ticks) return 0;
	int64_t elapsed = fl_nanos(CLOCK_MONOTONIC_COARSE) - c->started - c->paused;
	if (elapsed <= c->time_limit) return 0;
	if (c->counts_work) return fl_nanos(CLOCK_THREAD_CPUTIME_ID) - c->metered_from > c->time_limit ? FL_DEADLINE : 0;
	if (c->impatient && !c->wrote) return FL_IMPATIENT; // it has waited, not worked
	int starved = c->paced && fl_nanos(CLOCK_THREAD_CPUTIME_ID) - c->metered_from < c->time_limit / 4;
	return starved && elapsed < LEAST_WAIT ? 0 : FL_DEADLINE;
}

// fl_progress is the progress handler. A function that works for long calls it too.
int fl_progress(void *arg) {
	fl_conn *c = arg;
	// SQLite asks once more after it has committed, and would report the commit as interrupted.
	// But a statement can also commit on its way, through another that it runs.
	if (c->wrote && !sqlite3_stmt_busy(c->running)) return 0;
	if (c->stopped) return 1;
	if (c->ticks++ == 0) {
		c->started = fl_nanos(CLOCK_MONOTONIC_COARSE);
		if (c->paced || c->counts_work) c->metered_from = fl_nanos(CLOCK_THREAD_CPUTIME_ID);
		if (c->coarsely_paced) c->paced_at = c->started;
	} else {
		pace_coarsely(c);
		if (c->stopped) return 1;
	}
	int why = fl_overdue(c);
	if (why) {
		c->stopped = why;
	} else if (c->running && out_of_patience(c)) {
		c->stopped = FL_IMPATIENT;
	} else if (c->paced && c->ticks % PACE_TICKS == 0) {
		pace(c);
	}
	return c->stopped;
}

// on_commit refuses the writes that hide in a statement which claims to be read-only, and those of
// a statement that went on after it was stopped or its transaction had ended.
static int on_commit(void *arg) {
	fl_conn *c = arg;
	if (!c->stopped && c->read_only) c->stopped = FL_READ_ONLY;
	if (!c->stopped && c->rolled_back) c->stopped = FL_ROLLED_BACK;
	if (!c->stopped && c->must_not_commit) c->stopped = FL_MUST_NOT_COMMIT;
	if (!c->stopped) c->commits++, c->committing = 1;
	return c->stopped;
}

static void on_rollback(void *arg) {
	fl_conn *c = arg;
	c->rolled_back = 1;
	c->rollbacks++;
}

// may_be_hidden spares the reads of all other columns a call to Go: see hidden.go and private.go.
static int may_be_hidden(const char *table, const char *column) {
	static const char *const names[] = {"block", "term", "root", "data", "record"};
	for (int i = 0; i < sizeof names / sizeof *names; i++) {
		if (!sqlite3_stricmp(column, names[i])) return 1;
	}
	return !sqlite3_stricmp(table, "pragma_data_version");
}

static int on_authorize(
	void *arg, int action, const char *a, const char *b, const char *schema, const char *trigger
) {
	switch (action) {
	case SQLITE_READ:
		if (may_be_hidden(a, b)) break;
		return SQLITE_OK;
	case SQLITE_SELECT:
		if (trigger) break; // see joins.go
	case SQLITE_RECURSIVE:
	case SQLITE_TRANSACTION:
	case SQLITE_SAVEPOINT:
		return SQLITE_OK;
	case SQLITE_INSERT:
		if (((fl_conn *)arg)->running) fl_expect_flush(arg);
	}
	FL_SHIELD;
	uintptr_t self = ((fl_conn *)arg)->self;
	return goAuthorize(self, action, (char *)a, (char *)b, (char *)schema, (char *)trigger);
}

static int confine(fl_conn *c) {
	sqlite3 *db = c->db;
	sqlite3_limit(db, SQLITE_LIMIT_LENGTH, MAX_LENGTH);
	sqlite3_limit(db, SQLITE_LIMIT_SQL_LENGTH, MAX_LENGTH);
	sqlite3_limit(db, SQLITE_LIMIT_ATTACHED, 1); // for VACUUM
	sqlite3_limit(db, SQLITE_LIMIT_WORKER_THREADS, 0);
	sqlite3_limit(db, SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 5000);
	sqlite3_progress_handler(db, TICK, fl_progress, c);
	sqlite3_commit_hook(db, on_commit, c);
	sqlite3_rollback_hook(db, on_rollback, c);

	int rc = sqlite3_set_authorizer(db, on_authorize, c);
	if (!rc) rc = sqlite3_db_config(db, SQLITE_DBCONFIG_DEFENSIVE, 1, NULL);
	if (!rc) rc = sqlite3_db_config(db, SQLITE_DBCONFIG_ENABLE_LOAD_EXTENSION, 0, NULL);
	if (!rc) rc = sqlite3_db_config(db, SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, 0, NULL);
	if (!rc) rc = sqlite3_db_config(db, SQLITE_DBCONFIG_ENABLE_FKEY, 1, NULL);
	// One shows other sessions' statements and the other writes raw pages.
	if (!rc) rc = sqlite3_create_module(db, "sqlite_stmt", 0, 0);
	if (!rc) rc = sqlite3_create_module(db, "sqlite_dbpage", 0, 0);
	return rc;
}

int fl_open(fl_conn *c, fl_footprint *made) {
	fl_enter(c);
	sqlite3 *db;
	c->noting = made;
	int rc = sqlite3_open_v2("main", &db, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, "flotilla");
	c->noting = 0;
	c->db = db; // from now on the VFS opens no file by name
	c->autocommit = 1;
	if (!rc) rc = fl_install_counters(c);
	if (!rc && !c->built_in_jsonb) rc = fl_install_jsonb(db);
	if (!rc) rc = fl_install_options(db);
	if (!rc) rc = fl_install_regexp(c);
	if (!rc) rc = confine(c);
	fl_current = 0;
	return rc;
}

void fl_close(fl_conn *c) {
	fl_enter(c);
	sqlite3_close(c->db);
	fl_current = 0;
	fl_disown_blocks(c);
	fl_set_used(c, 0);
	fl_repay(c);
	free(c->row);
	free(c->changed);
	free(c);
}

// fl_discard frees SQLite's connection without asking SQLite. fl_open must follow.
void fl_discard(fl_conn *c) {
	fl_free_blocks(c);
	c->db = 0;
	c->lent = 0;
	c->running = 0;
	c->cut = c->stopped = 0;
	fl_set_used(c, 0);
	fl_repay(c);
}

void fl_drop_pages(fl_conn *c) {
	fl_enter(c);
	sqlite3_db_release_memory(c->db);
	if (c->memory_borrowed) fl_repay(c);
	fl_current = 0;
}

int fl_statements(fl_conn *c) {
	int count = 0;
	for (sqlite3_stmt *s = 0; (s = sqlite3_next_stmt(c->db, s));) count++;
	return count;
}

// differs is for PRAGMA journal_mode, which fails only by answering with another mode.
static int differs(void *wanted, int columns, char **row, char **names) {
	return sqlite3_stricmp(row[0], wanted);
}

// fl_write_through has changed pages go to the file early and unjournalled, or ends that. It must
// not be stopped, and a defensive connection would refuse it.
int fl_write_through(fl_conn *c, int on) {
	fl_enter(c);
	sqlite3_progress_handler(c->db, 0, 0, 0);
	sqlite3_db_config(c->db, SQLITE_DBCONFIG_DEFENSIVE, 0, NULL);
	const char *pragmas = on ? "PRAGMA journal_mode = OFF; PRAGMA cache_spill = ON"
				 : "PRAGMA journal_mode = MEMORY; PRAGMA cache_spill = OFF";
	int rc = sqlite3_exec(c->db, pragmas, differs, on ? "off" : "memory", 0);
	sqlite3_db_config(c->db, SQLITE_DBCONFIG_DEFENSIVE, 1, NULL);
	sqlite3_progress_handler(c->db, TICK, fl_progress, c);
	fl_current = 0;
	return rc;
}

// fl_option sets a flag of sqlite3_db_config unless on is negative, and returns it.
int fl_option(fl_conn *c, int option, int on) {
	sqlite3_db_config(c->db, option, on, &on);
	return on;
}

fl_metadata fl_column_metadata(fl_conn *c, const char *table, const char *column) {
	fl_enter(c);
	fl_metadata m;
	m.rc = sqlite3_table_column_metadata(
		c->db, "main", table, column, 0, &m.collation, 0, 0, &m.autoincrement);
	fl_current = 0;
	return m;
}

// begin forgets the last statement.
static void begin(fl_conn *c, sqlite3_stmt *s) {
	c->running = s;
	c->wrote = c->committing = c->rolled_back = c->stopped = 0;
	c->foreign_keys = fl_option(c, SQLITE_DBCONFIG_ENABLE_FKEY, -1);
}

int fl_check_clock(fl_conn *c) {
	begin(c, 0);
	if (!fl_progress(c) && out_of_patience(c)) c->stopped = FL_IMPATIENT;
	if (!c->stopped && c->paced) pace(c);
	return c->stopped;
}

typedef struct {
	sqlite3 *db;
	const char *sql, *tail;
	int size;
	sqlite3_stmt *stmt;
} compilation;

static int compile(void *arg) {
	compilation *x = arg;
	return sqlite3_prepare_v2(x->db, x->sql, x->size, &x->stmt, &x->tail);
}

fl_prepared fl_prepare(fl_conn *c, const char *sql, int size, fl_footprint *made) {
	fl_enter(c);
	begin(c, 0);
	c->took_string = 0;
	fl_prepared p = {0};
	compilation x = {.db = c->db, .sql = sql, .tail = sql, .size = size};
	c->noting = made;
	p.rc = fl_progress(c) ? SQLITE_INTERRUPT : fl_cuttable(c, compile, &x);
	c->noting = 0;
	p.stmt = x.stmt;
	p.used = x.tail - sql;
	c->autocommit = sqlite3_get_autocommit(c->db);
	fl_repay(c);
	fl_current = 0;
	return p;
}

void fl_finalize(fl_conn *c, sqlite3_stmt *s) {
	fl_enter(c);
	if (c->running == s) c->running = 0;
	sqlite3_finalize(s);
	fl_current = 0;
}

// bind reads what Stmt.Bind wrote: for each argument a type, eight bytes, and any content.
static int bind(sqlite3_stmt *s, const uint8_t *p, int count) {
	int rc = SQLITE_OK;
	for (int i = 1; i <= count && !rc; i++) {
		int type = *p;
		union {
			int64_t integer;
			double real;
		} word;
		memcpy(&word, p + 1, 8);
		p += 9;
		switch (type) {
		case SQLITE_INTEGER:
			rc = sqlite3_bind_int64(s, i, word.integer);
			break;
		case SQLITE_FLOAT:
			rc = sqlite3_bind_double(s, i, word.real);
			break;
		case SQLITE_TEXT:
			rc = sqlite3_bind_text(s, i, (const char *)p, word.integer, SQLITE_TRANSIENT);
			p += word.integer;
			break;
		case SQLITE_BLOB:
			rc = sqlite3_bind_blob(s, i, p, word.integer, SQLITE_TRANSIENT);
			p += word.integer;
			break;
		}
	}
	return rc;
}

// fl_load_value reports whether there was memory for it. A value needs no protection on one thread.
int fl_load_value(fl_value *v, sqlite3_value *from) {
	switch (v->type = sqlite3_value_type(from)) {
	case SQLITE_INTEGER:
		v->integer = sqlite3_value_int64(from);
		break;
	case SQLITE_FLOAT:
		v->real = sqlite3_value_double(from);
		break;
	case SQLITE_TEXT:
		v->bytes = sqlite3_value_text(from);
		v->size = sqlite3_value_bytes(from);
		return v->bytes != 0;
	case SQLITE_BLOB:
		v->size = sqlite3_value_bytes(from);
		v->bytes = sqlite3_value_blob(from);
		return v->bytes || !v->size;
	}
	return 1;
}

static int load_row(fl_conn *c, sqlite3_stmt *s) {
	int count = c->row_width = sqlite3_column_count(s);
	if (count > c->row_capacity) {
		fl_value *row = realloc(c->row, count * sizeof(fl_value));
		if (!row) {
			fl_starve(c);
			return SQLITE_NOMEM;
		}
		c->row = row;
		c->row_capacity = count;
	}
	for (int i = 0; i < count; i++) {
		if (!fl_load_value(&c->row[i], sqlite3_column_value(s, i))) return SQLITE_NOMEM;
	}
	return SQLITE_ROW;
}

// finish leaves the statement ready to run again, with its error still on the connection.
static void finish(fl_conn *c, sqlite3_stmt *s) {
	// Resetting a write that has rows left would commit it. An EXPLAIN of one has written nothing.
	if (sqlite3_stmt_busy(s) && !sqlite3_stmt_readonly(s) && !sqlite3_stmt_isexplain(s)) {
		sqlite3_interrupt(c->db);
		sqlite3_step(s);
	}
	sqlite3_reset(s);
	sqlite3_clear_bindings(s);
	fl_save_counters(c, s);
	c->scan_steps = sqlite3_stmt_status(s, SQLITE_STMTSTATUS_FULLSCAN_STEP, 1);
	c->autocommit = sqlite3_get_autocommit(c->db);
	if (c->memory_borrowed) fl_repay(c);
}

static int run(void *s) { return sqlite3_step(s); }

static int step(fl_conn *c, sqlite3_stmt *s) {
	int rc = fl_cuttable(c, run, s);
	if (c->cut) return rc;
	// A virtual table runs statements of its own, and may take their interruption for an answer.
	if (c->stopped) rc = SQLITE_INTERRUPT;
	if (rc == SQLITE_ROW) rc = load_row(c, s);
	if (rc != SQLITE_ROW) finish(c, s);
	return rc;
}

// fl_start binds the arguments and takes the first step. Any result but SQLITE_ROW ends the
// statement.
int fl_start(uintptr_t conn, uintptr_t stmt, const uint8_t *args, int count) {
	fl_conn *c = (fl_conn *)conn;
	sqlite3_stmt *s = (sqlite3_stmt *)stmt;
	fl_enter(c);
	begin(c, s);
	fl_load_counters(c);
	int rc = fl_progress(c) ? SQLITE_INTERRUPT : bind(s, args, count);
	if (rc) {
		sqlite3_clear_bindings(s);
	} else {
		if (c->watched) fl_watch(c, 1);
		rc = step(c, s); // the first makes all of a statement's changes
		if (c->watched && !c->cut) fl_watch(c, 0);
	}
	if (!c->cut) c->recompiled = sqlite3_stmt_status(s, SQLITE_STMTSTATUS_REPREPARE, 0);
	fl_current = 0;
	return rc;
}

// fl_run_series returns the result of the first statement that is not simply done, or else of the last.
int fl_run_series(uintptr_t conn, fl_record *series, int from, int to, const uint8_t *args) {
	fl_conn *c = (fl_conn *)conn;
	int64_t lap = fl_nanos(CLOCK_MONOTONIC);
	for (int i = from;; i++) {
		fl_record *r = &series[i];
		__atomic_store_n(&c->position, i, __ATOMIC_RELAXED);
		int64_t total = c->total_changes;
		c->terms = r->terms;
		int rc = fl_start(conn, r->stmt, args + r->args_at, r->args);
		r->scan_steps = c->scan_steps;
		r->changes = c->changes;
		r->written = c->total_changes - total;
		r->last_rowid = c->last_rowid;
		lap += r->took = fl_nanos(CLOCK_MONOTONIC) - lap;
		if (i + 1 == to || rc != SQLITE_DONE || c->rolled_back || c->recompiled != r->recompiled) return rc;
	}
}

int fl_step(uintptr_t conn, uintptr_t stmt) {
	fl_conn *c = (fl_conn *)conn;
	fl_enter(c);
	int rc = step(c, (sqlite3_stmt *)stmt);
	fl_current = 0;
	return rc;
}

void fl_abort(fl_conn *c, sqlite3_stmt *s) {
	fl_enter(c);
	finish(c, s);
	fl_current = 0;
}
