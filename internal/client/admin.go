package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

const pageSize = 1000

func databasePath(name string) string  { return "/v1/databases/" + url.PathEscape(name) }
func nodePath(name string) string      { return "/v1/nodes/" + url.PathEscape(name) }
func migrationPath(name string) string { return "/v1/migrations/" + url.PathEscape(name) }

// refPath returns a path under a database's, which no later database of that name answers to.
func refPath(db cluster.Ref, rest string) string {
	if db.ID == 0 {
		return databasePath(db.Name) + rest
	}
	return fmt.Sprintf("%s%s?id=%d", databasePath(db.Name), rest, db.ID)
}

// inspection returns a POST that changes nothing, and takes as long as its database is large.
func inspection(path string) exchange {
	return exchange{method: http.MethodPost, path: path, readOnly: true, lengthy: true}
}

// A version is what a node says of a name or its hold, for a change to quote.
type version struct{ ID, Cutoff string }

func (v version) query() string { return "?id=" + url.QueryEscape(v.ID) }

// conditionally reads a version, and makes a change on the condition that this is still current. So
// however late the request arrives, it undoes nothing that was done meanwhile. An earlier request
// that arrives late can outdate the version too, and then the change is made again.
func (c *Client) conditionally(ctx context.Context, path string, change func(version) error,
) (err error) {
	var last version
	for range attempts {
		var current version
		if err := c.call(ctx, http.MethodGet, path, nil, &current); err != nil {
			return err
		}
		if err != nil && current == last {
			break
		}
		if last, err = current, change(current); code(err) != "REFUSED" {
			break
		}
	}
	return err
}

// promptly makes a change that a node begins soon or never. If there is no answer, it returns only
// once the deadline has passed, so that the request cannot overtake what the caller does next.
func (c *Client) promptly(ctx context.Context, x exchange, in, out any) error {
	var issued struct {
		Deadline string
		Seconds  float64
	}
	if err := c.call(ctx, http.MethodGet, "/v1/deadline", nil, &issued); err != nil {
		return err
	}
	passed := time.After(time.Duration(issued.Seconds * float64(time.Second)))
	separator := "?"
	if strings.Contains(x.path, "?") {
		separator = "&"
	}
	x.path += separator + "deadline=" + url.QueryEscape(issued.Deadline)
	if c.secret != nil {
		x.proof = c.secret.Proof(issued.Deadline)
	}
	err := c.callAs(ctx, x, in, out)
	if Uncertain(err) {
		select {
		case <-passed:
		case <-ctx.Done():
		}
	}
	return err
}

// Create makes an empty database.
func (c *Client) Create(ctx context.Context, name string) error {
	return c.Import(ctx, name, nil, 0)
}

// Import makes a database from a SQLite file.
func (c *Client) Import(ctx context.Context, name string, file io.ReaderAt, size int64) error {
	_, err := c.ImportWith(ctx, name, file, size, cluster.Past{})
	return err
}

// ImportWith is Import with a word on the file's migrations. It returns those that then ran.
func (c *Client) ImportWith(ctx context.Context, name string, file io.ReaderAt, size int64,
	past cluster.Past) (ran []string, _ error) {
	path, params := databasePath(name), past.Query()
	var answer bytes.Buffer
	err := c.conditionally(ctx, path+"/id", func(v version) error {
		params.Set("id", v.ID)
		return c.retry(ctx, false, func() error {
			answer.Reset()
			return c.node.send(ctx, exchange{
				method: http.MethodPut, path: path + "?" + params.Encode(), lengthy: size > 0,
				body: io.NewSectionReader(file, 0, size), size: size, out: &answer,
			})
		})
	})
	var created struct {
		URL        string
		NodeURL    string `json:"node_url"`
		Migrations []string
	}
	_ = json.Unmarshal(answer.Bytes(), &created) // the database exists, whatever else is said
	if public, ok := strings.CutSuffix(created.URL, "/db/"+name+"/"); ok && created.URL != created.NodeURL {
		c.public.Store(&public)
	}
	return created.Migrations, err
}

