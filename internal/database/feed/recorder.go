package feed

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// Memory is the node's account.
type Memory interface {
	Borrow(held, more int64) bool
	Repay(bytes int64)
}

// A Disk is what a database has to grow in.
type Disk interface {
	// LimitSize is [sqlite.Conn.LimitSize] of the recorder's connection.
	LimitSize(bytes int64) error
	Size() int64 // of the file
	// Full reports whether a write that makes the database larger would be refused.
	Full() bool
}

// A Database is the one whose writer a Recorder observes.
type Database struct {
	Group   uint64
	Rescued bool // a rescue has made the group
	Fifth   bool // the cluster allows format.Fifth
	Disk    Disk
	Memory  Memory
	// Now dates entries. None expires while it is not sure.
	Now func() (_ time.Time, sure bool)
}

// A Recorder adds an entry for each commit of one connection. It writes nothing before there is one, or an [Order]. After
// an error it must be closed, and the connection's changes undone.
type Recorder struct {
	Database
	conn *sqlite.Conn
	log  log
	// want differs from the log's until the next entry.
	want      Setting
	sizeLimit int64 // the tenant's
	catalog   catalog
	shapes    shapeIDs
	notes     notes
	entry     []byte

	seen effects
}

// effects are what the transaction that is open, or has just ended, may have done besides its notes.
type effects struct {
	wrote             bool
	commits, undoings uint64 // the connection's, when it first did
	// actor has all who have written, but for the last statement if that is unsigned.
	actor            string
	signed, unsigned bool
	// freed is about how many more bytes it has taken out of ordinary tables than it has put in.
	freed int

	added bool // it has made some row of any table, or made one larger

	partial, dropped, defined, vacuumed bool
	altered                             alterations
	failure                             error // of a look at those, which may have rolled the transaction back
}

// Open returns a connection's Recorder, given the setting for all databases. It is nil if the feed is off, and to stay so.
// No transaction may be open.
func Open(conn *sqlite.Conn, d Database, fleet Setting) (*Recorder, error) {
	conn.Observe(nil)
	r, err := open(conn, d, fleet)
	if err != nil || !r.log.On && !r.want.On {
		return nil, err
	}
	if err := r.observe(); err != nil {
		conn.Observe(nil)
		return nil, err
	}
	return r, nil
}

var errCannotObserve = &sqlite.Error{Code: "SQLITE_ERROR",
	Message: "the change feed needs a build with the tag sqlite_preupdate_hook; use `make build`"}

func (r *Recorder) observe() error {
	if !sqlite.CanObserve {
		return errCannotObserve
	}
	r.conn.Observe(r)
	return r.conn.StepAside(func(db sqlite.Aside) (err error) {
		r.catalog, err = loadCatalog(db, r.want)
		return err
	})
}

func open(conn *sqlite.Conn, d Database, fleet Setting) (*Recorder, error) {
	var l log
	err := conn.StepAside(func(db sqlite.Aside) (err error) {
		l, err = openLog(db)
		return err
	})
	return &Recorder{Database: d, conn: conn, log: l, want: l.wanted(fleet), notes: notes{memory: d.Memory}}, err
}

// Close repays what it has borrowed. It leaves the connection alone, which must be closed or observed by another.
func (r *Recorder) Close() { r.notes.reset() }

// Begin comes before a call that is in no transaction, with the tenant's size limit. It returns the one for the connection.
func (r *Recorder) Begin(sizeLimit int64) int64 {
	r.conn.Deliver()
	r.forget() // what a call has left that was not kept
	r.sizeLimit = sizeLimit
	return r.limit()
}

// limit leaves the tenant all of its own. An entry can take twice its size in pages.
func (r *Recorder) limit() int64 {
	const step = 64 << 10
	room := (2*r.log.size()/step + 1) * step
	return min(r.sizeLimit, math.MaxInt64-room) + room
}

// OnlyChangesRows reports whether a plain write will have it do no more than that, and so may share its transaction.
func (r *Recorder) OnlyChangesRows() bool {
	return r.log.exists && !r.log.lags(r.want, r.Group) && !r.Disk.Full()
}

func (r *Recorder) forget() {
	if r.seen.wrote {
		r.seen = effects{}
		r.notes.reset()
	}
}

