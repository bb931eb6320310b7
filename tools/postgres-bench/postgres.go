package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/internal/local"
)

const (
	nodes        = 5           // and as many shards
	queueTimeout = time.Second // a call that waited so long for its connection is dropped
	queueLimit   = 4096        // and so is one that finds so many waiting
)

// postgres is the sharded cluster as a bench.System.
type postgres struct {
	dir, bin    string
	port        int
	connections int
	settings    []string
	cpus, spare local.CPUs

	machines *local.Machines
	shards   []*shard
	homes    map[string]*home // by firm
	lanes    []*lane
}

// A shard has its primary on one node, and its standbys on the next two.
type shard struct {
	servers  [3]*server
	pool     *pgxpool.Pool // for reports and the audit
	load     float64
	replayed func() error // waits, once, until the standbys have replayed all of the run
}

// A lane is one connection. A busy firm always uses the same one, so that backends cache few
// plans and never wait for each other's row locks, and entry ids are in commit order.
type lane struct {
	shard *shard
	conn  *pgx.Conn
	calls chan *load.Call
	load  float64
}

// A home is where a firm lives, and its statements, which pgx prepares once.
type home struct {
	shard                *shard
	lane                 *lane
	insert, update, read string
	entry, line          string // the insert as three statements, for a transaction
}

func newHome(name string, sh *shard) *home {
	in := strings.NewReplacer("@", strconv.Quote(name)+".").Replace
	return &home{
		shard: sh,
		insert: in(`WITH e AS (
			  INSERT INTO @entries(ref, posted_at, memo) VALUES ($1, $2, $3) RETURNING id)
			INSERT INTO @lines(entry_id, account_id, amount)
			VALUES ((SELECT id FROM e), $4, $5), ((SELECT id FROM e), $6, $7)`),
		entry:  in(`INSERT INTO @entries(ref, posted_at, memo) VALUES ($1, $2, $3) RETURNING id`),
		line:   in(`INSERT INTO @lines(entry_id, account_id, amount) VALUES ($1, $2, $3)`),
		update: in(`UPDATE @accounts SET balance = balance + $1 WHERE id = $2`),
		read:   in(`SELECT balance FROM @accounts WHERE id = $1`),
	}
}