// Export writes a snapshot of a database to w. After an error, w may hold part of one.
func (c *Client) Export(ctx context.Context, db cluster.Ref, w io.Writer) error {
	return c.retry(ctx, true, func() error {
		return c.node.send(ctx, exchange{
			method: http.MethodGet, path: refPath(db, "/export"), lengthy: true,
			out: w, mediaType: "application/vnd.sqlite3", sized: true,
		})
	})
}

// Page lists up to limit databases whose names sort after the given one.
func (c *Client) Page(ctx context.Context, after string, limit int) (cluster.DatabasePage, error) {
	var page cluster.DatabasePage
	path := fmt.Sprintf("/v1/databases?after=%s&limit=%d", url.QueryEscape(after), limit)
	err := c.call(ctx, http.MethodGet, path, nil, &page)
	return page, err
}

// List returns every database, in order of name.
func (c *Client) List(ctx context.Context) ([]cluster.DatabaseEntry, error) {
	all := []cluster.DatabaseEntry{}
	for after := ""; ; {
		page, err := c.Page(ctx, after, pageSize)
		if err != nil {
			return nil, err
		}
		all = append(all, page.Databases...)
		if after = page.Next; after == "" {
			return all, nil
		}
	}
}

// ListAvailable is List for the cells that answer, and says which do not.
func (c *Client) ListAvailable(ctx context.Context) (cluster.DatabasePage, error) {
	all := cluster.DatabasePage{Databases: []cluster.DatabaseEntry{}}
	for after := ""; ; {
		var page cluster.DatabasePage
		path := fmt.Sprintf("/v1/databases?partial=true&after=%s&limit=%d", url.QueryEscape(after),
			pageSize)
		if err := c.call(ctx, http.MethodGet, path, nil, &page); err != nil {
			return all, err
		}
		all.Databases = append(all.Databases, page.Databases...)
		missing := append(all.MissingCells, page.MissingCells...)
		all.MissingCells = slices.Compact(slices.Sorted(slices.Values(missing)))
		if all.Incomplete = all.Incomplete || page.Incomplete; page.Next == "" {
			return all, nil
		}
		after = page.Next
	}
}

// Cells returns the cells, and the names that belong in each.
func (c *Client) Cells(ctx context.Context) ([]cluster.Cell, error) {
	var answer struct{ Cells []cluster.Cell }
	err := c.call(ctx, http.MethodGet, "/v1/cells", nil, &answer)
	return answer.Cells, err
}

// Troubled returns the databases that are in a state other than healthy, in order of name.
func (c *Client) Troubled(ctx context.Context, state health.State) (cluster.DatabasePage, error) {
	const most = 10_000 // that a page may have; each costs the cluster a look at all databases
	all := cluster.DatabasePage{Databases: []cluster.DatabaseEntry{}}
	for after := ""; ; {
		var page cluster.DatabasePage
		path := fmt.Sprintf("/v1/databases?state=%s&after=%s&limit=%d", state,
			url.QueryEscape(after), most)
		if err := c.call(ctx, http.MethodGet, path, nil, &page); err != nil {
			return all, err
		}
		all.Databases = append(all.Databases, page.Databases...)
		if all.Incomplete = all.Incomplete || page.Incomplete; page.Next == "" {
			return all, nil
		}
		after = page.Next
	}
}

// Describe returns the state of a database's replicas.
func (c *Client) Describe(ctx context.Context, name string) (d cluster.Database, err error) {
	err = c.call(ctx, http.MethodGet, databasePath(name), nil, &d)
	return d, err
}

// Identify returns a reference to the database that has a name now, and to no later one.
func (c *Client) Identify(ctx context.Context, name string) (cluster.Ref, error) {
	d, err := c.Describe(ctx, name)
	return cluster.Ref{Name: name, ID: d.ID}, err
}

// Verify has a database's replicas compare their bytes.
func (c *Client) Verify(ctx context.Context, name string) (v cluster.Verification, err error) {
	err = c.callAs(ctx, inspection(databasePath(name)+"/verify"), nil, &v)
	return v, err
}

