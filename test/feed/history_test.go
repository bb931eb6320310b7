package feed

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	seeds = flag.Uint64("seeds", 1, "how many histories to run")
	steps = flag.Int("steps", 2, "how often each history has each disturbance")
)

var firmSchema = []string{
	"CREATE TABLE receipts(id INTEGER PRIMARY KEY)", "CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE, _key)",
	"CREATE TABLE w(k, n, a, PRIMARY KEY (k, n)) WITHOUT ROWID", "CREATE TABLE lines(parent REFERENCES t ON DELETE CASCADE, a)",
	"CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO lines VALUES (new.id, new.a); END",
}

func randomWrite(rng *rand.Rand) string {
	values := []string{"NULL", "1", "1.0", "2", "'a'", "x''", "x'00'", "9223372036854775807", "-9e999", "CAST(x'ff' AS TEXT)", "0.1", "''"}
	v := func() string { return values[rng.IntN(len(values))] }
	return []string{
		fmt.Sprintf("REPLACE INTO t(id, a, _key) VALUES (%d, %s, %s)", rng.IntN(20), v(), v()),
		fmt.Sprintf("INSERT OR IGNORE INTO w(k, n, a) VALUES (%s, %s, %s)", v(), v(), v()),
		fmt.Sprintf("UPDATE OR IGNORE w SET k = %s WHERE a IS %s", v(), v()),
		fmt.Sprintf("UPDATE lines SET a = %s WHERE rowid %% 3 = 0", v()),
		fmt.Sprintf("DELETE FROM t WHERE id %% 7 = %d", rng.IntN(7)),
		fmt.Sprintf("DELETE FROM w WHERE k IS %s", v()),
	}[rng.IntN(6)]
}

// A history has writers at work on some firms, while one thing after another disturbs them.
type history struct {
	*fixture
	rng          *rand.Rand
	mirror, send *consumer

	// A firm's writer holds its lock for each write.
	firms map[string]*firm
}

type firm struct {
	sync.Mutex
	// acknowledged are the receipts of the database that has the name now.
	acknowledged []int
	sent         int
}

func TestTheConsumersMissNothingWhateverHappens(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{fixture: start(t), rng: rand.New(rand.NewPCG(seed, 75)), firms: map[string]*firm{}}
			h.play(seed)
		})
	}
}

func (h *history) play(seed uint64) {
	h.run("backup", "start", "file://"+h.TempDir())
	h.run("feed", "on", "--all")
	for i := range 6 {
		name := fmt.Sprint("firm", i)
		h.firms[name] = new(firm)
		h.create(name, firmSchema...)
	}
	hook, file := h.newReceiver(), filepath.Join(h.dir, "mirror.db")
	h.mirror = h.consume("mirror", "--into", file)
	h.send = h.consume("send", "--to", hook.URL, "--state", filepath.Join(h.dir, "state"), "--signing-secret-file", hook.secretFile)

	stop := make(chan struct{})
	var writers sync.WaitGroup
	end := sync.OnceFunc(func() { close(stop); writers.Wait() })
	defer end()
	for i, name := range slices.Sorted(maps.Keys(h.firms)) {
		writers.Go(func() { h.write(name, rand.New(rand.NewPCG(seed, uint64(i))), stop) })
	}
	disturbances := slices.Repeat([]func(string){h.killLeader, h.restore, h.replace, h.undelete, h.alter, h.vacuum, h.killConsumers}, *steps)
	h.rng.Shuffle(len(disturbances), func(i, k int) { disturbances[i], disturbances[k] = disturbances[k], disturbances[i] })
	for _, disturb := range disturbances {
		disturb(fmt.Sprint("firm", h.rng.IntN(len(h.firms))))
		h.awaitWrites()
	}
	end()
	h.check(h.Nodes[0].Delete("firm0"))
	delete(h.firms, "firm0")

	h.Eventually("the mirror equals its sources", func() error { return h.compare(file) })
	for name := range h.firms {
		h.Eventually("the webhook has all of "+name, func() error { return h.checkDeliveries(name, hook.commits(name)) })
	}
	h.mirror.kill()
	h.exec("firm1", "DROP TABLE w", "INSERT INTO t(id) VALUES (99)")
	h.exec("firm2", "INSERT INTO t(id) VALUES (99)")
	_, err := h.try(h.feedToken, "feed", "mirror", "--into", file, "--once")
	h.check(err)
	h.check(h.compare(file))
}

func (h *history) write(name string, rng *rand.Rand, stop <-chan struct{}) {
	for f := h.firms[name]; ; {
		select {
		case <-stop:
			return
		default:
		}
		f.Lock()
		f.sent++
		_, err := h.Nodes[rng.IntN(len(h.Nodes))].Exec(name, "BEGIN", fmt.Sprint("INSERT INTO receipts VALUES (", f.sent, ")"),
			randomWrite(rng), "SAVEPOINT s", randomWrite(rng), "ROLLBACK TO s", randomWrite(rng), "COMMIT")
		if err == nil {
			f.acknowledged = append(f.acknowledged, f.sent)
		}
		f.Unlock()
		time.Sleep(time.Duration(rng.IntN(60)) * time.Millisecond)
	}
}