func (r *Recorder) noteWrite(commits, undoings uint64) {
	if r.seen.unsigned = true; !r.seen.wrote {
		r.seen.wrote, r.seen.commits, r.seen.undoings = true, commits, undoings
	}
}

// ActorSeparator stands between the subjects of an entry's actor, if several have written in one transaction.
const ActorSeparator = ", "

// maxActors bounds their bytes.
const maxActors = 4 << 10

// sign names who has run the last statement.
func (e *effects) sign(actor string) {
	switch {
	case !e.unsigned:
	case !e.signed:
		e.actor, e.signed = actor, true
	case len(e.actor) < maxActors && !IsAmong(actor, e.actor):
		e.actor += ActorSeparator + actor
	}
	e.unsigned = false
}

// IsAmong reports whether a subject is part of an entry's actor.
func IsAmong(subject, actor string) bool {
	return subject == actor || strings.Contains(ActorSeparator+actor+ActorSeparator, ActorSeparator+subject+ActorSeparator)
}

// Row implements [sqlite.Observer]. A table that is not known is SQLite's, or new and not recorded.
func (r *Recorder) Row(c *sqlite.RowChange) {
	t := r.catalog.find(c.Table)
	if altered := &r.seen.altered; altered.isDefining(c.Table) {
		altered.opaque = altered.opaque || !altered.running.Drops
		return
	} else if r.seen.defined && altered.byName[sqltext.Upper(string(c.Table))] != nil {
		t = altered.byName[sqltext.Upper(string(c.Table))].table
	}
	if t == nil {
		return
	}
	r.noteWrite(c.Commits, c.Undoings)
	if r.seen.added = r.seen.added || len(c.New) > len(c.Old); !t.shadow {
		r.seen.freed += len(c.Old) - len(c.New)
	}
	if !t.recorded {
		r.seen.partial = true
	} else if r.want.On && !r.seen.altered.opaque {
		r.notes.add(t, c)
	}
}

// Define implements [sqlite.Observer].
func (r *Recorder) Define(d sqlite.Definition) {
	r.noteWrite(r.conn.Commits(), r.conn.Undoings())
	if r.seen.defined, r.seen.dropped = true, r.seen.dropped || d.Drops; d.Converts || r.wouldRecord(d.Table) {
		r.lookAside(func(db sqlite.Aside) error { return r.seen.altered.begin(db, d) })
	}
}

// Defined implements [sqlite.Observer].
func (r *Recorder) Defined() {
	r.lookAside(func(db sqlite.Aside) error { return r.seen.altered.end(db, r.notes.haveAny) })
}

func (r *Recorder) wouldRecord(name string) bool {
	if t := r.catalog.find([]byte(name)); t != nil {
		return t.recorded
	}
	return name != "" && !isInternal(name) && r.want.records(name)
}

func (r *Recorder) lookAside(work func(sqlite.Aside) error) {
	if r.seen.failure == nil {
		r.seen.failure = r.conn.StepAside(work)
	}
}

// Empties implements [sqlite.Observer]. It does without the rows of a large table: they are not recorded, or too many.
func (r *Recorder) Empties(name string) (isLarge bool) {
	t := r.catalog.find([]byte(name))
	if t == nil || r.seen.defined {
		return false
	}
	r.lookAside(func(db sqlite.Aside) error {
		sql := "SELECT 1 FROM main." + sqltext.Quoted(t.Table) + " LIMIT 1 OFFSET ?"
		return db.Run(sql, func(*sqlite.Stmt) { isLarge = true }, sqlite.Int(maxNotes))
	})
	if isLarge {
		r.noteWrite(r.conn.Commits(), r.conn.Undoings())
		if r.seen.dropped, r.seen.partial = true, true; t.recorded {
			r.notes.giveUp()
		}
	}
	return isLarge
}

// Vacuumed implements [sqlite.Observer].
func (r *Recorder) Vacuumed() {
	r.noteWrite(r.conn.Commits(), r.conn.Undoings())
	r.seen.vacuumed = true
}

// Settle must follow a call's last statement, and come between a statement that ends a transaction and the next, be that
// one of Flotilla's own. actor has run the statements since the last Settle.
func (r *Recorder) Settle(actor string) error {
	r.conn.Deliver()
	if r.seen.sign(actor); r.seen.failure != nil || !r.seen.wrote || !r.conn.Autocommit() {
		return r.seen.failure
	}
	defer r.forget()
	if r.conn.Commits() == r.seen.commits && !r.seen.vacuumed {
		return nil
	}
	return r.conn.StepAside(func(db sqlite.Aside) error { return r.record(db, r.seen.actor) })
}