// Delete destroys a database.
func (c *Client) Delete(ctx context.Context, db cluster.Ref) error {
	return c.call(ctx, http.MethodDelete, refPath(db, ""), nil, nil)
}

// Revoke ends every token issued so far for a database.
func (c *Client) Revoke(ctx context.Context, db cluster.Ref) (Revoked, error) {
	done := Revoked{Name: db.Name}
	err := c.conditionally(ctx, databasePath(db.Name)+"/id", func(v version) error {
		if db.ID != 0 {
			v.ID = fmt.Sprint(db.ID)
		}
		query := v.query() + "&cutoff=" + url.QueryEscape(v.Cutoff)
		return c.call(ctx, http.MethodPost, databasePath(db.Name)+"/revoke"+query, nil, &done)
	})
	return done, err
}

// IssuedToken is a token that the cluster has made.
type IssuedToken struct {
	Token string `json:"token"`
	ID    string `json:"id"`
}

// IssueToken has the cluster make a token for a database.
func (c *Client) IssueToken(ctx context.Context, name string, ttl time.Duration, readOnly bool, subject string) (
	t IssuedToken, err error) {
	body := map[string]any{"ttl": ttl.String(), "read_only": readOnly}
	if subject != "" { // which an earlier release refuses
		body["subject"] = subject
	}
	err = c.call(ctx, http.MethodPost, databasePath(name)+"/tokens", body, &t)
	return t, err
}

// SetMaxSize limits a database's size. Zero restores the default.
func (c *Client) SetMaxSize(ctx context.Context, db cluster.Ref, size int64) error {
	body := map[string]int64{"max_size": size}
	return c.promptly(ctx, exchange{method: http.MethodPatch, path: refPath(db, "")}, body, nil)
}

// GivenUp is what a rescue is to go on without.
type GivenUp struct {
	// Lost names the nodes that are gone for good.
	Lost []string `json:"lost"`
	// LostAreOff is the operator's word that they do not run.
	LostAreOff bool `json:"lost_are_off,omitempty"`
	Backup     bool `json:"without_backup,omitempty"`
	Damaged    bool `json:"without_damaged,omitempty"`
	// KeepTokens has a rescue of the root end none.
	KeepTokens bool `json:"keep_tokens,omitempty"`
}

type rescueRequest struct {
	GivenUp
	Node  string `json:"node,omitempty"`
	After string `json:"after,omitempty"`
}

// Rescue rebuilds a database that has lost its majority from the replica on node, or from the best
// if that is empty.
func (c *Client) Rescue(ctx context.Context, name, node string, without GivenUp) (
	o cluster.RescueOutcome, err error) {
	db := cluster.Ref{Name: name}
	if cluster.ValidName(name) { // the names of Flotilla's own never pass on
		if err := c.call(ctx, http.MethodGet, databasePath(name)+"/id", nil, &db); Unavailable(err) {
			return o, fmt.Errorf("%w; if Flotilla's own databases have no majority, rescue them "+
				"first, as 'flotilla db rescue --all' does", err)
		} else if err != nil {
			return o, err
		}
	}
	x := exchange{method: http.MethodPost, path: refPath(db, "/rescue"), lengthy: true}
	err = c.promptly(ctx, x, rescueRequest{GivenUp: without, Node: node}, &o)
	return o, err
}

// RescueAll rescues the databases that need it on the page that follows after.
func (c *Client) RescueAll(ctx context.Context, after string, without GivenUp) (
	page cluster.RescuePage, err error) {
	x := exchange{method: http.MethodPost, path: "/v1/rescue", lengthy: true}
	err = c.promptly(ctx, x, rescueRequest{GivenUp: without, After: after}, &page)
	return page, err
}

// SetAside lists the copies that nodes have set aside.
func (c *Client) SetAside(ctx context.Context) (list cluster.SetAsideCopies, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/set-aside", nil, &list)
	return list, err
}

