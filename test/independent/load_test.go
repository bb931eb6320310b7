package independent

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A ledger only grows, so its last state is the order in which all of its writes took effect.
// Nothing in the schema stops a write from being applied twice.
const (
	ledgerPrefix = "ledger-"
	ledgerSchema = `
		CREATE TABLE log (seq INTEGER PRIMARY KEY, noise, write, part, claim UNIQUE, pad);
		CREATE INDEX padded ON log (seq) WHERE pad IS NOT NULL;
		CREATE TABLE head (count, hash);
		INSERT INTO head VALUES (0, 0);
		CREATE TRIGGER chain AFTER INSERT ON log BEGIN
			UPDATE head SET count = count + 1, hash = (hash * 1000003 + new.noise) % 2147483647;
		END;`
	readHead = "SELECT count, hash, (SELECT coalesce(max(seq), 0) FROM log) FROM head"
)

type ledger struct{ name, token, readOnly, revoked string }

// A load is open-loop: calls keep arriving while others hang.
type load struct {
	*client
	ledgers []*ledger
	names   *names
	rush    *rush
	lastID  atomic.Int64
	running sync.WaitGroup
	quit    chan struct{}
	stop    func()

	mu    sync.Mutex
	keyed []keyedWrite // the latest, to be repeated
}

type keyedWrite struct {
	db    *ledger
	write call
	born  time.Time
}

var operations = []struct {
	weight int
	do     func(*load, *ledger)
}{
	{250, (*load).read}, {200, (*load).statement}, {150, (*load).batch}, {150, (*load).keyedBatch},
	{60, func(l *load, _ *ledger) { l.repeatAny() }}, {60, (*load).claim},
	{40, (*load).interactive}, {20, (*load).snapshot}, {30, (*load).trespass},
	{30, (*load).loose}, {20, (*load).overSocket},
	{3, (*load).large}, {3, (*load).export}, {2, (*load).vacuum},
	{2, func(l *load, db *ledger) { l.verify(db.name) }},
}

func newLoad(c *cluster) *load {
	l := &load{client: newClient(c), quit: make(chan struct{})}
	l.stop = sync.OnceFunc(func() { close(l.quit); l.running.Wait() })
	c.t.Cleanup(l.stop)
	l.names = newNames(l)
	seed := l.sqliteFile("ledger.seed", ledgerSchema)
	for i := range *databases {
		db := &ledger{name: fmt.Sprint(ledgerPrefix, i)}
		c.await(db.name+" to be created", func() bool {
			created := l.admin("PUT", "/v1/databases/"+db.name+unmigrated, seed)
			return created.Outcome == ok || created.Code == "ALREADY_EXISTS"
		})
		db.revoked = c.issue(db.name)
		c.await(db.name+"'s tokens to be revoked", func() bool {
			return l.admin("POST", "/v1/databases/"+db.name+"/revoke", nil).Outcome == ok
		})
		db.token, db.readOnly = c.issue(db.name), c.issue(db.name, "--read-only")
		l.ledgers = append(l.ledgers, db)
	}
	l.create(twinsDB)
	l.rush = newRush(l)
	return l
}

func (l *load) sqliteFile(name, schema string) []byte {
	path := filepath.Join(l.cluster.dir, name)
	l.cluster.run("sqlite3", path, schema)
	content, err := os.ReadFile(path)
	l.cluster.must(err)
	return content
}

func (l *load) start() {
	var deck []func(*load, *ledger)
	for _, op := range operations {
		deck = append(deck, slices.Repeat([]func(*load, *ledger){op.do}, op.weight)...)
	}
	r := rand.New(rand.NewPCG(*seed, 1))
	slots := make(chan struct{}, 3000)
	l.every(10*time.Millisecond, func() {
		for range max(1, *rate/100) {
			// The first ledgers are busy, and the last quiet enough to fall asleep.
			db := l.ledgers[r.IntN(1+r.IntN(1+r.IntN(len(l.ledgers))))]
			if r.IntN(3) == 0 {
				db = l.ledgers[r.IntN(len(l.ledgers)*3/4)]
			}
			do := deck[r.IntN(len(deck))]
			select {
			case slots <- struct{}{}:
				l.running.Go(func() { do(l, db); <-slots })
			default:
			}
		}
	})
	l.every(80*time.Millisecond, func() { l.running.Go(l.names.step) })
	for i := range 6 {
		few := []repertoire{fewTexts, anySQL}[i%2]
		l.running.Go(func() { l.runTwins(i, few, 100*time.Millisecond, l.goesOn) })
	}
	l.rush.start()
}

func (l *load) goesOn() bool {
	select {
	case <-l.quit:
		return false
	default:
		return true
	}
}

