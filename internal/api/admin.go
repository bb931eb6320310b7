package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/health"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/migrate"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/trailer"
)

// Cluster is what the API needs of a *cluster.Cluster.
type Cluster interface {
	admission.Cluster
	Cells

	Identify(ctx context.Context, name string) (cluster.Ref, error)
	Create(ctx context.Context, db cluster.Ref, file io.Reader) (address string, err error)
	Import(ctx context.Context, db cluster.Ref, file io.Reader, past cluster.Past) (
		address string, migrations []string, err error)
	Delete(ctx context.Context, db cluster.Ref) error
	List(ctx context.Context, after string, limit int) (cluster.DatabasePage, error)
	ListAvailable(ctx context.Context, after string, limit int) (cluster.DatabasePage, error)
	Troubled(ctx context.Context, state health.State, after string, limit int) (
		cluster.DatabasePage, error)
	Describe(ctx context.Context, name string) (cluster.Database, error)
	Export(ctx context.Context, db cluster.Ref) (io.ReadCloser, int64, error)
	Verify(ctx context.Context, name string) (cluster.Verification, error)
	Revoke(ctx context.Context, db cluster.Ref) error
	RevokeToken(ctx context.Context, id string) error
	Issuer() string
	TokenEpoch(ctx context.Context, name string) (int64, error)
	SetMaxSize(ctx context.Context, db cluster.Ref, size int64) error

	Deadline(ahead time.Duration) string
	CheckDeadline(ctx context.Context, deadline string) error

	Rescue(ctx context.Context, db cluster.Ref, node string, lost []string, o ...rescue.Option) (cluster.RescueOutcome, error)
	RescueAll(ctx context.Context, after string, lost []string, o ...rescue.Option) (cluster.RescuePage, error)
	Unfenced(ctx context.Context, lost []string) string
	SetAside(ctx context.Context) (cluster.SetAsideCopies, error)
	Purge(ctx context.Context, node, id string, last bool) error

	Init(ctx context.Context) (cluster.Founded, error)
	Joined() error
	Upgrade(ctx context.Context) (cluster.Upgraded, error)

	Nodes(ctx context.Context) ([]cluster.Node, error)
	Drain(ctx context.Context, node string) error
	ConfirmDisk(ctx context.Context, node string, acceptLoss bool) error
	ConfirmStarting(ctx context.Context, acceptLoss bool) ([]string, error)
	Remove(ctx context.Context, node string, lost []string, o ...rescue.Option) error
	Overview(ctx context.Context) (cluster.Overview, error)
}

const defaultPage, maxPage = 1000, 10_000

// admin translates between HTTP and a Cluster, which makes all decisions.
type admin struct {
	cluster Cluster
	scheme  string // by which clients reach nodes
}

func (a admin) endpoints() map[string]Endpoint {
	return map[string]Endpoint{
		"GET /v1/databases":                    a.list,
		"GET /v1/databases/{name}/id":          query(a.cluster.Identify),
		"DELETE /v1/databases/{database}":      command(a.cluster.Delete),
		"POST /v1/databases/{database}/revoke": command(a.cluster.Revoke),
		"PATCH /v1/databases/{database}":       a.configure,

		// These also take the names of Flotilla's own databases, which may need rescue too.
		"GET /v1/databases/{name}":         query(a.cluster.Describe),
		"POST /v1/databases/{name}/verify": query(a.cluster.Verify),
		"POST /v1/databases/{name}/rescue": a.rescue,

		"POST /v1/rescue":                  a.rescueAll,
		"GET /v1/set-aside":                a.setAside,
		"DELETE /v1/set-aside/{node}/{id}": a.purge,

		"POST /v1/cluster/confirm": a.confirmStarting,
		"POST /v1/cluster/init":    wholeCluster(a.cluster.Init),
		"POST /v1/cluster/upgrade": wholeCluster(a.cluster.Upgrade),

		"GET /v1/cells":                  a.cells,
		"POST /v1/cells/{cell}/weight":   a.weigh,
		"POST /v1/databases/{name}/move": a.move,

		"GET /v1/nodes":                 a.nodes,
		"POST /v1/nodes/{node}/drain":   a.drain,
		"POST /v1/nodes/{node}/confirm": a.confirm,
		"DELETE /v1/nodes/{node}":       a.remove,
		"GET /v1/deadline":              a.issueDeadline,
		"GET /v1/status":                a.status,
	}
}

