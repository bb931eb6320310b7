// SQLite looks for an interruption only where its program jumps. One function, a long expression or
// a virtual table can work for hours in between. So a call into SQLite that goes on after its
// connection's time or patience is up, or after an interruption, is cut short: a signal makes its thread
// jump out. Nothing can be done with SQLite's connection then, so cut.go frees it and opens another.
//
// That is safe because the jump leaves behind nothing but the connection's own memory, which
// memory.c has a list of. It is never made
//   - under FL_SHIELD, which covers Go, malloc and SQLite's global mutexes, or
//   - once the statement has begun to write its own commit to the File.

#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <time.h>

#include "bridge.h"

#define SIGNAL SIGVTALRM // which Go has no use for
#define LOOK_EVERY 50000000 // nanoseconds
#define GRACE 25000000 // of work, in which SQLite can still stop by itself

typedef struct {
	fl_conn *conn;
	sigjmp_buf out;
	int64_t late_since; // by the thread's clock
} call;

typedef struct thread {
	call *volatile call;
	volatile uint64_t calls;
	volatile sig_atomic_t *shields, *asked; // set once it is in the list

	// These belong to threads_lock.
	pthread_t id;
	uint64_t calls_seen;
	struct thread *next;
} thread;

__thread volatile sig_atomic_t fl_shields, fl_asked;
static __thread thread self;

static pthread_mutex_t threads_lock = PTHREAD_MUTEX_INITIALIZER;
static thread *threads;
static pthread_key_t thread_key;

// A query can commit on its way, as FTS4's optimize() does, and then go on for hours. Any other
// statement that has written to the File is about to end.
static int is_ending(fl_conn *c) {
	sqlite3_stmt *s = c->running;
	return c->wrote && !(s && sqlite3_stmt_readonly(s) && sqlite3_column_count(s));
}

// fl_look cuts the thread's call short if it is time to.
void fl_look(void) {
	if (fl_shields) return;
	fl_asked = 0;
	call *k = self.call;
	if (!k || is_ending(k->conn)) return;
	int why = fl_overdue(k->conn);
	if (!why && k->conn->impatient && k->conn->running && !k->conn->wrote) why = FL_IMPATIENT;
	int64_t worked = fl_nanos(CLOCK_THREAD_CPUTIME_ID);
	if (!why || !k->late_since) {
		k->late_since = why ? worked : 0;
	} else if (worked - k->late_since > GRACE) {
		self.call = 0;
		k->conn->stopped = why;
		siglongjmp(k->out, 1);
	}
}

static void on_signal(int unused) { fl_look(); }

// watch asks the threads to look that are in the same call as last time. They judge for
// themselves, so what it reads may be stale.
static void *watch(void *unused) {
	for (;;) {
		nanosleep(&(struct timespec){.tv_nsec = LOOK_EVERY}, 0);
		pthread_mutex_lock(&threads_lock);
		for (thread *t = threads; t; t = t->next) {
			if (t->call && t->calls == t->calls_seen) {
				*t->asked = 1;
				if (!*t->shields) pthread_kill(t->id, SIGNAL);
			}
			t->calls_seen = t->calls;
		}
		pthread_mutex_unlock(&threads_lock);
	}
	return 0;
}

static void enlist(void) {
	if (pthread_setspecific(thread_key, &self)) return;
	sigset_t ours;
	sigemptyset(&ours);
	sigaddset(&ours, SIGNAL);
	pthread_sigmask(SIG_UNBLOCK, &ours, 0);
	pthread_mutex_lock(&threads_lock);
	self.id = pthread_self();
	self.shields = &fl_shields;
	self.asked = &fl_asked;
	self.next = threads;
	threads = &self;
	pthread_mutex_unlock(&threads_lock);
}

static void delist(void *ending) {
	pthread_mutex_lock(&threads_lock);
	thread **at = &threads;
	while (*at != ending) at = &(*at)->next;
	*at = (*at)->next;
	pthread_mutex_unlock(&threads_lock);
}

// fl_cuttable returns what work does. Or it cuts work short, sets c->cut, and returns
// SQLITE_INTERRUPT.
int fl_cuttable(fl_conn *c, int (*work)(void *), void *arg) {
	if (!self.shields) enlist();
	// Go may have been called by another connection. Or it has panicked there, and never returned.
	call *const outer = self.call;
	const int shields = fl_shields;
	call k;
	k.conn = c;
	k.late_since = 0;
	int rc;
	if (sigsetjmp(k.out, 0)) {
		c->cut = 1;
		rc = SQLITE_INTERRUPT;
	} else {
		self.calls++;
		__atomic_signal_fence(__ATOMIC_SEQ_CST);
		self.call = &k;
		fl_shields = 0;
		rc = work(arg);
	}
	fl_shields = shields;
	self.call = outer;
	return rc;
}

static sqlite3_mutex_methods mutexes; // SQLite's own

static void mutex_enter(sqlite3_mutex *m) {
	fl_shield();
	mutexes.xMutexEnter(m);
}

static int mutex_try(sqlite3_mutex *m) {
	fl_shield();
	int rc = mutexes.xMutexTry(m);
	if (rc) fl_unshield(0);
	return rc;
}

static void mutex_leave(sqlite3_mutex *m) {
	mutexes.xMutexLeave(m);
	fl_unshield(0);
}

static int shield_mutexes(void) {
	sqlite3_mutex_alloc(SQLITE_MUTEX_STATIC_MAIN); // which makes SQLite choose its methods
	int rc = sqlite3_config(SQLITE_CONFIG_GETMUTEX, &mutexes);
	sqlite3_mutex_methods shielded = mutexes;
	shielded.xMutexEnter = mutex_enter;
	shielded.xMutexTry = mutex_try;
	shielded.xMutexLeave = mutex_leave;
	return rc ? rc : sqlite3_config(SQLITE_CONFIG_MUTEX, &shielded);
}

#ifdef __linux__
// FTS3 sorts its terms, and glibc's qsort calls malloc. cut.go has the linker send it here.
void __real_qsort(void *, size_t, size_t, int (*)(const void *, const void *));

void __wrap_qsort(void *p, size_t count, size_t size, int (*compare)(const void *, const void *)) {
	FL_SHIELD;
	__real_qsort(p, count, size, compare);
}
#endif

int fl_install_cutter(void) {
	// Go's stacks have no room for a handler, and the jump does not restore the signal mask.
	struct sigaction action = {
		.sa_handler = on_signal, .sa_flags = SA_ONSTACK | SA_NODEFER | SA_RESTART,
	};
	sigemptyset(&action.sa_mask);
	if (sigaction(SIGNAL, &action, 0) || pthread_key_create(&thread_key, delist)) return SQLITE_ERROR;

	sigset_t all, before; // the process's signals are for Go's threads
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &before);
	pthread_t watcher;
	int failed = pthread_create(&watcher, 0, watch, 0);
	pthread_sigmask(SIG_SETMASK, &before, 0);
	return failed ? SQLITE_ERROR : shield_mutexes();
}
