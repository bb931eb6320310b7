package driver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Database is the answer to GET /v1/databases/{name}.
type Database struct {
	Leader   string
	Size     int64
	Replicas []struct{ Node, Role string }
}

// A Node is one of those that GET /v1/nodes lists.
type Node struct {
	Name, State, HTTP       string
	Cell, Replicas, Leaders int
}

// A Status is what GET /v1/status says about work in progress.
type Status struct {
	AtRisk                          int `json:"at_risk"`
	Unavailable, Moving, Recovering int
}

// A statusError is an HTTP response that is not a success.
type statusError struct {
	status int
	body   string
}

func (e statusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.status, e.body) }

func hasStatus(err error, status int) bool {
	e, ok := errors.AsType[statusError](err)
	return ok && e.status == status
}

// transient marks an error that another attempt may not meet.
type transient struct{ error }

func (t transient) Unwrap() error { return t.error }

const patience = 2 * time.Minute // with transient errors

// retry repeats an idempotent attempt. A failure says so if an earlier one may have been applied.
func retry(ctx context.Context, attempt func() error) error {
	var unanswered error
	for start, pause := time.Now(), 10*time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := attempt()
		if _, again := errors.AsType[transient](err); !again || time.Since(start) > patience {
			if err != nil && unanswered != nil {
				err = fmt.Errorf("%w; an earlier attempt's outcome is unknown: %v", err, unanswered)
			}
			return err
		}
		if !hasStatus(err, http.StatusServiceUnavailable) {
			unanswered = err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pause):
		}
	}
}

func (d *Driver) request(ctx context.Context, method, url string, body io.Reader,
) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	if f, ok := body.(*os.File); ok {
		if info, err := f.Stat(); err == nil {
			req.ContentLength = info.Size()
		}
	}
	if d.o.Token != "" {
		req.Header.Set("Authorization", "Bearer "+d.o.Token)
	}
	return d.client.Do(req)
}

// exchange makes one request to a random ready node, and copies a success's body to out.
func (d *Driver) exchange(ctx context.Context, method, path string, in io.Reader, out io.Writer,
) error {
	const longest = 10 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	node := pick(*d.nodes.Load(), func(e *endpoint) bool { return !e.down.Load() })
	resp, err := d.request(ctx, method, node.url+path, in)
	if err != nil {
		return transient{err}
	}
	defer resp.Body.Close()
	if resp.StatusCode < 300 {
		if _, err := io.Copy(out, resp.Body); err != nil {
			return transient{err}
		}
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
	err = fmt.Errorf("%s %s: %w", method, path, statusError{resp.StatusCode, string(body)})
	switch resp.StatusCode {
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return transient{err}
	}
	return err
}

// call makes an idempotent request until it is answered, and decodes the answer into any result.
func (d *Driver) call(ctx context.Context, method, path string, result any) error {
	return retry(ctx, func() error {
		var body bytes.Buffer
		if err := d.exchange(ctx, method, path, nil, &body); err != nil || result == nil {
			return err
		}
		return json.Unmarshal(body.Bytes(), result)
	})
}

const databases = "/v1/databases/"

// Import makes a database from a file, unless one of that name exists.
func (d *Driver) Import(ctx context.Context, name, path string) (existed bool, err error) {
	const worthAsking = 1 << 20 // bytes that a needless upload would send
	if info, err := os.Stat(path); err == nil && info.Size() > worthAsking {
		if _, err := d.Describe(ctx, name); !hasStatus(err, http.StatusNotFound) {
			return true, err
		}
	}
	target := databases + name
	if d.ForMigrations {
		target += "?applied_through=none"
	}
	err = retry(ctx, func() error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		return d.exchange(ctx, http.MethodPut, target, f, io.Discard)
	})
	if hasStatus(err, http.StatusConflict) {
		return true, nil
	}
	return false, err
}

// Export downloads a database and throws it away.
func (d *Driver) Export(ctx context.Context, name string) error {
	return retry(ctx, func() error {
		return d.exchange(ctx, http.MethodGet, databases+name+"/export", nil, io.Discard)
	})
}

// Delete deletes a database if it exists.
func (d *Driver) Delete(ctx context.Context, name string) error {
	err := d.call(ctx, http.MethodDelete, databases+name, nil)
	if hasStatus(err, http.StatusNotFound) {
		return nil
	}
	return err
}

// Describe returns where a database lives.
func (d *Driver) Describe(ctx context.Context, name string) (db Database, err error) {
	err = d.call(ctx, http.MethodGet, databases+name, &db)
	return db, err
}

// Nodes lists the cluster's members.
func (d *Driver) Nodes(ctx context.Context) ([]Node, error) {
	var list struct{ Nodes []Node }
	err := d.call(ctx, http.MethodGet, "/v1/nodes", &list)
	return list.Nodes, err
}

// NameOf returns the name of the member that advertises a URL.
func (d *Driver) NameOf(ctx context.Context, url string) (string, error) {
	nodes, err := d.Nodes(ctx)
	for _, n := range nodes {
		if e := d.find(n.HTTP); e != nil && e.url == url {
			return n.Name, nil
		}
	}
	return "", cmp.Or(err, fmt.Errorf("no node advertises %s", url))
}

// Status returns how much repair and movement is left.
func (d *Driver) Status(ctx context.Context) (s Status, err error) {
	err = d.call(ctx, http.MethodGet, "/v1/status", &s)
	return s, err
}