// named is the answer to a request that has nothing to tell but its success.
type named struct {
	Name string `json:"name"`
}

func query[T any](ask func(ctx context.Context, database string) (T, error)) Endpoint {
	return func(r *http.Request) (int, any, error) {
		answer, err := ask(r.Context(), r.PathValue("name"))
		return http.StatusOK, answer, err
	}
}

func wholeCluster[T any](do func(context.Context) (T, error)) Endpoint {
	return func(r *http.Request) (int, any, error) {
		answer, err := do(r.Context())
		return http.StatusOK, answer, err
	}
}

func command(do func(context.Context, cluster.Ref) error) Endpoint {
	return func(r *http.Request) (int, any, error) {
		db, err := refOf(r)
		if err != nil {
			return 0, nil, err
		}
		return http.StatusOK, named{db.Name}, do(r.Context(), db)
	}
}

// refOf returns the database that a request is for.
func refOf(r *http.Request) (cluster.Ref, error) {
	return cluster.ParseRef(r.PathValue("database"), r.URL.RawQuery)
}

const sqliteType = "application/vnd.sqlite3"

func (a admin) create(w http.ResponseWriter, r *http.Request) {
	db, err := refOf(r)
	past, invalid := cluster.ParsePast(r.URL.RawQuery)
	if err = cmp.Or(err, invalid); err != nil {
		fail(w, r, problemOf(err))
		return
	}
	body := bufio.NewReader(&transfer{admin: r, w: w, body: r.Body})
	var file io.Reader = body
	switch {
	case r.ContentLength == 0:
		file = nil
	case r.ContentLength < 0:
		if _, err := body.Peek(1); err == io.EOF {
			file = nil
		}
	}
	if file == nil && r.Header.Get("Content-Type") == sqliteType {
		file = body // an import, of a file that is empty
	}
	var address string
	var created struct {
		Name       string   `json:"name"`
		URL        string   `json:"url"`
		NodeURL    string   `json:"node_url"`             // in the database's cell
		Migrations []string `json:"migrations,omitempty"` // that an import ran
	}
	switch {
	case file != nil:
		address, created.Migrations, err = a.cluster.Import(r.Context(), db, file, past)
	case past == cluster.Past{}, past == cluster.Past{AppliedThrough: migrate.NoMigration}:
		address, err = a.cluster.Create(r.Context(), db, nil)
	default:
		err = fmt.Errorf("%w request: its URL describes a file to import, but its body has no file", cluster.ErrInvalid)
	}
	best := url.URL{Scheme: a.scheme, Host: address, Path: "/db/" + db.Name + "/"}
	created.Name, created.URL, created.NodeURL = db.Name, best.String(), best.String()
	if origin := sharedOrigin(r); origin != "" {
		created.URL = origin + best.Path
	}
	finish(w, r, http.StatusCreated, created, err)
}

func (a admin) export(w http.ResponseWriter, r *http.Request) {
	db, err := refOf(r)
	if err != nil {
		fail(w, r, problemOf(err))
		return
	}
	file, size, err := a.cluster.Export(r.Context(), db)
	if err != nil {
		fail(w, r, problemOf(err))
		return
	}
	defer file.Close()
	if size == 0 { // it was never written, and would look like an export that failed
		page := sqlite.EmptyDatabase()
		file, size = io.NopCloser(bytes.NewReader(page)), int64(len(page))
	}
	summed, size, err := trailer.Append(file, size)
	if err != nil {
		fail(w, r, problemOf(fmt.Errorf("%w: %v", cluster.ErrNotApplied, err)))
		return
	}
	w.Header().Set("Content-Type", sqliteType)
	w.Header().Set("Content-Disposition", `attachment; filename="`+db.Name+`.db"`)
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	// A proxy may drop the length and end its answer by closing, which a cut looks just like.
	w.Header().Set("Flotilla-Size", strconv.FormatInt(size, 10))
	if _, err := io.Copy(&transfer{admin: r, w: w}, summed); err != nil {
		panic(http.ErrAbortHandler) // so that the client cannot take a part for the whole
	}
}