func (p *postgres) Create(ctx context.Context, firms []*ledger.Firm, created func()) error {
	var machines [nodes]*local.Machine
	for node := range nodes {
		m, err := p.machines.Add(fmt.Sprint("n", node+1))
		if err != nil {
			return err
		}
		if err := cmp.Or(os.MkdirAll(m.Dir(), 0o755), give(p.dir), give(m.Dir())); err != nil {
			return err
		}
		machines[node] = m
	}
	for i := range nodes {
		sh := new(shard)
		for r := range sh.servers {
			node := (i + r) % nodes
			sh.servers[r] = &server{postgres: p, port: p.port + 3*i + r, node: node,
				machine: machines[node],
				data:    filepath.Join(machines[node].Dir(), fmt.Sprintf("shard%d-%d", i, r))}
		}
		sh.replayed = sync.OnceValue(func() error { return sh.awaitReplay(ctx) })
		p.shards = append(p.shards, sh)
	}
	placed := p.place(firms)
	g, seeding := errgroup.WithContext(ctx)
	for _, sh := range p.shards {
		g.Go(func() error { return sh.create(seeding, placed[sh], created) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	for _, l := range p.lanes {
		var err error
		if l.conn, err = pgx.Connect(ctx, l.shard.servers[0].url()); err != nil {
			return err
		}
		go p.serve(l)
	}
	return nil
}

// place does what a careful operator would: it gives each firm, from the busiest down, to the
// least loaded shard and there to the least loaded connection.
func (p *postgres) place(firms []*ledger.Firm) map[*shard][]*ledger.Firm {
	placed, lanes := map[*shard][]*ledger.Firm{}, map[*shard][]*lane{}
	p.homes = map[string]*home{}
	for i, f := range firms {
		sh := p.shards[i%nodes]
		if f.Weight > 0 {
			sh = slices.MinFunc(p.shards, lighterShard)
		}
		h := newHome(f.Name, sh)
		placed[sh], p.homes[f.Name] = append(placed[sh], f), h
		if f.Weight == 0 {
			continue
		}
		if len(lanes[sh]) < p.connections {
			l := &lane{shard: sh, calls: make(chan *load.Call, queueLimit)}
			lanes[sh], p.lanes = append(lanes[sh], l), append(p.lanes, l)
		}
		h.lane = slices.MinFunc(lanes[sh], lighterLane)
		sh.load, h.lane.load = sh.load+f.Weight, h.lane.load+f.Weight
	}
	return placed
}

func lighterShard(a, b *shard) int { return cmp.Compare(a.load, b.load) }
func lighterLane(a, b *lane) int   { return cmp.Compare(a.load, b.load) }

func (p *postgres) Send(c *load.Call) {
	if c.Kind.Reports() {
		go p.report(c)
		return
	}
	select {
	case p.homes[c.Firm.Name].lane.calls <- c:
	default:
		c.End(ledger.Dropped, 0)
	}
}

func (p *postgres) serve(l *lane) {
	for c := range l.calls {
		if time.Since(c.Due) > queueTimeout || l.conn.IsClosed() {
			c.End(ledger.Dropped, 0)
		} else if balance, err := p.homes[c.Firm.Name].run(l.conn, c); err == nil {
			c.End(ledger.OK, balance)
		} else if l.conn.IsClosed() {
			c.End(ledger.Unknown, 0)
		} else {
			c.Fail(err)
		}
	}
}

// run makes one round trip, or a transaction's eight. A batch is one implicit transaction.
func (h *home) run(conn *pgx.Conn, c *load.Call) (balance int64, err error) {
	ctx := context.Background()
	switch c.Kind {
	case load.Read:
		err = conn.QueryRow(ctx, h.read, c.Account).Scan(&balance)
		return balance, err
	case load.Transaction:
		return 0, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return h.transact(ctx, tx, c) })
	}
	var batch pgx.Batch
	p := c.Posting
	batch.Queue(h.insert, string(p.AppendRef(nil)), c.Due.UnixMilli(), string(p.AppendMemo(nil)),
		p.Debit, p.Amount, p.Credit, -p.Amount)
	batch.Queue(h.update, p.Amount, p.Debit)
	batch.Queue(h.update, -p.Amount, p.Credit)
	return 0, conn.SendBatch(ctx, &batch).Close()
}

func (h *home) transact(ctx context.Context, tx pgx.Tx, c *load.Call) error {
	var balance, entry int64
	if err := tx.QueryRow(ctx, h.read, c.Account).Scan(&balance); err != nil {
		return err
	}
	c.Saw(balance)
	p := c.Posting
	err := tx.QueryRow(ctx, h.entry,
		string(p.AppendRef(nil)), c.Due.UnixMilli(), string(p.AppendMemo(nil))).Scan(&entry)
	exec := func(sql string, args ...any) {
		if err == nil {
			_, err = tx.Exec(ctx, sql, args...)
		}
	}
	exec(h.line, entry, p.Debit, p.Amount)
	exec(h.line, entry, p.Credit, -p.Amount)
	exec(h.update, p.Amount, p.Debit)
	exec(h.update, -p.Amount, p.Credit)
	return err
}

// report runs a report on a pooled connection, so that it holds up no posting's. One that finds
// none free in time is refused, as it would be by a pooler.
func (p *postgres) report(c *load.Call) {
	waiting, cancel := context.WithTimeout(context.Background(), queueTimeout)
	defer cancel()
	conn, err := p.homes[c.Firm.Name].shard.pool.Acquire(waiting)
	if err != nil {
		c.End(ledger.Refused, 0)
		return
	}
	defer conn.Release()
	ctx := context.Background()
	run := func(pgx.Tx) error {
		sql, args := c.Report.SQL()
		rows, _ := conn.Query(ctx, inSchema(c.Firm.Name, sql), args...) // the rows carry the error
		var row [3]int64
		_, err := pgx.ForEachRow(rows, []any{&row[0], &row[1], &row[2]}, func() error {
			c.Answer.AddRow(row)
			return nil
		})
		return err
	}
	if c.Kind == load.DeferredReport {
		err = pgx.BeginFunc(ctx, conn, run)
	} else {
		err = run(nil)
	}
	switch {
	case err == nil:
		c.End(ledger.OK, 0)
	case conn.Conn().IsClosed():
		c.End(ledger.Unknown, 0)
	default:
		c.Fail(err)
	}
}

var tables = regexp.MustCompile(`(FROM|JOIN) (accounts|entries|lines)\b`)

// inSchema makes a statement name a firm's tables.
func inSchema(firm, sql string) string {
	return tables.ReplaceAllString(sql, "$1 "+strconv.Quote(firm)+".$2")
}

func (p *postgres) Query(ctx context.Context, firm, sql string) (string, error) {
	sql = inSchema(firm, strings.ReplaceAll(sql, "group_concat", "string_agg"))
	var value *string
	if err := p.homes[firm].shard.pool.QueryRow(ctx, sql).Scan(&value); err != nil || value == nil {
		return "", err
	}
	return *value, nil
}

// Verify waits for the standbys to replay the whole log. They take no queries, so their
// contents are not compared.
func (p *postgres) Verify(_ context.Context, f *ledger.Firm) error {
	return p.homes[f.Name].shard.replayed()
}

func (sh *shard) awaitReplay(ctx context.Context) error {
	var end string
	err := sh.pool.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&end)
	if err != nil {
		return err
	}
	condition := "count(*) = 2 FROM pg_stat_replication WHERE replay_lsn >= '" + end + "'"
	return sh.servers[0].await(ctx, sh.pool, condition)
}

func (p *postgres) servers() (servers []*server) {
	for _, sh := range p.shards {
		servers = append(servers, sh.servers[:]...)
	}
	return servers
}

func (p *postgres) Prepare(context.Context, []*ledger.Firm, float64) error { return nil }

// Relax lets the servers use every CPU for the audit.
func (p *postgres) Relax() error {
	for _, s := range p.servers() {
		for _, pid := range s.pids() {
			_ = local.Pin(pid, s.allCPUs()) // the process may have ended
		}
	}
	return nil
}

func (p *postgres) URLs() (names []string) {
	for node := range nodes {
		names = append(names, strconv.Itoa(node))
	}
	return names
}

func (p *postgres) Usage(_ context.Context, node string) (u report.Usage, _ error) {
	for _, s := range p.servers() {
		if strconv.Itoa(s.node) == node {
			s.usage(&u)
		}
	}
	return u, nil
}

func (p *postgres) Conditions() []string {
	notes := []string{"5 shards with quorum standbys on 5 CPUs", "routed by the client",
		"standbys not compared"}
	return slices.Concat(notes, p.machines.Conditions(p.dir), p.tuning())
}

func (p *postgres) Machines() *local.Machines { return p.machines }

func (p *postgres) close() error {
	for _, s := range p.servers() {
		_ = s.stop(syscall.SIGQUIT) // its data is about to be deleted
	}
	return p.machines.Close()
}
