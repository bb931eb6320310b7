package simulation

import (
	"bytes"
	"context"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/mattn/go-sqlite3"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Submit runs a call: SQL on a system database, and one opaque entry on a tenant's.
func (p *process) Submit(c database.Call, done func(database.Reply)) {
	body := slices.Clone(c.Body)
	go func() {
		if slow := p.w.slowSQL.Load(); slow != nil {
			time.Sleep((*slow)(body))
		}
		var reply database.Reply
		err := p.lead(c.Group, func(g *group) error {
			if g.ended && !p.w.unfenced {
				p.w.t.Errorf("%s serves at %s, though a rescue has ended its group", g.config.Name, p.name)
			}
			if g.config.System() || p.w.tenantsRunSQL {
				reply.Body = execute(g.openSQL(), body)
			} else if bytes.Contains(body, []byte(`"SELECT 1"`)) { // which ends a revocation
				empty := new(group)
				defer empty.closeSQL()
				reply.Body = execute(empty.openSQL(), body)
			}
			if !c.ReadOnly {
				g.used = true
				g.commit(body)
			}
			return nil
		})
		switch notLeader, ok := errors.AsType[*multiraft.NotLeaderError](err); {
		case ok:
			reply = database.Reply{Status: database.NotLeader, Leader: notLeader.Leader}
		case errors.Is(err, multiraft.ErrNoGroup):
			reply.Status = database.NoGroup
		case errors.Is(err, multiraft.ErrDeleted):
			reply.Status = database.Deleted
		case err != nil:
			reply.Status = database.NotLeader
		}
		done(reply)
	}()
}

// openSQL makes the database from the log.
func (g *group) openSQL() driver.Conn {
	if g.sql == nil {
		g.sql, _ = new(sqlite3.SQLiteDriver).Open(":memory:") // it fails only for want of memory
		for _, entry := range g.log {
			if entry != nil {
				execute(g.sql, entry)
			}
		}
	}
	return g.sql
}

func (g *group) closeSQL() {
	if g.sql != nil {
		g.sql.Close()
		g.sql = nil
	}
}

// execute runs a call that hrana.Steps has made.
func execute(conn driver.Conn, body []byte) []byte {
	var pipeline hrana.Pipeline
	if err := pipeline.Decode(body); err != nil {
		panic(err)
	}
	var results, failures []string
	var failure error
	for _, step := range pipeline.Requests[0].Steps {
		result, failed := "null", "null"
		if failure == nil {
			if result, failure = query(conn, pipeline.WithArgs(&step.Stmt)); failure != nil {
				result, failed = "null", string(hrana.AppendError(nil, "SQLITE_ERROR",
					failure.Error()))
			}
		}
		results, failures = append(results, result), append(failures, failed)
	}
	query(conn, hrana.Stmt{SQL: []byte("ROLLBACK")}) // of whatever is open
	return fmt.Appendf(nil, `{"results":[{"type":"ok","response":{"type":"batch","result":`+
		`{"step_results":[%s],"step_errors":[%s]}}}]}`,
		strings.Join(results, ","), strings.Join(failures, ","))
}

func query(conn driver.Conn, s hrana.Stmt) (result string, _ error) {
	if string(s.SQL) == sqlite.RunMigration {
		return runMigration(conn, s.Args[0].Bytes)
	}
	args := make([]driver.NamedValue, len(s.Args))
	for i, v := range s.Args {
		value := map[hrana.ValueType]any{hrana.Integer: v.Int, hrana.Text: v.Text(),
			hrana.Blob: v.Bytes}
		args[i] = driver.NamedValue{Ordinal: i + 1, Value: value[v.Type]}
	}
	rows, err := rowsOf(conn, string(s.SQL), args)
	if err != nil {
		return "", err
	}
	var encoded []string
	for _, row := range rows {
		var values []string
		for _, column := range row {
			var v hrana.Value
			switch column := column.(type) {
			case int64:
				v = hrana.Value{Type: hrana.Integer, Int: column}
			case string:
				v = hrana.Value{Type: hrana.Text, Bytes: []byte(column)}
			case []byte:
				v = hrana.Value{Type: hrana.Blob, Bytes: column}
			}
			values = append(values, string(hrana.AppendValue(nil, v)))
		}
		encoded = append(encoded, "["+strings.Join(values, ",")+"]")
	}
	changes, err := rowsOf(conn, "SELECT changes()", nil)
	return fmt.Sprintf(`{"rows":[%s],"affected_row_count":%d}`, strings.Join(encoded, ","), changes[0][0]), err
}

// runMigration stands in for the binding's statement, which stock SQLite lacks.
func runMigration(conn driver.Conn, text []byte) (result string, _ error) {
	var m sqlite.Migration
	err := json.Unmarshal(text, &m)
	for i := 0; err == nil && i < len(m.Steps); i++ {
		result, err = query(conn, hrana.Stmt{SQL: []byte(m.Steps[i].SQL)})
	}
	return result, err
}

func rowsOf(conn driver.Conn, sql string, args []driver.NamedValue) (all [][]driver.Value, _ error) {
	rows, err := conn.(driver.QueryerContext).QueryContext(context.Background(), sql, args)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for {
		row := make([]driver.Value, len(rows.Columns()))
		if err := rows.Next(row); err == io.EOF {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		all = append(all, row)
	}
}