func (a admin) list(r *http.Request) (int, any, error) {
	params := r.URL.Query()
	limit, err := limitOf(params, defaultPage)
	if err = cmp.Or(err, without(r, "a list by name", "from", "to")); err != nil {
		return 0, nil, err
	}
	var page cluster.DatabasePage
	switch state := health.State(params.Get("state")); state {
	case "":
		list := a.cluster.List
		if asks(r, "partial") {
			list = a.cluster.ListAvailable
		}
		page, err = matching(r.Context(), list, callerOf(r).who.Match, params.Get("after"), limit)
	case health.AtRisk, health.Unavailable:
		page, err = a.cluster.Troubled(r.Context(), state, params.Get("after"), limit)
	default:
		err = fmt.Errorf("%w: state must be %s or %s", cluster.ErrInvalid,
			health.Unavailable, health.AtRisk)
	}
	if page.Databases == nil {
		page.Databases = []cluster.DatabaseEntry{}
	}
	return http.StatusOK, page, err
}

type lister = func(ctx context.Context, after string, limit int) (cluster.DatabasePage, error)

// matching lists only the databases in a pattern. Not even its Next names another.
func matching(ctx context.Context, list lister, p auth.Pattern, after string, limit int) (cluster.DatabasePage, error) {
	if p == "" {
		return list(ctx, after, limit)
	}
	var found cluster.DatabasePage
	for {
		page, err := list(ctx, after, maxPage)
		if err != nil {
			return found, err
		}
		found.Incomplete = found.Incomplete || page.Incomplete
		found.MissingCells = slices.Compact(slices.Sorted(slices.Values(append(found.MissingCells, page.MissingCells...))))
		for _, entry := range page.Databases {
			if p.Has(entry.Name) {
				found.Databases = append(found.Databases, entry)
			}
		}
		if len(found.Databases) > limit {
			found.Databases, found.Next = found.Databases[:limit], found.Databases[limit-1].Name
			return found, nil
		}
		if after = page.Next; after == "" {
			return found, nil
		}
	}
}

type sizeLimit struct {
	MaxSize *int64 `json:"max_size"`
}

func (a admin) configure(r *http.Request) (int, any, error) {
	var change sizeLimit
	err := decode(r, &change)
	if err != nil || change.MaxSize == nil || *change.MaxSize < 0 {
		return 0, nil, fmt.Errorf(`%w: send {"max_size": BYTES}, or 0 for the default`,
			cluster.ErrInvalid)
	}
	return command(func(ctx context.Context, db cluster.Ref) error {
		return a.cluster.SetMaxSize(ctx, db, *change.MaxSize)
	})(r)
}

func (a admin) drain(r *http.Request) (int, any, error) {
	name := r.PathValue("node")
	return http.StatusOK, named{name}, a.cluster.Drain(r.Context(), name)
}

func (a admin) confirm(r *http.Request) (int, any, error) {
	name := r.PathValue("node")
	return http.StatusOK, named{name}, a.cluster.ConfirmDisk(r.Context(), name, asks(r, "accept_data_loss"))
}

func (a admin) confirmStarting(r *http.Request) (int, any, error) {
	nodes, err := a.cluster.ConfirmStarting(r.Context(), asks(r, "accept_data_loss"))
	return http.StatusOK, map[string]any{"nodes": nodes}, err
}

func (a admin) nodes(r *http.Request) (int, any, error) {
	nodes, err := a.cluster.Nodes(r.Context())
	return http.StatusOK, map[string]any{"nodes": nodes}, err
}

func (a admin) status(r *http.Request) (int, any, error) {
	overview, err := a.cluster.Overview(r.Context())
	return http.StatusOK, overview, err
}