// awaitWrites waits until each firm has taken some more.
func (h *history) awaitWrites() {
	count := func(f *firm) int {
		f.Lock()
		defer f.Unlock()
		return len(f.acknowledged)
	}
	goals := map[*firm]int{}
	for _, f := range h.firms {
		goals[f] = count(f) + 5
	}
	h.Eventually("all firms take writes", func() error {
		for f, goal := range goals {
			if count(f) < goal {
				return fmt.Errorf("one has %d", count(f))
			}
		}
		return nil
	})
}

func (h *history) killLeader(name string) {
	n := h.LeaderOf(name)
	n.Kill()
	h.awaitWrites()
	n.Start()
	h.WaitReady()
}

func (h *history) killConsumers(string) {
	h.mirror.restart()
	h.send.restart()
}

func (h *history) restore(name string) {
	bookmark := h.bookmark(name)
	h.awaitWrites()
	h.insist("", "db", "restore", name, "--at", bookmark)
}

func (h *history) replace(name string) {
	f := h.firms[name]
	f.Lock()
	defer f.Unlock()
	h.insist("not found", "db", "delete", name, "--yes")
	h.insist("exists", "db", "create", name)
	h.exec(name, firmSchema...)
	f.acknowledged = nil
}

func (h *history) undelete(name string) {
	h.bookmark(name)
	h.insist("not found", "db", "delete", name, "--yes")
	h.insist("exists", "db", "undelete", name)
}

func (h *history) alter(name string) {
	c := fmt.Sprint("c", h.rng.Uint32())
	h.exec(name, "BEGIN", "ALTER TABLE t ADD "+c+" REAL DEFAULT 1", "UPDATE t SET "+c+" = a WHERE id % 2", "COMMIT")
}

func (h *history) vacuum(name string) { h.exec(name, "VACUUM") }

// compare also fails if the mirror has a column that no firm has.
func (h *history) compare(file string) error {
	const columnsOf = "SELECT coalesce(group_concat(name), '') FROM pragma_table_info('%s')"
	for _, table := range []string{"receipts", "t", "w", "lines"} {
		all, total := map[string]bool{"_database": true, "_key": true}, int64(0)
		for name := range h.firms {
			columns := h.exec(name, fmt.Sprintf(columnsOf, table))[0][0][0].(string)
			if columns == "" {
				continue
			}
			dump := func(columns, where string) string {
				row := "hex(quote(" + strings.ReplaceAll(columns, ",", ")) || '.' || hex(quote(") + "))"
				return fmt.Sprintf("SELECT coalesce(group_concat(r, ' ' ORDER BY r), '') FROM (SELECT %s AS r FROM %s %s)", row, table, where)
			}
			rows, mirrored := h.exec(name, dump(columns, ""), "SELECT count(*) FROM "+table), strings.ReplaceAll(columns, "_key", "__key")
			if got, err := ask(file, dump(mirrored, "WHERE _database = ?"), name); err != nil || got != rows[0][0][0] {
				return fmt.Errorf("%s of %s has\n%.300s\nand in the mirror\n%.300s\n%v", table, name, rows[0][0][0], got, err)
			}
			total += rows[1][0][0].(int64)
			for column := range strings.SplitSeq(mirrored, ",") {
				all[column] = true
			}
		}
		got, err := ask(file, fmt.Sprintf("SELECT (SELECT count(*) FROM %s) || ' ' || count(*) FROM pragma_table_info('%[1]s')", table))
		if want := fmt.Sprint(total, len(all)); err != nil || got != want {
			return fmt.Errorf("%s has these rows and columns in the mirror: %s, and not %s: %v", table, got, want, err)
		}
	}
	return nil
}

// checkDeliveries fails the test for a hole or a change of order, and returns an error while receipts are missing.
func (h *history) checkDeliveries(name string, commits []commit) error {
	seen, last := map[int]bool{}, 0
	for _, c := range commits {
		number, _ := strconv.Atoi(strings.Split(c.Cursor, "-")[0])
		if number != last+1 && c.Event != "replaced" && (c.Event != "deleted" || number != last) {
			h.Fatalf("%s: %s %s follows number %d", name, c.Cursor, c.Event, last)
		}
		last = number
		for _, change := range c.Changes {
			if change.Table == "receipts" {
				seen[int(change.New["id"].(float64))] = true
			}
		}
	}
	for _, receipt := range h.firms[name].acknowledged {
		if !seen[receipt] {
			return fmt.Errorf("it lacks the receipt %d", receipt)
		}
	}
	return nil
}