// Purge deletes a copy that a node has set aside. Last allows that to be its database's last.
func (c *Client) Purge(ctx context.Context, node, id string, last bool) error {
	path := "/v1/set-aside/" + url.PathEscape(node) + "/" + url.PathEscape(id)
	if last {
		path += "?last=true"
	}
	return c.callAs(ctx, exchange{method: http.MethodDelete, path: path, lengthy: true}, nil, nil)
}

// Nodes lists the cluster's members.
func (c *Client) Nodes(ctx context.Context) ([]cluster.Node, error) {
	var reply struct{ Nodes []cluster.Node }
	err := c.call(ctx, http.MethodGet, "/v1/nodes", nil, &reply)
	return reply.Nodes, err
}

// Drain starts moving a node's replicas away.
func (c *Client) Drain(ctx context.Context, node string) error {
	return c.promptly(ctx, exchange{method: http.MethodPost, path: nodePath(node) + "/drain"}, nil, nil)
}

// ConfirmDisk tells a node that its disk is its latest, so that it waits for no witness. One that
// knows its directory to be a copy needs acceptLoss.
func (c *Client) ConfirmDisk(ctx context.Context, node string, acceptLoss bool) error {
	return c.promptly(ctx, confirmation(nodePath(node), acceptLoss), nil, nil)
}

// ConfirmStarting is ConfirmDisk for every node that waits at its start. It returns their names.
func (c *Client) ConfirmStarting(ctx context.Context, acceptLoss bool) ([]string, error) {
	var reply struct{ Nodes []string }
	err := c.promptly(ctx, confirmation("/v1/cluster", acceptLoss), nil, &reply)
	return reply.Nodes, err
}

func confirmation(of string, acceptLoss bool) exchange {
	x := exchange{method: http.MethodPost, path: of + "/confirm"}
	if acceptLoss {
		x.path += "?accept_data_loss=true"
	}
	return x
}

// Remove makes the cluster forget a drained or dead node.
func (c *Client) Remove(ctx context.Context, node string, without GivenUp) (warning string, _ error) {
	path := nodePath(node) + "?lost=" + url.QueryEscape(strings.Join(without.Lost, ","))
	if without.LostAreOff {
		path += "&lost_are_off=true"
	}
	var reply struct{ Warning string }
	err := c.promptly(ctx, exchange{method: http.MethodDelete, path: path, lengthy: true}, nil, &reply)
	return reply.Warning, err
}

// Overview returns the whole cluster at a glance.
func (c *Client) Overview(ctx context.Context) (o cluster.Overview, err error) {
	x := exchange{method: http.MethodGet, path: "/v1/status"}
	if c.secret != nil { // which a node that is out of touch asks for
		// Behind a load balancer, the node that is asked may not reach the one that issued the proof's deadline.
		if err = c.promptly(ctx, x, nil, &o); !HasStatus(err, http.StatusConflict) {
			return o, err
		}
	}
	err = c.callAs(ctx, x, nil, &o)
	return o, err
}

// Migrate submits a migration. Submitting the same one again changes nothing.
func (c *Client) Migrate(ctx context.Context, s migrate.Submission, only ...string) error {
	return c.retry(ctx, true, func() error {
		return c.call(ctx, http.MethodPost, "/v1/migrations", migrate.Request{Submission: s, Only: only, MayBeBlank: s.Blank()}, nil)
	})
}

// Migrations returns the progress of every migration that is not withdrawn, oldest first.
func (c *Client) Migrations(ctx context.Context) ([]migrate.Status, error) {
	l, err := c.MigrationListing(ctx)
	return l.Migrations, err
}

// MigrationListing is Migrations with the withdrawn ones, and the databases that are held.
func (c *Client) MigrationListing(ctx context.Context) (l migrate.Listing, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/migrations", nil, &l)
	return l, err
}

// AppliedMigrations returns the names of the migrations that a database has had.
func (c *Client) AppliedMigrations(ctx context.Context, database string) ([]string, error) {
	var reply struct{ Applied []string }
	err := c.call(ctx, http.MethodGet, databasePath(database)+"/migrations", nil, &reply)
	return reply.Applied, err
}

