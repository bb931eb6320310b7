// SQLite can work in the pages of a Lender: see lent.go. lent.c is the cache for that, and journal.c the journal.

#ifndef FLOTILLA_LENT_H
#define FLOTILLA_LENT_H

#include "bridge.h"

#define FL_PAGE 4096
#define FL_SLOTS 64

typedef uint64_t fl_slots; // a bit for each

typedef struct {
	sqlite3_pcache_page page;
	void *extra[30]; // SQLite's notes on the page, which it makes anew if the first is null
} fl_slot;

typedef struct fl_lent {
	fl_conn *conn;
	sqlite3_pcache *rest; // SQLite's own cache, for the pages that are in no slot
	int has_rest;         // which may hold some
	struct fl_journal *journal;
	struct fl_subjournal *subjournal;
	const uint8_t *header; // the first page, once this transaction has journalled it

	int journal_pages;     // so far in this transaction, lent or not

	fl_slots borrowed;
	fl_slots shared;     // the Lender may show them too, so SQLite must not change them yet
	fl_slots pinned;     // by SQLite
	fl_slots journalled; // the journal points to the Lender's copy
	fl_slots written;    // by a commit, and not yet shown to the Lender

	// These only save time. A visit lasts from one Conn.Prefetch to the next.
	fl_slots used, used_before;       // by this visit, and by the last
	fl_slots changed, changed_before; // likewise
	fl_slots spared;                  // by the hand, once
	unsigned hand;
	uint32_t highest;   // no slot has had a later page since the last truncation
	uint8_t hints[256]; // by the low byte of a page's number, the slot where such a one was found last

	uint32_t no[FL_SLOTS]; // zero if SQLite has dropped the page
	uintptr_t image[FL_SLOTS];
	fl_slot slots[FL_SLOTS];
} fl_lent;

int fl_install_cache(void);
int fl_is_lent(fl_lent *l, const void *page, int64_t offset);
int fl_write_lent(fl_lent *l, const void *page, int64_t offset);
int fl_commit_lent(fl_lent *l);
const void *fl_before_change(fl_lent *l, uint32_t no, const void *page);
void fl_end_changes(fl_lent *l);

void fl_open_journal(fl_conn *c, sqlite3_file *file);
void fl_spend_journal(fl_lent *l);

enum { FL_FILE_SIZE = 32 }; // of any sqlite3_file here
void fl_open_subjournal(fl_conn *c, sqlite3_file *file);
void fl_empty_subjournal(struct fl_subjournal *j);

#endif