func (l *load) every(period time.Duration, do func()) {
	l.running.Go(func() {
		for tick := time.Tick(period); ; {
			select {
			case <-l.quit:
				return
			case <-tick:
				do()
			}
		}
	})
}

func (l *load) newWrite(db *ledger, kind string, parts int) *call {
	return &call{DB: db.name, Kind: kind, Write: l.lastID.Add(1), Parts: parts}
}

// insert is the statement for the rows of a write from one part up to another.
func insert(c *call, from, to int, pad string) string {
	var rows []string
	for part := from; part < to; part++ {
		claim := "NULL"
		if c.Claim != 0 && part == c.Parts-1 {
			claim = fmt.Sprint(c.Claim)
		}
		rows = append(rows,
			fmt.Sprintf("(abs(random() %% 1000000000), %d, %d, %s, %s)", c.Write, part, claim, pad))
	}
	return "INSERT INTO log (noise, write, part, claim, pad) VALUES " + strings.Join(rows, ", ") +
		" RETURNING seq, noise"
}

func inserts(c *call, pad string) (statements []string) {
	for part := range c.Parts {
		statements = append(statements, insert(c, part, part+1, pad))
	}
	return statements
}

func number(v value) int64 {
	n, _ := strconv.ParseInt(v.Value, 10, 64)
	return n
}

func (l *load) wrote(c *call, a answer) {
	for _, r := range a.rows {
		c.Rows = append(c.Rows, row{Seq: number(r[0]), Noise: number(r[1])})
	}
	slices.SortFunc(c.Rows, func(a, b row) int { return cmp.Compare(a.Seq, b.Seq) })
	l.rec.add(c)
}

func (l *load) saw(c *call, a answer) {
	if len(a.rows) == 1 && len(a.rows[0]) == 3 {
		c.Saw = &head{number(a.rows[0][0]), number(a.rows[0][1]), number(a.rows[0][2])}
	} else if c.Outcome == ok {
		c.Flaw = "a read without its row: " + c.Received
	}
	l.rec.add(c)
}

// anyWay sends one statement as a pipeline, as a cursor or over a WebSocket.
func (l *load) anyWay(c *call, token, sql string) answer {
	switch rand.IntN(8) {
	case 0:
		return l.cursor(c, token, sql)
	case 1:
		return l.socket(c, token, sql)
	}
	return l.pipeline(c, token, "", "", execute(sql), closeStream)
}

func (l *load) read(db *ledger) { l.tryRead(db) }

func (l *load) tryRead(db *ledger) bool {
	c := &call{DB: db.name, Kind: "read"}
	l.saw(c, l.anyWay(c, []string{db.token, db.readOnly}[rand.IntN(2)], readHead))
	return c.Outcome == ok
}

func (l *load) statement(db *ledger) { l.tryStatement(db) }

func (l *load) tryStatement(db *ledger) bool {
	c := l.newWrite(db, "statement", 1+rand.IntN(2))
	l.wrote(c, l.anyWay(c, db.token, insert(c, 0, c.Parts, "NULL")))
	return c.Outcome == ok
}

func (l *load) commit(c *call, token, key string, statements []string) {
	l.wrote(c, l.pipeline(c, token, key, "", transaction(statements...), closeStream))
}

func (l *load) batch(db *ledger) {
	c := l.newWrite(db, "batch", 3)
	l.commit(c, db.token, "", inserts(c, "NULL"))
}

// loose makes several writes in one call and no transaction. They still have one outcome.
func (l *load) loose(db *ledger) {
	c := l.newWrite(db, "loose", 3)
	var steps []object
	for _, sql := range inserts(c, "NULL") {
		steps = append(steps, object{"stmt": object{"sql": sql}})
	}
	batch := object{"type": "batch", "batch": object{"steps": steps}}
	l.wrote(c, l.pipeline(c, db.token, "", "", batch, closeStream))
}

// overSocket waits only for a transaction's BEGIN, and sometimes hangs up in place of its COMMIT.
func (l *load) overSocket(db *ledger) {
	c := l.newWrite(db, "socket", 3)
	rest := inserts(c, "NULL")
	if c.Never = rand.IntN(8) == 0; !c.Never {
		rest = append(rest, "COMMIT")
	}
	l.wrote(c, l.converse(c, db.token, []string{"BEGIN"}, rest))
}

// claim races others for a UNIQUE value. A loser learns from its error that the winner exists.
func (l *load) claim(db *ledger) {
	c := l.newWrite(db, "claim", 2)
	c.Claim = 1 + int64(l.rec.now()/(3*time.Second))
	l.commit(c, db.token, "", inserts(c, "NULL"))
}