func (r *Recorder) now() int64 {
	now, sure := r.Now()
	r.log.clockInDoubt = !sure
	return now.UnixMicro()
}

func (r *Recorder) record(db sqlite.Aside, actor string) error {
	if err := r.checkSize(db); err != nil {
		return err
	}
	now := r.now()
	event, flags, detail, err := r.eventOf(db)
	if err != nil || !r.log.exists && r.mustFit() { // so it starts later, and a DELETE can make room first
		return err
	}
	if !r.log.exists || r.log.lags(r.want, r.Group) {
		err = r.follow(db, now, "")
	}
	if err != nil || !r.log.On {
		return err
	}
	if event != "" {
		err = r.writeEvents(db, now, func(l *log, b *batch) { l.addEvent(b, now, event, flags, actor, detail...) })
	}
	if err != nil || flags&flagResync != 0 && detail == nil {
		return err
	}
	if err = r.addRows(db, now, actor); err != errUnrecordable {
		return err
	}
	crowded := r.shapes.size > maxShapes
	err = r.writeEvents(db, now, func(l *log, b *batch) {
		if crowded { // shapes go only with their entries
			l.dropAll(b)
		}
		l.addEvent(b, now, Reset, flagResync, actor)
	})
	if err == errNoRoom && r.Fifth {
		err = r.writeEvents(db, now, func(l *log, b *batch) { l.renewReset(b, now) })
	}
	return err
}

func (r *Recorder) follow(db sqlite.Aside, now int64, actor string) error {
	return r.writeEvents(db, now, func(l *log, b *batch) { l.follow(b, now, r.want, r.Database, actor) })
}

// mustFit reports whether the database must not grow for the log's sake, since the disk is full and the commit, or an [Order],
// may be meant to make room. Any other commit is refused if its entry makes the database grow, which costs the feed nothing.
func (r *Recorder) mustFit() bool { return r.Disk.Full() && (!r.seen.wrote || r.seen.makesRoom()) }

func (e *effects) makesRoom() bool { return e.freed > 0 || e.dropped || e.vacuumed }

// checkSize keeps the size limit where SQLite cannot, which only stops the file from growing. The log may take that beyond
// the limit, and the pages that trimming then frees are not the tenant's to fill.
func (r *Recorder) checkSize(db sqlite.Aside) error {
	if s := &r.seen; r.Disk.Size() <= r.limit() || s.makesRoom() || !s.added && !s.defined {
		return nil
	}
	b := batch{db: db}
	ask := func(pragma string) (n int64) {
		b.query("PRAGMA "+pragma, func(row *sqlite.Stmt) { n = row.Column(0).Int })
		return n
	}
	if used := (ask("page_count") - ask("freelist_count")) * ask("page_size"); b.err != nil || used <= r.limit() {
		return b.err
	}
	return &sqlite.Error{Code: sqlite.CodeFull, Message: "the database is at its size limit"}
}

var errNoRoom = &sqlite.Error{Code: sqlite.CodeFull,
	Message: "the disks have no room for the change feed; delete enough at once to free a page, or add disk space"}

// writeEvents refuses the commit if not even they fit. It has then freed no page, and so has made no room on the disk.
func (r *Recorder) writeEvents(db sqlite.Aside, now int64, add func(*log, *batch)) error {
	r.forgetShapes()
	err := r.write(db, now, add)
	if err == errUnrecordable {
		return errNoRoom
	}
	return err
}

// eventOf returns the event of the commit, if it has one. Its rows can follow that only if the tables are what they were,
// or the detail says how they differ.
func (r *Recorder) eventOf(db sqlite.Aside) (_ Event, flags uint64, detail []byte, _ error) {
	if r.seen.vacuumed {
		return Vacuum, flagResync, nil, nil
	} else if !r.seen.defined {
		return "", 0, nil, nil
	}
	now, err := loadCatalog(db, r.want)
	switch altered := &r.seen.altered; {
	case err != nil:
		return "", 0, nil, err
	case altered.opaque || len(altered.byName) > 0 || now.tablesSum != r.catalog.tablesSum:
		if r.conn.Undoings() == r.seen.undoings && !r.mustFit() && altered.explain(&r.catalog, &now) {
			detail = altered.encode(r.Fifth)
		}
		if int64(len(detail)) > min(maxEntry, r.want.maxSize(r.sizeLimit))/2 {
			detail = nil
		}
		r.catalog, r.seen.partial = now, true // so that no revert takes back half a migration
		return Schema, flagResync, detail, nil
	case now.othersSum != r.catalog.othersSum:
		r.catalog.othersSum = now.othersSum
		return Schema, 0, nil, nil
	}
	return "", 0, nil, nil
}

