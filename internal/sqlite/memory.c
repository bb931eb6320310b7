// SQLite's allocator, which holds each connection to its limit and all of them to a budget.

#include <pthread.h>
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

#include "_cgo_export.h"
#include "bridge.h"

__thread fl_conn *fl_current;

// A connection's first STEP bytes are its own. The rest it borrows from its Pool, a STEP at a time.
#define STEP ((int64_t)4 << 20)

static int borrow(fl_conn *c, int64_t used) {
	FL_SHIELD;
	int64_t more = (used - c->memory_borrowed - 1) / STEP * STEP;
	if (!goBorrow(c->self, c->memory_borrowed, more)) return 0;
	c->memory_borrowed += more;
	return 1;
}

// fl_repay gives back what the connection no longer uses.
void fl_repay(fl_conn *c) {
	FL_SHIELD;
	int64_t needed = c->memory_used > 0 ? c->memory_used / STEP * STEP : 0;
	if (needed < c->memory_borrowed) {
		goRepay(c->self, c->memory_borrowed - needed);
		c->memory_borrowed = needed;
	}
}

// refuse stops the statement too. A virtual table may hide the failure, or give it another name.
static int refuse(fl_conn *c) {
	if (!c->stopped) c->stopped = FL_NO_MEMORY;
	return 0;
}

// fl_starve is for a refusal that is no doing of the statement's. It returns zero.
int fl_starve(fl_conn *c) {
	FL_SHIELD;
	if (!c) return 0;
	goNoMemory(c->self);
	return refuse(c);
}

// All connections' memory is counted too, in grains that are large enough to cost nothing.
#define COUNTED_BITS 16
static int64_t in_use;

int64_t fl_memory_in_use(void) { return __atomic_load_n(&in_use, __ATOMIC_RELAXED) << COUNTED_BITS; }

void fl_set_used(fl_conn *c, int64_t used) {
	int64_t more = (used >> COUNTED_BITS) - (c->memory_used >> COUNTED_BITS);
	if (more) __atomic_add_fetch(&in_use, more, __ATOMIC_RELAXED);
	c->memory_used = used;
}

__attribute__((noinline)) static int may_take(fl_conn *c, int64_t size) {
	FL_SHIELD;
	if (fl_too_deep(c)) return refuse(c);
	int64_t used = c->memory_used + size;
	if (used > STEP && used > c->memory_limit) {
		if (size > c->memory_refused) c->memory_refused = size;
		return refuse(c);
	}
	if (used > c->memory_allowed && !goReserve(c->self, used)) return fl_starve(c);
	if (used > STEP + c->memory_borrowed && !borrow(c, used)) return fl_starve(c);
	return 1;
}

static inline int charge(int64_t size) {
	fl_conn *c = fl_current;
	if (!c) return 1;
	int64_t used = c->memory_used + size;
	int is_free = size <= 0 || (used <= STEP && used <= c->memory_allowed && !fl_too_deep(c));
	if (!is_free && !may_take(c, size)) return 0;
	fl_set_used(c, used);
	return 1;
}

// Each allocation is preceded by its size, and by its place in its connection's list.
typedef struct fl_block {
	struct fl_block *next;
	struct fl_block **from; // what points to it, or null if it is in no list
	int64_t size;
} header;

static void link_at(header **from, header *h) {
	if (!(h->from = from)) return;
	if ((h->next = *from)) h->next->from = &h->next;
	*from = h;
}

static header **current_list(void) { return fl_current ? &fl_current->blocks : 0; }

// unlink_block returns where the block was.
static header **unlink_block(header *h) {
	if (h->from && (*h->from = h->next)) h->next->from = h->from;
	return h->from;
}

// fl_free_blocks is for a connection that SQLite cannot close. It shares no memory with others.
void fl_free_blocks(fl_conn *c) {
	FL_SHIELD;
	for (header *h; (h = c->blocks);) {
		c->blocks = h->next;
		free(h);
	}
}