// large writes up to 12 MB, and frees what the last such write took.
func (l *load) large(db *ledger) {
	c := l.newWrite(db, "large", 2+rand.IntN(1+rand.IntN(23)))
	free := "UPDATE log SET pad = NULL WHERE pad IS NOT NULL"
	l.commit(c, db.token, "", append([]string{free}, inserts(c, "randomblob(500000)")...))
}

func (l *load) vacuum(db *ledger) {
	c := &call{DB: db.name, Kind: "vacuum"}
	l.pipeline(c, db.token, "", "", execute("VACUUM"), closeStream)
	l.rec.add(c)
}

func (l *load) attempt(w keyedWrite) bool {
	c := w.write
	l.commit(&c, w.db.token, fmt.Sprint("key-", c.Write), inserts(&c, "NULL"))
	return c.Outcome == ok
}

// keyedBatch retries, sometimes races itself, and sometimes then misuses its key.
func (l *load) keyedBatch(db *ledger) {
	w := keyedWrite{db, *l.newWrite(db, "keyed", 2), time.Now()}
	l.mu.Lock()
	l.keyed = append(l.keyed[max(0, len(l.keyed)-40000):], w)
	l.mu.Unlock()
	if rand.IntN(4) == 0 {
		l.running.Go(func() { l.attempt(w) })
	}
	for try := 0; !l.attempt(w); try++ {
		if try == 3 {
			return
		}
		time.Sleep(rand.N(500 * time.Millisecond))
	}
	if rand.IntN(10) == 0 {
		c := l.newWrite(db, "mismatch", 2)
		c.Never = true
		l.commit(c, db.token, fmt.Sprint("key-", w.write.Write), inserts(c, "NULL"))
	}
}

// repeatAny sends an earlier keyed write again, whatever became of it, while its key must last.
func (l *load) repeatAny() {
	var w keyedWrite
	l.mu.Lock()
	if n := len(l.keyed); n > 0 {
		w = l.keyed[n-1-rand.IntN(1+rand.IntN(n))]
	}
	l.mu.Unlock()
	if time.Since(w.born) < repeatWithin() {
		l.attempt(w)
	}
}

// repeatWithin leaves a repeat time to arrive.
func repeatWithin() time.Duration { return *keyLifetime - 30*time.Second }

// A stream sends each of its requests to another node.
type stream struct {
	*load
	db    *ledger
	baton string
}

func (s *stream) do(c *call, requests ...object) answer {
	c.DB = s.db.name
	time.Sleep(rand.N(10 * time.Millisecond))
	a := s.pipeline(c, s.db.token, "", s.baton, requests...)
	s.baton = cmp.Or(a.baton, s.baton)
	return a
}

func (s *stream) step(requests ...object) (answer, bool) {
	c := &call{Kind: "step"}
	a := s.do(c, requests...)
	s.rec.add(c)
	return a, c.Outcome == ok
}

func (s *stream) head(since time.Duration) *head {
	c := &call{Kind: "step"}
	a := s.do(c, execute(readHead))
	c.Start = since // its snapshot may be older than this call
	s.saw(c, a)
	return c.Saw
}

// straggle writes on a transaction that failed or is over, and closes it. That must not commit.
func (s *stream) straggle() {
	c := s.newWrite(s.db, "straggler", 1)
	c.Never = true
	s.do(c, execute(insert(c, 0, 1, "NULL")), closeStream)
	s.rec.add(c)
}

func (l *load) interactive(db *ledger) {
	s, began := &stream{load: l, db: db}, l.rec.now()
	if _, open := s.step(execute("BEGIN")); !open {
		return
	}
	c := l.newWrite(db, "interactive", 2)
	var written answer
	c.Follows = s.head(began)
	open := c.Follows != nil
	for part := 0; open && part < c.Parts; part++ {
		var a answer
		a, open = s.step(execute(insert(c, part, part+1, "NULL")))
		written.rows = append(written.rows, a.rows...)
	}
	if !open || rand.IntN(8) == 0 {
		s.straggle() // c was never committed, so the checker takes its rows for invented
		return
	}
	spent := s.baton
	s.do(c, execute("COMMIT"), closeStream)
	l.wrote(c, written)
	if c.Outcome == unknown || c.Code != "UNSENT" && rand.IntN(4) == 0 {
		s.askAgain(c.Write, spent)
	}
	if c.Outcome != ok || rand.IntN(4) == 0 {
		s.baton = spent
		if c.Outcome != unknown { // or it might join the transaction ahead of a late COMMIT
			s.straggle()
		}
	}
}