// Drain starts moving a node's replicas away.
func (d *Driver) Drain(ctx context.Context, node string) error {
	return d.call(ctx, http.MethodPost, "/v1/nodes/"+node+"/drain", nil)
}

// Migrate starts a migration of every database.
func (d *Driver) Migrate(ctx context.Context, name, sql string) error {
	body, _ := json.Marshal(map[string]string{"name": name, "sql": sql})
	return retry(ctx, func() error {
		return d.exchange(ctx, http.MethodPost, "/v1/migrations", bytes.NewReader(body), io.Discard)
	})
}

// Migrated reports whether every database has had a migration.
func (d *Driver) Migrated(ctx context.Context, name string) (bool, error) {
	var m struct{ Done, Total int }
	err := d.call(ctx, http.MethodGet, "/v1/migrations/"+name, &m)
	return m.Done == m.Total, err
}

// Forget removes a drained node from the cluster.
func (d *Driver) Forget(ctx context.Context, node string) error {
	return d.call(ctx, http.MethodDelete, "/v1/nodes/"+node, nil)
}

// Verify fails unless a database's replicas hold the same bytes. It compares their hashes
// itself, and waits for replicas that give none, such as one that is still being rebuilt.
func (d *Driver) Verify(ctx context.Context, name string) error {
	want := min(3, len(*d.nodes.Load()))
	return retry(ctx, func() error {
		var v struct {
			Identical bool
			Replicas  []struct{ Node, SHA256, Error string }
		}
		if err := d.call(ctx, http.MethodPost, databases+name+"/verify", &v); err != nil {
			return err
		}
		hashes, answered := map[string]bool{}, 0
		for _, r := range v.Replicas {
			if r.SHA256 != "" {
				hashes[r.SHA256] = true
				answered++
			}
		}
		switch {
		case len(hashes) <= 1 && answered < max(want, len(v.Replicas)):
			return transient{fmt.Errorf("replicas are missing: %v", v.Replicas)}
		case len(hashes) > 1 || !v.Identical:
			return fmt.Errorf("the replicas differ: %v", v.Replicas)
		}
		return nil
	})
}

// Execute runs one statement on the stream that baton names, or on a new one. It returns the
// statement's first value if that is text, and with keep the baton that continues the stream.
func (d *Driver) Execute(ctx context.Context, name, baton, sql string, keep bool,
) (value, next string, err error) {
	in := []byte("{")
	if baton != "" {
		in = append(hrana.AppendString(append(in, `"baton":`...), baton), ',')
	}
	in = hrana.AppendString(append(in, `"requests":[{"type":"execute","stmt":{"sql":`...), sql)
	if in = append(in, "}}"...); !keep {
		in = append(in, `,{"type":"close"}`...)
	}
	var out bytes.Buffer
	body := bytes.NewReader(append(in, "]}"...))
	if err := d.exchange(ctx, http.MethodPost, "/db/"+name+"/v2/pipeline", body, &out); err != nil {
		return "", "", err
	}
	resp, err := hrana.ParseResponse(out.Bytes())
	if err == nil {
		err = firstError(resp)
	}
	if hasCode(err, "NOT_APPLIED") || hasCode(err, "OUTCOME_UNKNOWN") {
		err = transient{err}
	}
	v, _ := onlyValue(resp)
	return v.Text(), resp.Baton, err
}

// Run executes a statement that is safe to repeat, until it is answered.
func (d *Driver) Run(ctx context.Context, name, sql string) error {
	return retry(ctx, func() error {
		_, _, err := d.Execute(ctx, name, "", sql, false)
		return err
	})
}

// Query is Run for the audit, which judges the value and not the time that it took. A long read has
// the lowest priority, so on a busy machine even a modest one can pass the server's time limit.
func (d *Driver) Query(ctx context.Context, name, sql string) (value string, err error) {
	err = retry(ctx, func() error {
		value, _, err = d.Execute(ctx, name, "", sql, false)
		if hasCode(err, "SQLITE_INTERRUPT") {
			return transient{err}
		}
		return err
	})
	return value, err
}

// Usage reads a node's totals from its /metrics.
func (d *Driver) Usage(ctx context.Context, url string) (u report.Usage, err error) {
	resp, err := d.request(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return u, err
	}
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return u, statusError{resp.StatusCode, string(page)}
	}
	metrics := map[string]*float64{
		"process_cpu_seconds_total":         &u.CPU,
		"process_resident_memory_bytes":     &u.Memory,
		"process_open_fds":                  &u.OpenFiles,
		"flotilla_disk_syncs_total":         &u.Syncs,
		"flotilla_disk_written_bytes_total": &u.DiskBytes,
		"flotilla_log_syncs_total":          &u.LogSyncs,
		"flotilla_log_entries_total":        &u.Entries,
		"flotilla_log_written_bytes_total":  &u.Logged,
		"flotilla_log_bytes":                &u.LogBytes,
		"flotilla_elections_total":          &u.Elections,
		"flotilla_handovers_total":          &u.Handovers,
		"flotilla_recovered_bytes_total":    &u.Copied,
		"flotilla_recovery_bytes":           &u.RecoveryBytes,
	}
	for line := range strings.Lines(string(page)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if field := metrics[name]; field != nil && err == nil {
			*field, err = strconv.ParseFloat(value, 64)
		}
	}
	return u, err
}
