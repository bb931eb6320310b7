// Goposter is the Go client's poster for the script of faults. See package drivers.
package main

import (
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
)

const insert = "INSERT INTO lines VALUES (?, ?)"

func post(ref string) func(*sql.Tx) error {
	return func(tx *sql.Tx) error {
		var last sql.NullInt64
		err := tx.QueryRow("SELECT max(rowid) FROM lines").Scan(&last)
		for _, amount := range []int{1, -1} {
			if err == nil {
				_, err = tx.Exec(insert, ref, amount)
			}
		}
		return err
	}
}

var ways = map[string]func(ctx context.Context, db *sql.DB, ref string) error{
	"statement": func(ctx context.Context, db *sql.DB, ref string) error {
		_, err := db.ExecContext(ctx, "INSERT INTO lines VALUES (?1, 1), (?1, -1)", ref)
		return err
	},
	"script": func(ctx context.Context, db *sql.DB, ref string) error {
		_, err := db.ExecContext(ctx, "BEGIN;"+insert+";"+insert+";COMMIT", ref, 1, ref, -1)
		return err
	},
	"batch": func(ctx context.Context, db *sql.DB, ref string) error {
		_, err := flotilla.Batch(ctx, db, flotilla.SQL(insert, ref, 1), flotilla.SQL(insert, ref, -1))
		return err
	},
	"transaction": func(ctx context.Context, db *sql.DB, ref string) error {
		return flotilla.Transact(ctx, db, post(ref))
	},
	"once": func(ctx context.Context, db *sql.DB, ref string) error {
		_, first := flotilla.Once(ctx, db, ref, post(ref))
		_, second := flotilla.Once(ctx, db, ref, post(ref))
		return errors.Join(first, second)
	},
}

func main() {
	var order struct {
		Nodes     []string
		OnlyGiven bool `json:"only_given"`
		Tokens    map[string]string
		Plant     string
	}
	if err := json.Unmarshal([]byte(os.Args[1]), &order); err != nil {
		log.Fatal(err)
	}
	client, err := flotilla.NewClient(flotilla.Config{
		Nodes: order.Nodes, OnlyGivenNodes: order.OnlyGiven,
		TokenFor:      func(_ context.Context, database string) (string, error) { return order.Tokens[database], nil },
		WrapTransport: func(next http.RoundTripper) http.RoundTripper { return planted{order.Plant, next} },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	var stop atomic.Bool
	var posters sync.WaitGroup
	for database := range order.Tokens {
		for way, write := range ways {
			posters.Go(func() {
				for ; !stop.Load(); time.Sleep(10 * time.Millisecond) {
					ref := way + "-" + rand.Text()
					if err := write(context.Background(), client.DB(database), ref); err != nil {
						fmt.Printf("error %s %s %q\n", database, way, err)
					} else {
						fmt.Println("ok", database, way, ref)
					}
				}
			})
		}
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	stop.Store(true)
	posters.Wait()
}