// askAgain repeats a transaction's COMMIT, or tries to take it back. Any answer but an unknown
// outcome is a verdict on the transaction, and not only on this call.
func (s *stream) askAgain(write int64, baton string) {
	sql := []string{"COMMIT", "END", "ROLLBACK"}[rand.IntN(3)]
	c := &call{Kind: "verdict", About: write}
	s.baton = baton
	s.do(c, execute(sql), closeStream)
	switch {
	case sql == "ROLLBACK" && c.Code == "TRANSACTION_COMMITTED",
		sql != "ROLLBACK" && c.Outcome == ok:
		c.Verdict = "committed"
	case c.Code == "NOT_APPLIED", c.Outcome == ok:
		c.Verdict = "lost"
	}
	s.rec.add(c)
}

func (l *load) snapshot(db *ledger) {
	s := &stream{load: l, db: db}
	if _, open := s.step(execute("BEGIN TRANSACTION READONLY")); !open {
		return
	}
	began := l.rec.now() // the first statement takes the snapshot
	first := s.head(began)
	time.Sleep(rand.N(time.Second))
	if second := s.head(began); first != nil && second != nil && *first != *second {
		l.rec.add(&call{DB: db.name, Kind: "step", Outcome: ok, Start: began,
			Flaw: fmt.Sprintf("a snapshot changed from %v to %v", *first, *second)})
	}
	s.step(closeStream)
}

// trespass writes with a token that is read-only, revoked, another database's or forged.
func (l *load) trespass(db *ledger) {
	other := l.ledgers[(slices.Index(l.ledgers, db)+1)%len(l.ledgers)]
	forged := db.token[:strings.LastIndex(db.token, ".")] +
		other.token[strings.LastIndex(other.token, "."):]
	c := l.newWrite(db, "trespass", 1)
	c.Never = true
	token := []string{db.readOnly, db.revoked, other.token, forged}[rand.IntN(4)]
	l.wrote(c, l.anyWay(c, token, insert(c, 0, 1, "NULL")))
}

func (l *load) export(db *ledger) {
	c := &call{DB: db.name, Kind: "export"}
	defer l.rec.add(c)
	file := l.send(c, "GET", "/v1/databases/"+db.name+"/export", l.cluster.admin, "", nil)
	if c.Outcome != ok {
		return
	}
	path := filepath.Join(l.cluster.dir, fmt.Sprint("export-", l.lastID.Add(1)))
	os.WriteFile(path, file, 0o644)
	out, err := query(path, "PRAGMA integrity_check; "+readHead)
	var h head
	if _, bad := fmt.Sscanf(out, "ok\n%d|%d|%d", &h.Count, &h.Hash, &h.LastSeq); bad != nil {
		c.Flaw = fmt.Sprintf("a damaged export, %s: %s %v", path, out, err)
		return
	}
	c.Saw = &h
	os.Remove(path)
}

// query asks the stock sqlite3 program, which leaves the file untouched.
func query(path, sql string) (string, error) {
	out, err := exec.Command("sqlite3", "file:"+path+"?immutable=1", sql).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func (l *load) verify(name string) bool {
	var v struct {
		Identical bool
		Replicas  []struct {
			Index  int64
			SHA256 string
		}
	}
	c := l.admin("POST", "/v1/databases/"+name+"/verify", nil)
	json.Unmarshal([]byte(c.Received), &v)
	sums := map[int64]string{}
	for _, r := range v.Replicas {
		if sums[r.Index] = cmp.Or(sums[r.Index], r.SHA256); r.SHA256 != "" &&
			r.SHA256 != sums[r.Index] {
			l.rec.add(&call{DB: name, Kind: "differ", Node: c.Node, Start: c.Start, End: c.End,
				Outcome: ok, Received: c.Received})
		}
	}
	return v.Identical && len(v.Replicas) >= 3
}

func (l *load) awaitIdentical() {
	for _, db := range l.ledgers {
		l.verify(db.name) // starts every repair, before waiting for any
	}
	for _, db := range l.ledgers {
		l.cluster.await(db.name+" to verify", func() bool { return l.verify(db.name) })
	}
}

// awaitWrites requires every ledger to take a write. A failure lets the run go on to its checks.
func (l *load) awaitWrites() {
	waiting := slices.Clone(l.ledgers)
	eventually(func() bool {
		var tries sync.WaitGroup
		for i, db := range waiting {
			tries.Go(func() {
				if l.tryStatement(db) {
					waiting[i] = nil
				}
			})
		}
		tries.Wait()
		waiting = slices.DeleteFunc(waiting, func(db *ledger) bool { return db == nil })
		return len(waiting) == 0
	})
	for _, db := range waiting {
		l.cluster.t.Errorf("VIOLATION %s took no write for %v", db.name, *patience)
	}
}