func (r *Recorder) forgetShapes() {
	r.shapes = shapeIDs{}
	for _, t := range r.catalog.tables {
		t.shapeID = 0
	}
}

func (r *Recorder) addRows(db sqlite.Aside, now int64, actor string) error {
	if err := r.shapes.load(db); err != nil {
		return err
	}
	var flags uint64
	if r.seen.partial {
		flags = flagPartial
	}
	entry, most := appendHeader(r.entry[:0], "", flags, actor), min(maxEntry, r.want.maxSize(r.sizeLimit))
	if r.mustFit() {
		most = min(most, maxEntryOfRelief)
	}
	empty := len(entry)
	err := r.notes.eachChange(db, r.conn.Undoings() != r.seen.undoings, func(t *table, c *Change) error {
		if size := len(entry) + contentSize(c.New); int64(size) > most {
			return errUnrecordable
		} else if !r.notes.cover(size) {
			return sqlite.ErrNoMemory
		}
		entry = appendChange(entry, r.shapes.of(t, r.Fifth), c)
		return nil
	})
	if cap(entry) <= freeNotes {
		r.entry = entry
	}
	switch {
	case err != nil || len(entry) == empty:
		return err
	case int64(len(entry)) > most || r.shapes.size > maxShapes:
		return errUnrecordable
	}
	if r.isPlainAppend(now, len(entry)) { // as most are, which then need no transaction of their own making
		l, b := r.log, batch{db: db}
		if l.add(&b, now, entry); b.err == nil {
			return r.adopt(l)
		} else if !isFull(b.err) {
			return b.err
		}
	}
	err = r.write(db, now, func(l *log, b *batch) {
		r.shapes.save(b)
		if l.add(b, now, entry); r.Disk.Full() {
			l.leaveRoomForReset(b)
		}
	})
	r.shapes.unsaved = nil
	return err
}

func (r *Recorder) isPlainAppend(now int64, size int) bool {
	return len(r.shapes.unsaved) == 0 && !r.log.needsTrim(now, r.want.maxSize(r.sizeLimit), size) && !r.Disk.Full()
}

func contentSize(values []sqlite.Value) (size int) {
	for i := range values {
		size += len(values[i].Bytes)
	}
	return size
}

func isFull(err error) bool {
	e, ok := err.(*sqlite.Error)
	return ok && e.Code == sqlite.CodeFull
}

// write commits some work on the log, and trims that. The size limit does not apply. But if it mustFit,
// errUnrecordable says that nothing was written.
func (r *Recorder) write(db sqlite.Aside, now int64, work func(*log, *batch)) error {
	l, full := r.log, r.mustFit()
	attempt := func() error {
		b := batch{db: db}
		l = r.log
		shared := db.Shared() // whose failure has all its calls run again
		if !shared {
			b.run("BEGIN")
		}
		work(&l, &b)
		if maxSize := l.maxSize(r.sizeLimit); l.needsTrim(now, maxSize, 0) {
			l.trim(&b, now, maxSize)
		}
		if l.save(&b); !shared {
			b.run("COMMIT")
			db.Rollback()
		}
		return b.err
	}
	var err error
	if !full {
		err = attempt()
	}
	if full || isFull(err) {
		limit := int64(math.MaxInt64)
		if full {
			limit = 1 // which SQLite takes for the present size
		}
		if err = r.Disk.LimitSize(limit); err == nil {
			err = attempt()
		}
	}
	if full && isFull(err) {
		return cmp.Or(r.Disk.LimitSize(r.limit()), errUnrecordable)
	} else if err != nil {
		return err
	}
	return r.adopt(l)
}

// adopt takes what has been committed.
func (r *Recorder) adopt(l log) error {
	r.log = l
	return r.Disk.LimitSize(r.limit())
}
