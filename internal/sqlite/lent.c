// The page cache of a connection whose File is a Lender: some slots for lent pages, in front of SQLite's own.
//
// All that matters is that a slot stops being shared before SQLite changes it. SQLite journals a page first,
// with these exceptions:
//   - It clears a free page that it takes into use, as it fetches that: see may_be_cleared.
//   - It clears the first page when it resets its cache, after looking that up.
//   - VACUUM has no journal, and auto_vacuum moves pages. lent.go lends nothing for those.

#include <stddef.h>
#include <string.h>

#include "_cgo_export.h"
#include "lent.h"

#define BIT(slot) ((fl_slots)1 << (slot))

static sqlite3_pcache_methods2 stock;

// The handle of such a cache is odd. Any other is SQLite's own.
static fl_lent *lent_of(sqlite3_pcache *cache) { return (uintptr_t)cache & 1 ? (fl_lent *)((char *)cache - 1) : 0; }

static sqlite3_pcache *rest_of(sqlite3_pcache *cache) { return lent_of(cache) ? lent_of(cache)->rest : cache; }

static void number(fl_lent *l, int i, uint32_t no) {
	l->no[i] = no;
	l->hints[(uint8_t)no] = i;
	if (no > l->highest) l->highest = no;
}

// search has no branch in its loop, so the compiler compares many at once.
__attribute__((noinline)) static int search(fl_lent *l, uint32_t no) {
	int found = 0;
	for (int i = 0; i < FL_SLOTS; i++) found |= -(l->no[i] == no) & (i + 1);
	if (found) l->hints[(uint8_t)no] = found - 1;
	return found - 1;
}

// find returns the slot of a page, or -1.
static inline int find(fl_lent *l, uint32_t no) {
	int i = l->hints[(uint8_t)no];
	return l->no[i] == no ? i : search(l, no);
}

static int slot_of(fl_lent *l, sqlite3_pcache_page *page) {
	return l && (uintptr_t)page - (uintptr_t)l->slots < sizeof l->slots ? (fl_slot *)page - l->slots : -1;
}

static int slot_at(fl_lent *l, uint32_t no, const void *image) {
	int i = find(l, no);
	return i >= 0 && l->image[i] == (uintptr_t)image ? i : -1;
}

// unshare returns the copy that the Lender has made for itself, if it had to.
static const void *unshare(fl_lent *l, int i) {
	if (!(l->shared & BIT(i))) return 0;
	FL_SHIELD;
	l->shared &= ~BIT(i);
	return (const void *)goUnshare(l->conn->owner, i);
}

// SQLite lowers the header's count of free pages before it fetches one to clear it. The count is still not
// zero then, since the page that listed this one is free too.
static int may_be_cleared(fl_lent *l) { return l->header && memcmp(l->header + 36, "\0\0\0\0", 4); }

static int borrow(fl_lent *l, uint32_t no) {
	FL_SHIELD;
	fl_slots idle = ~(l->pinned | l->journalled | l->written);
	if (!idle) return -1;
	int i;
	if (idle & ~l->borrowed) {
		i = __builtin_ctzll(idle & ~l->borrowed);
	} else {
		while (i = l->hand++ % FL_SLOTS, !(idle & ~l->spared & BIT(i))) l->spared &= ~BIT(i);
	}
	l->no[i] = 0;
	l->borrowed &= ~BIT(i);
	l->shared &= ~BIT(i);
	if (!(l->image[i] = goLend(l->conn->owner, i, no))) return -1;
	number(l, i, no);
	l->borrowed |= BIT(i);
	l->shared |= BIT(i);
	l->pinned |= BIT(i);
	l->used |= BIT(i);
	l->used_before &= ~BIT(i);
	l->spared &= ~BIT(i);
	l->slots[i].page = (sqlite3_pcache_page){(void *)l->image[i], l->slots[i].extra};
	l->slots[i].extra[0] = 0;
	return i;
}

// A visit reads each page through at its first use, unless the last one used that too and did not change it.
// A prefetch would not do: see prefetch.Read.
static void note_use(fl_lent *l, int i) {
	l->spared |= BIT(i);
	if (l->used & BIT(i)) return;
	l->used |= BIT(i);
	if (l->used_before & ~l->changed_before & BIT(i)) return;
	for (int at = 0; at < FL_PAGE; at += 64) (void)*(volatile char *)(l->image[i] + at);
}

static sqlite3_pcache_page *cache_fetch(sqlite3_pcache *cache, unsigned no, int create) {
	fl_lent *l = lent_of(cache);
	if (!l) return stock.xFetch(cache, no, create);
	int i = find(l, no);
	if (i >= 0) {
		if (may_be_cleared(l) || (no == 1 && !create)) unshare(l, i);
		note_use(l, i);
		l->pinned |= BIT(i);
		return &l->slots[i].page;
	}
	sqlite3_pcache_page *page = l->has_rest ? stock.xFetch(l->rest, no, 0) : 0;
	if (page || !create) return page;
	// Once the header has changed, the page may be a new one or a free one.
	if (l->conn->borrows && !l->header && (i = borrow(l, no)) >= 0) return &l->slots[i].page;
	l->has_rest = 1;
	return stock.xFetch(l->rest, no, create);
}

