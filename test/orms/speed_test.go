package orms

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	_ "github.com/tursodatabase/libsql-client-go/libsql"
	"gorm.io/gorm"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/test/harness"
)

const (
	manyRows   = 100_000
	insertLine = "INSERT INTO lines (entry_id, account_id, amount) VALUES (?, ?, ?)"
)

type Account struct{ ID, Balance int64 }

// A job is timed on each driver. It returns an error if an answer is wrong.
type job struct {
	name    string
	workers int
	run     func(db *sql.DB, orm *gorm.DB) error
}

var jobs = []job{
	{"read-one", 1, func(db *sql.DB, _ *gorm.DB) error {
		return db.QueryRow("SELECT balance FROM accounts WHERE id = ?", 1).Scan(new(int64))
	}},
	{"write-one", 1, func(db *sql.DB, _ *gorm.DB) error {
		_, err := db.Exec(insertLine, 1, 1, 0)
		return err
	}},
	{"posting", 1, func(db *sql.DB, _ *gorm.DB) error { return flotilla.Transact(context.Background(), db, post) }},
	{"rows-in", 1, func(db *sql.DB, _ *gorm.DB) error { return flotilla.Transact(context.Background(), db, load) }},
	{"rows-out", 1, readAll},
	{"orm-posting", 1, postWithORM},
	{"orm-posting-by-8", 8, postWithORM},
}

func post(tx *sql.Tx) error {
	result, err := tx.Exec("INSERT INTO entries (memo) VALUES (?)", "rent")
	for account, amount := range map[int]int{1: 5, 2: -5} {
		if err == nil {
			_, err = tx.Exec(insertLine, must(result.LastInsertId()), account, amount)
		}
		if err == nil {
			_, err = tx.Exec("UPDATE accounts SET balance = balance + ? WHERE id = ?", amount, account)
		}
	}
	return err
}

func postWithORM(_ *sql.DB, orm *gorm.DB) error {
	return orm.Transaction(func(tx *gorm.DB) error {
		entry := Entry{Memo: "rent", Lines: []Line{{AccountID: 1, Amount: 5}, {AccountID: 2, Amount: -5}}}
		err := tx.Create(&entry).Error
		for _, line := range entry.Lines {
			if err == nil {
				err = tx.Model(&Account{ID: line.AccountID}).Update("balance", gorm.Expr("balance + ?", line.Amount)).Error
			}
		}
		return err
	})
}

func load(tx *sql.Tx) error {
	const atOnce = 1000
	_, err := tx.Exec("DELETE FROM bulk")
	for first := 0; first < manyRows && err == nil; first += atOnce {
		var args []any
		for i := first; i < first+atOnce; i++ {
			args = append(args, i, fmt.Sprint("invoice ", i), float64(i)/8)
		}
		_, err = tx.Exec("INSERT INTO bulk VALUES (?, ?, ?)"+strings.Repeat(", (?, ?, ?)", atOnce-1), args...)
	}
	return err
}

func readAll(db *sql.DB, _ *gorm.DB) error {
	rows, err := db.Query("SELECT * FROM bulk")
	if err != nil {
		return err
	}
	defer rows.Close()
	var n, id int
	var memo string
	var amount float64
	for ; rows.Next() && rows.Scan(&id, &memo, &amount) == nil && id == n && amount == float64(n)/8; n++ {
	}
	if n != manyRows {
		return fmt.Errorf("%d rows were right: %v", n, rows.Err())
	}
	return nil
}

// BenchmarkDrivers times each job on the drivers in turn, three times over. Ours is given a
// follower, and finds the leader. The stock one stays where it is sent: behind a balancer, that
// is a follower for four calls in five on five nodes.
func BenchmarkDrivers(b *testing.B) {
	c := startDistant(b)
	check(b, c.Nodes[0].Create("acme", nil))
	ours := must(sql.Open("flotilla", c.Others(c.LeaderOf("acme"))[0].URL+"/db/acme/"))
	check(b, openGORM(ours).AutoMigrate(&Entry{}, &Line{}, &Account{}))
	must(ours.Exec("INSERT INTO accounts VALUES (1, 0), (2, 0); INSERT INTO entries (id) VALUES (1);" +
		"CREATE TABLE bulk (id INTEGER PRIMARY KEY, memo TEXT, amount REAL)"))
	check(b, flotilla.Transact(b.Context(), ours, load))
	for _, j := range jobs {
		for range 3 {
			leader := c.LeaderOf("acme")
			b.Run(j.name+"/ours", func(b *testing.B) { j.time(b, ours) })
			b.Run(j.name+"/stock-at-leader", func(b *testing.B) { j.time(b, openStock(b, leader)) })
			b.Run(j.name+"/stock-at-follower", func(b *testing.B) { j.time(b, openStock(b, c.Others(leader)[0])) })
		}
	}
	expect(b, ours, "SELECT (SELECT total(amount) FROM lines WHERE account_id = 1) - balance FROM accounts WHERE id = 1", "0")
}

func openStock(b *testing.B, n *harness.Node) *sql.DB {
	db := must(sql.Open("libsql", n.URL+"/db/acme/"))
	b.Cleanup(func() { db.Close() })
	return db
}

func (j job) time(b *testing.B, db *sql.DB) {
	orm := openGORM(db)
	b.ResetTimer()
	var started atomic.Int64
	var workers sync.WaitGroup
	for range j.workers {
		workers.Go(func() {
			for started.Add(1) <= int64(b.N) {
				if err := j.run(db, orm); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
}
