package driver

import (
	"context"
	"database/sql"
	"errors"
	"sync"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
)

// An application sends postings and reads through the Go client, which chooses the nodes and repeats what fails. So no
// call belongs to a node, and none is left out of the latencies because its node has failed.
type application struct {
	client *flotilla.Client
	tokens sync.Map // by database, where that is not the driver's
}

// poolSize bounds each firm's calls under way, as an application's pool does. The others wait, and that counts as latency.
const poolSize = 32

func newApplication(o Options) (a *application, err error) {
	a = new(application)
	a.client, err = flotilla.NewClient(flotilla.Config{
		Nodes: o.URLs, TLS: o.TLS,
		TokenFor: func(_ context.Context, database string) (string, error) {
			if token, own := a.tokens.Load(database); own {
				return token.(string), nil
			}
			return o.Token, nil
		},
	})
	return a, err
}

// prepare gives each firm its pool, and opens the connections that a running application would have.
func (a *application) prepare(ctx context.Context, firms []*ledger.Firm) {
	const pings = 2
	var all sync.WaitGroup
	for _, f := range firms {
		db := a.client.DB(f.Name)
		db.SetMaxOpenConns(poolSize)
		db.SetMaxIdleConns(poolSize)
		for range pings {
			all.Go(func() { _ = db.PingContext(ctx) }) // the load will show what is wrong
		}
	}
	all.Wait()
}

// send returns once the call has ended.
func (a *application) send(c *load.Call) {
	ctx, db := context.Background(), a.client.DB(c.Firm.Name)
	var balance int64
	var err error
	switch c.Kind {
	case load.Read:
		err = db.QueryRowContext(ctx, ledger.ReadBalance, c.Account).Scan(&balance)
	case load.Batch:
		_, err = flotilla.Batch(ctx, db, statementsOf(c.Posting, c.Due)...)
	case load.Transaction:
		if err = flotilla.Transact(ctx, db, func(tx *sql.Tx) error { return post(tx, c, &balance) }); err == nil {
			c.Saw(balance)
		}
	}
	switch e, _ := errors.AsType[*flotilla.Error](err); {
	case err == nil:
		c.End(ledger.OK, balance)
	case errors.Is(err, flotilla.ErrOutcomeUnknown):
		c.End(ledger.Unknown, 0)
	case e != nil && e.Retryable:
		c.End(ledger.Refused, 0)
	default:
		c.Fail(err)
	}
}

func post(tx *sql.Tx, c *load.Call, balance *int64) error {
	err := tx.QueryRow(ledger.ReadBalance, c.Account).Scan(balance)
	for _, s := range statementsOf(c.Posting, c.Due) {
		if err == nil {
			_, err = tx.Exec(s.SQL, s.Args...)
		}
	}
	return err
}

func statementsOf(p ledger.Posting, at time.Time) []flotilla.Statement {
	return []flotilla.Statement{
		flotilla.SQL(ledger.InsertEntry, string(p.AppendRef(nil)), at.UnixMilli(), string(p.AppendMemo(nil))),
		flotilla.SQL(ledger.InsertLine, p.Debit, p.Amount),
		flotilla.SQL(ledger.InsertLine, p.Credit, -p.Amount),
		flotilla.SQL(ledger.UpdateBalance, p.Amount, p.Debit),
		flotilla.SQL(ledger.UpdateBalance, -p.Amount, p.Credit),
	}
}