static void cache_unpin(sqlite3_pcache *cache, sqlite3_pcache_page *page, int discard) {
	fl_lent *l = lent_of(cache);
	int i = slot_of(l, page);
	if (i < 0) return stock.xUnpin(rest_of(cache), page, discard);
	l->pinned &= ~BIT(i);
	if (discard) l->no[i] = 0;
}

// A B-tree sorts the pages that it has balanced by swapping their numbers. SQLite has dropped any page numbered to.
static void cache_rekey(sqlite3_pcache *cache, sqlite3_pcache_page *page, unsigned from, unsigned to) {
	fl_lent *l = lent_of(cache);
	int i = slot_of(l, page);
	if (i < 0) return stock.xRekey(rest_of(cache), page, from, to);
	unshare(l, i);
	number(l, i, to);
}

static void cache_truncate(sqlite3_pcache *cache, unsigned first) {
	fl_lent *l = lent_of(cache);
	if (l && l->highest >= first) {
		for (int i = 0; i < FL_SLOTS; i++) {
			if (l->no[i] >= first) cache_unpin(cache, &l->slots[i].page, 1);
		}
		l->highest = first ? first - 1 : 0;
	}
	if (!l || l->has_rest) stock.xTruncate(rest_of(cache), first);
}

// The main file's is the one cache that a connection makes as it opens.
static sqlite3_pcache *cache_create(int size, int extra, int purgeable) {
	fl_conn *c = fl_current;
	sqlite3_pcache *rest = stock.xCreate(size, extra, purgeable);
	if (!rest || !c || c->db || !c->borrows || c->lent || size != FL_PAGE || extra > sizeof c->lent->slots->extra ||
		!(c->lent = sqlite3_malloc(sizeof(fl_lent)))) {
		return rest;
	}
	memset(c->lent, 0, offsetof(fl_lent, slots));
	c->lent->conn = c;
	c->lent->rest = rest;
	return (sqlite3_pcache *)((char *)c->lent + 1);
}

static void cache_destroy(sqlite3_pcache *cache) {
	stock.xDestroy(rest_of(cache));
	fl_lent *l = lent_of(cache);
	if (l) l->conn->lent = 0;
	sqlite3_free(l);
}

static void cache_limit(sqlite3_pcache *cache, int pages) { stock.xCachesize(rest_of(cache), pages); }

static int cache_count(sqlite3_pcache *cache) { return stock.xPagecount(rest_of(cache)); }

static void cache_shrink(sqlite3_pcache *cache) {
	stock.xShrink(rest_of(cache));
	if (lent_of(cache)) lent_of(cache)->has_rest = cache_count(cache) > 0;
}

int fl_install_cache(void) {
	int rc = sqlite3_config(SQLITE_CONFIG_GETPCACHE2, &stock);
	sqlite3_pcache_methods2 methods = {
		1, stock.pArg, stock.xInit, stock.xShutdown, cache_create, cache_limit, cache_count,
		cache_fetch, cache_unpin, cache_rekey, cache_truncate, cache_destroy, cache_shrink,
	};
	if (!rc) rc = sqlite3_config(SQLITE_CONFIG_STMTJRNL_SPILL, 4 * (4 + FL_PAGE)); // see subjournal.c
	return rc ? rc : sqlite3_config(SQLITE_CONFIG_PCACHE2, &methods);
}

// fl_is_lent reports whether SQLite wants to read into a page that has just been lent, and so has its content.
int fl_is_lent(fl_lent *l, const void *page, int64_t offset) {
	int i = slot_at(l, offset / FL_PAGE + 1, page);
	return i >= 0 && l->shared & BIT(i);
}

// fl_write_lent is told of each write to the main file, and reports whether fl_commit_lent will make it.
int fl_write_lent(fl_lent *l, const void *page, int64_t offset) {
	fl_spend_journal(l);
	int i = l->conn->borrows ? slot_at(l, offset / FL_PAGE + 1, page) : -1;
	if (i >= 0) l->written |= BIT(i);
	return i >= 0;
}

int fl_commit_lent(fl_lent *l) {
	FL_SHIELD;
	fl_slots written = l->written;
	l->written = 0;
	l->shared |= written;
	l->changed |= written;
	return written ? goAdopt(l->conn->owner, written) : SQLITE_OK;
}

// fl_before_change is told of each page that is journalled. It may return a copy, which stays until
// fl_end_changes, or until the main file is written.
const void *fl_before_change(fl_lent *l, uint32_t no, const void *page) {
	if (no == 1) l->header = page;
	l->journal_pages++;
	int i = slot_at(l, no, page);
	if (i < 0) return 0;
	l->journalled |= BIT(i);
	return unshare(l, i);
}

void fl_end_changes(fl_lent *l) {
	l->journalled = 0;
	l->journal_pages = 0;
	l->header = 0;
}
