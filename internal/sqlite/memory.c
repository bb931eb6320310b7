// SQLite's allocator, which holds each connection to its limit and all of them to a budget.

#include <stdlib.h>

#include "bridge.h"

__thread fl_conn *fl_current;

// A connection's first STEP bytes are its own. The rest it borrows, a STEP at a time, from what
// all connections share. When that is spent, whoever asks for more gets SQLITE_NOMEM.
#define STEP ((int64_t)4 << 20)
static int64_t budget = (int64_t)1 << 30;

static int borrow(fl_conn *c, int64_t used) {
	int64_t more = (used - c->memory_borrowed - 1) / STEP * STEP;
	if (__atomic_sub_fetch(&budget, more, __ATOMIC_RELAXED) < 0) {
		__atomic_add_fetch(&budget, more, __ATOMIC_RELAXED);
		return 0;
	}
	c->memory_borrowed += more;
	return 1;
}

// fl_repay gives back what the connection no longer uses.
void fl_repay(fl_conn *c) {
	int64_t needed = c->memory_used > 0 ? c->memory_used / STEP * STEP : 0;
	if (needed < c->memory_borrowed) {
		__atomic_add_fetch(&budget, c->memory_borrowed - needed, __ATOMIC_RELAXED);
		c->memory_borrowed = needed;
	}
}

static int charge(int64_t size) {
	fl_conn *c = fl_current;
	if (!c) return 1;
	int64_t used = c->memory_used + size;
	if (size > 0 && used > STEP) {
		if (used > c->memory_limit) return 0;
		if (used > STEP + c->memory_borrowed && !borrow(c, used)) return 0;
	}
	c->memory_used = used;
	return 1;
}

// Each allocation is preceded by its size.
typedef int64_t header;

static int mem_roundup(int size) { return (size + 7) & ~7; }

static int mem_size(void *p) { return ((header *)p)[-1]; }

static void *mem_malloc(int size) {
	if (!charge(size)) return 0;
	header *h = malloc(sizeof(header) + size);
	if (!h) {
		charge(-size);
		return 0;
	}
	*h = size;
	return h + 1;
}

static void mem_free(void *p) {
	charge(-mem_size(p));
	free((header *)p - 1);
}

static void *mem_realloc(void *p, int size) {
	int growth = size - mem_size(p);
	if (!charge(growth)) return 0;
	header *h = realloc((header *)p - 1, sizeof(header) + size);
	if (!h) {
		charge(-growth);
		return 0;
	}
	*h = size;
	return h + 1;
}

static int mem_init(void *unused) { return SQLITE_OK; }

static void mem_shutdown(void *unused) {}

int fl_install_allocator(void) {
	static const sqlite3_mem_methods methods = {
		mem_malloc, mem_free, mem_realloc, mem_size, mem_roundup, mem_init, mem_shutdown,
	};
	return sqlite3_config(SQLITE_CONFIG_MALLOC, &methods);
}
