package main

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
)

// A firm is a schema. Its rows are copied from one table of postings, and indexed afterwards,
// with room left in the indexes as in ones that grew by use.
const firmSQL = `
CREATE SCHEMA "%[1]s";
SET LOCAL search_path = "%[1]s";
CREATE TABLE accounts(id int PRIMARY KEY, code text, name text, balance bigint)
  WITH (fillfactor = 50);
%[2]s;
CREATE TABLE entries AS SELECT id, ref, posted_at, memo FROM public.seed WHERE id <= %[3]d;
CREATE TABLE lines AS
  SELECT 2 * id - 1 + side AS id, id AS entry_id,
    CASE side WHEN 0 THEN debit ELSE credit END AS account_id, amount * (1 - 2 * side) AS amount
  FROM (SELECT *, generate_series(0, 1) AS side FROM public.seed WHERE id <= %[3]d) sides;
ALTER TABLE entries ADD PRIMARY KEY (id), ADD UNIQUE (ref) WITH (fillfactor = 70);
ALTER TABLE lines ADD PRIMARY KEY (id);
ALTER TABLE entries ALTER id ADD GENERATED ALWAYS AS IDENTITY (START %[4]d);
ALTER TABLE lines ALTER id ADD GENERATED ALWAYS AS IDENTITY (START %[5]d);
CREATE INDEX ON lines(account_id, id);
CREATE INDEX ON lines(entry_id);`

const seedSQL = `CREATE UNLOGGED TABLE seed(id bigint PRIMARY KEY, ref text, posted_at bigint,
  memo text, debit int, credit int, amount bigint)`

// spareSegments leaves WAL segments to recycle, as a server has that has been running for long.
const spareSegments = `count(pg_logical_emit_message(false, '', '')) = count(pg_switch_wal())
  FROM generate_series(1, 64)`

// create makes a shard's primary with these firms, and copies it to the standbys.
func (sh *shard) create(ctx context.Context, firms []*ledger.Firm, created func()) error {
	p := sh.servers[0]
	if err := p.initialize(); err != nil {
		return err
	}
	if err := p.start(loading, p.allCPUs()); err != nil {
		return err
	}
	if err := p.seed(ctx, firms, created); err != nil {
		return err
	}
	// Standbys can follow only from a checkpoint that was made with WAL for them.
	settings := serving + strings.Join(p.tuning(), "\n") + "\n"
	if err := cmp.Or(p.stop(syscall.SIGINT), p.start(settings, p.allCPUs())); err != nil {
		return err
	}
	pool, err := p.pool(ctx, spareSegments)
	if err != nil {
		return err
	}
	pool.Close()
	if err := p.stop(syscall.SIGINT); err != nil {
		return err
	}
	var g errgroup.Group
	for _, standby := range sh.servers[1:] {
		g.Go(func() error {
			return cmp.Or(standby.exec("cp", "-a", p.data, standby.data),
				standby.exec("touch", standby.data+"/standby.signal"))
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	// Otherwise the kernel would still be writing the seed out during the measurement.
	if err := p.exec("sync", "-f", "."); err != nil {
		return err
	}
	return sh.start(ctx, settings)
}

func (sh *shard) start(ctx context.Context, settings string) (err error) {
	primary := sh.servers[0]
	for i, s := range sh.servers {
		const follow = "primary_conninfo = '%s&application_name=standby%d'"
		if err := s.start(settings+fmt.Sprintf(follow, primary.url(), i), s.ownCPU()); err != nil {
			return err
		}
	}
	sh.pool, err = primary.pool(ctx,
		"count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'")
	return err
}

func (s *server) seed(ctx context.Context, firms []*ledger.Firm, created func()) error {
	pool, err := s.pool(ctx, "true")
	if err != nil {
		return err
	}
	defer pool.Close()
	most := 0
	for _, f := range firms {
		most = max(most, f.Seeded)
	}
	if err := copySeed(ctx, pool, most); err != nil {
		return err
	}
	var g errgroup.Group
	g.SetLimit(3)
	for _, f := range firms {
		g.Go(func() error {
			defer created()
			n := f.Seeded
			sql := fmt.Sprintf(firmSQL, f.Name, ledger.AccountsSQL(n), n, n+1, 2*n+1)
			_, err := pool.Exec(ctx, sql)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	// A long-running server has no backlog for autovacuum, so leave none.
	if _, err := pool.Exec(ctx, "DROP TABLE seed"); err != nil {
		return err
	}
	return s.exec(s.bin+"/vacuumdb", "-h", "127.0.0.1", "-p", fmt.Sprint(s.port), "-U", "bench",
		"--analyze", "--jobs=3", "--quiet", "postgres")
}

func copySeed(ctx context.Context, pool *pgxpool.Pool, n int) error {
	if _, err := pool.Exec(ctx, seedSQL); err != nil {
		return err
	}
	next, stop := iter.Pull2(ledger.Seed(n))
	defer stop()
	rows := pgx.CopyFromFunc(func() ([]any, error) {
		id, p, ok := next()
		if !ok {
			return nil, nil
		}
		ref, memo := string(p.AppendRef(nil)), string(p.AppendMemo(nil))
		return []any{id, ref, int64(ledger.SeedTime), memo, p.Debit, p.Credit, p.Amount}, nil
	})
	columns := []string{"id", "ref", "posted_at", "memo", "debit", "credit", "amount"}
	if _, err := pool.CopyFrom(ctx, pgx.Identifier{"seed"}, columns, rows); err != nil {
		return err
	}
	_, err := pool.Exec(ctx, "ANALYZE seed")
	return err
}