// fl_disown_blocks lets what SQLite has failed to free outlive the connection.
void fl_disown_blocks(fl_conn *c) {
	for (header *h = c->blocks; h; h = h->next) h->from = 0;
}

// A transaction makes and frees some hundred small allocations: cursors, records, pieces of its
// journal. Each thread keeps the last that it freed, which are still in the processor's cache.
#define GRAIN 32
#define MAX_SMALL 4608
#define MAX_SPARE_BYTES (512 << 10) // beyond this they go back to malloc

typedef struct spare {
	struct spare *next;
} spare;

static __thread struct {
	spare *lists[MAX_SMALL / GRAIN + 1];
	int bytes;
	int registered; // with drop_spares
} spares;

static pthread_key_t spares_key;

static void drop_spares(void *unused) {
	for (int i = 0; i <= MAX_SMALL / GRAIN; i++) {
		for (spare *s; (s = spares.lists[i]);) {
			spares.lists[i] = s->next;
			free((header *)s - 1);
		}
	}
}

// noted returns a new allocation, after entering it in the footprint that is being taken, if any.
static inline void *noted(void *p, int size) {
	fl_footprint *f = fl_current ? fl_current->noting : 0;
	if (f && f->count < FL_MAX_NOTED) {
		f->at[f->count].address = (uintptr_t)p;
		f->at[f->count++].size = size;
	}
	return p;
}

static inline void unnote(void *p) {
	fl_footprint *f = fl_current ? fl_current->noting : 0;
	for (int i = f ? f->count : 0; i-- > 0;) {
		if (f->at[i].address == (uintptr_t)p) {
			f->at[i] = f->at[--f->count];
			return;
		}
	}
}

static int mem_roundup(int size) { return (size + GRAIN - 1) & -GRAIN; }

static int mem_size(void *p) { return ((header *)p - 1)->size; }

static void *mem_malloc(int size) {
	FL_SHIELD;
	size = mem_roundup(size);
	if (!charge(size)) return 0;
	spare *s = size <= MAX_SMALL ? spares.lists[size / GRAIN] : 0;
	if (s) {
		spares.lists[size / GRAIN] = s->next;
		spares.bytes -= size;
		link_at(current_list(), (header *)s - 1);
		return noted(s, size);
	}
	header *h = malloc(sizeof(header) + size);
	if (!h) {
		charge(-size);
		fl_starve(fl_current);
		return 0;
	}
	h->size = size;
	link_at(current_list(), h);
	return noted(h + 1, size);
}

static void mem_free(void *p) {
	FL_SHIELD;
	int size = mem_size(p);
	charge(-size);
	unnote(p);
	unlink_block((header *)p - 1);
	if (size > MAX_SMALL || spares.bytes + size > MAX_SPARE_BYTES) {
		free((header *)p - 1);
		return;
	}
	if (!spares.registered) spares.registered = !pthread_setspecific(spares_key, &spares);
	spare *s = p;
	s->next = spares.lists[size / GRAIN];
	spares.lists[size / GRAIN] = s;
	spares.bytes += size;
}

static void *mem_realloc(void *p, int size) {
	FL_SHIELD;
	size = mem_roundup(size);
	int growth = size - mem_size(p);
	if (!charge(growth)) return 0;
	unnote(p);
	header *old = (header *)p - 1, **place = unlink_block(old);
	header *h = realloc(old, sizeof(header) + size);
	link_at(place, h ? h : old);
	if (!h) {
		charge(-growth);
		fl_starve(fl_current);
		return 0;
	}
	h->size = size;
	return noted(h + 1, size);
}

void fl_release_memory(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}

static int mem_init(void *unused) {
	return pthread_key_create(&spares_key, drop_spares) ? SQLITE_ERROR : SQLITE_OK;
}

static void mem_shutdown(void *unused) {}

int fl_install_allocator(void) {
	static const sqlite3_mem_methods methods = {
		mem_malloc, mem_free, mem_realloc, mem_size, mem_roundup, mem_init, mem_shutdown,
	};
	return sqlite3_config(SQLITE_CONFIG_MALLOC, &methods);
}