// WithdrawMigration keeps a migration from every database that has not had it.
func (c *Client) WithdrawMigration(ctx context.Context, name string) (done Revoked, err error) {
	// Not by its checksum: a status needs every shard, and this must work with the root alone.
	err = c.promptly(ctx, exchange{method: http.MethodDelete, path: migrationPath(name)}, nil, &done)
	return done, err
}

// RetireMigrations declares that migrations which databases have had elsewhere are no longer in force.
func (c *Client) RetireMigrations(ctx context.Context, names []string) (done Revoked, err error) {
	err = c.promptly(ctx, exchange{method: http.MethodPost, path: "/v1/migrations/retire"}, migrate.Retirement{Names: names}, &done)
	return done, err
}

// HoldMigrations keeps all migrations from the database of a name, which need not exist yet.
func (c *Client) HoldMigrations(ctx context.Context, database string) (done Revoked, err error) {
	err = c.changeHold(ctx, http.MethodPut, database, &done)
	return done, err
}

// ReleaseMigrations undoes HoldMigrations, also one whose request has yet to arrive.
func (c *Client) ReleaseMigrations(ctx context.Context, database string) (done Revoked, err error) {
	err = c.changeHold(ctx, http.MethodDelete, database, &done)
	return done, err
}

func (c *Client) changeHold(ctx context.Context, method, database string, answer any) error {
	path := databasePath(database) + "/hold"
	return c.conditionally(ctx, path, func(v version) error {
		return c.call(ctx, method, path+v.query(), nil, answer)
	})
}

// MigrationFailures lists the databases that refused a migration or one before it.
func (c *Client) MigrationFailures(ctx context.Context, name string) ([]migrate.Failure, error) {
	all := []migrate.Failure{}
	for after := ""; ; {
		var page migrate.FailurePage
		path := migrationPath(name) + "/failures?after=" + url.QueryEscape(after)
		if err := c.call(ctx, http.MethodGet, path, nil, &page); err != nil {
			return nil, err
		}
		all = append(all, page.Failures...)
		if after = page.Next; after == "" {
			return all, nil
		}
	}
}

// actionPath returns a path under a migration's, which no correction of that one answers to.
func actionPath(s migrate.Status, action string) string {
	return migrationPath(s.Name) + action + "?checksum=" + url.QueryEscape(s.Checksum)
}

// RetryMigration tries a migration again on the databases that MigrationFailures lists.
func (c *Client) RetryMigration(ctx context.Context, s migrate.Status) error {
	return c.call(ctx, http.MethodPost, actionPath(s, "/retry"), nil, nil)
}

// ResumeMigration lets a paused migration go on to the rest of the fleet.
func (c *Client) ResumeMigration(ctx context.Context, s migrate.Status) (done Revoked, err error) {
	err = c.call(ctx, http.MethodPost, actionPath(s, "/resume"), nil, &done)
	return done, err
}

// SkipMigration counts a migration as applied to a database that refused it.
func (c *Client) SkipMigration(ctx context.Context, s migrate.Status, db cluster.Ref) error {
	path := fmt.Sprint(actionPath(s, "/skip/"+url.PathEscape(db.Name)), "&id=", db.ID)
	return c.call(ctx, http.MethodPost, path, nil, nil)
}

// Adopt records which migrations a database from elsewhere has had, and reports whether it is one.
func (c *Client) Adopt(ctx context.Context, a migrate.Adoption) (bool, error) {
	var reply struct{ Adopted bool }
	err := c.call(ctx, http.MethodPost, "/v1/migrations/adopt", a, &reply)
	return reply.Adopted, err
}

// Rehearse runs on one database those of the migrations that it lacks, and rolls them back.
func (c *Client) Rehearse(ctx context.Context, r migrate.Rehearsal) (migrate.Outcome, error) {
	var outcome migrate.Outcome
	err := c.callAs(ctx, inspection("/v1/migrations/rehearse"), r, &outcome)
	return outcome, err
}
