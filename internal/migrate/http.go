package migrate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

const failuresPerPage = 1000

// A Route answers an administrator's request with a value to send as JSON, or with one of package
// cluster's errors. The server has checked the token, and limits the body.
type Route = func(*http.Request) (status int, body any, err error)

// Routes returns the HTTP API of migrations, by http.ServeMux pattern.
func (m *Migrator) Routes() map[string]Route { return handlers{m}.routes() }

// handlers turn requests into a Migrator's calls.
type handlers struct{ *Migrator }

func (m handlers) routes() map[string]Route {
	routes := map[string]Route{
		"GET /v1/migrations":                      m.serveList,
		"POST /v1/migrations":                     m.serveSubmit,
		"POST /v1/migrations/rehearse":            m.serveRehearse,
		"POST /v1/migrations/adopt":               m.serveAdopt,
		"POST /v1/migrations/retire":              m.serveRetire,
		"GET /v1/migrations/{name}":               m.serveStatus,
		"GET /v1/migrations/{name}/failures":      m.serveFailures,
		"DELETE /v1/migrations/{name}":            m.serveWithdraw,
		"PUT /v1/databases/{database}/hold":       serveHoldChange(m.Hold),
		"GET /v1/databases/{database}/hold":       m.serveHoldState,
		"DELETE /v1/databases/{database}/hold":    serveHoldChange(m.Release),
		"GET /v1/databases/{database}/migrations": m.serveApplied,
		"POST /v1/migrations/{name}/retry": m.thenStatus(func(r *http.Request, h history) error {
			return m.retry(r.Context(), h)
		}),
		"POST /v1/migrations/{name}/resume": m.thenStatus(func(r *http.Request, h history) error {
			return m.resume(r.Context(), h)
		}),
		"POST /v1/migrations/{name}/skip/{database}": m.thenStatus(m.serveSkip),
	}
	for pattern, serve := range routes {
		routes[pattern] = func(r *http.Request) (int, any, error) {
			if err := m.cluster.Check(); err != nil {
				return 0, nil, err
			}
			return serve(r)
		}
	}
	return routes
}

func (m handlers) serveSkip(r *http.Request, h history) error {
	db, err := cluster.ParseRef(r.PathValue("database"), r.URL.RawQuery)
	if err != nil {
		return err
	}
	return m.skip(r.Context(), h, db)
}

// decode refuses whatever encoding/json would change or drop without a word.
func decode(r *http.Request, into any) error {
	body, err := io.ReadAll(r.Body)
	if err == nil && !hrana.IsUnicode(body) {
		err = hrana.ErrNotUnicode
	}
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.DisallowUnknownFields()
		if err = decoder.Decode(into); err == nil && !json.Valid(body) {
			err = errors.New("more follows its first value")
		}
	}
	if err != nil {
		return fmt.Errorf("%w request body: %w", cluster.ErrInvalid, err)
	}
	return nil
}

// condition returns a parameter that a request may leave out. An empty one, as from an unset
// variable, must not pass for none.
func condition(r *http.Request, key string) (string, error) {
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil || params.Has(key) && params.Get(key) == "" {
		return "", fmt.Errorf("%w %s: it is empty or malformed", cluster.ErrInvalid, key)
	}
	return params.Get(key), nil
}

func serveHoldChange(change func(ctx context.Context, database, id string) error) Route {
	return func(r *http.Request) (int, any, error) {
		name := r.PathValue("database")
		id, err := condition(r, "id")
		if err != nil {
			return 0, nil, err
		}
		return http.StatusOK, map[string]string{"name": name}, change(r.Context(), name, id)
	}
}

func (m handlers) serveHoldState(r *http.Request) (int, any, error) {
	state, err := m.HoldState(r.Context(), r.PathValue("database"))
	return http.StatusOK, state, err
}

func (m handlers) serveList(r *http.Request) (int, any, error) {
	c, err := m.store.read(r.Context())
	if err != nil {
		return 0, nil, err
	}
	statuses, err := m.report(r.Context(), c, c.history)
	return http.StatusOK, Listing{
		Migrations: statuses, Withdrawn: c.withdrawn, Held: c.held, NotesPasts: true,
	}, err
}

func (m handlers) serveWithdraw(r *http.Request) (int, any, error) {
	name := r.PathValue("name")
	return http.StatusOK, withdrawnStatus(name), m.Withdraw(r.Context(), name)
}

func (m handlers) serveRetire(r *http.Request) (int, any, error) {
	var retirement Retirement
	if err := decode(r, &retirement); err != nil {
		return 0, nil, err
	}
	return http.StatusOK, retirement, m.Retire(r.Context(), retirement)
}

func (m handlers) serveApplied(r *http.Request) (int, any, error) {
	names, err := m.Applied(r.Context(), r.PathValue("database"))
	return http.StatusOK, map[string]any{"applied": names}, err
}

// withdrawnStatus has no counts: only each database knows whether it had the migration.
func withdrawnStatus(name string) any {
	return map[string]string{"name": name, "state": StateWithdrawn}
}

func (m handlers) serveSubmit(r *http.Request) (int, any, error) {
	var s Request
	if err := decode(r, &s); err != nil {
		return 0, nil, err
	}
	if s.Blank() && !s.MayBeBlank {
		return 0, nil, script{name: s.Name, invalid: errNoStatement}.check()
	}
	return http.StatusAccepted, map[string]string{"name": s.Name}, m.Submit(r.Context(), s.Submission, s.Only...)
}

func (m handlers) serveRehearse(r *http.Request) (int, any, error) {
	var rehearsal Rehearsal
	if err := decode(r, &rehearsal); err != nil {
		return 0, nil, err
	}
	if !cluster.ValidName(rehearsal.Database) {
		return 0, nil, fmt.Errorf("%w database name %q", cluster.ErrInvalid, rehearsal.Database)
	}
	outcome, err := m.Rehearse(r.Context(), rehearsal)
	return http.StatusOK, outcome, err
}

func (m handlers) serveAdopt(r *http.Request) (int, any, error) {
	var a Adoption
	if err := decode(r, &a); err != nil {
		return 0, nil, err
	}
	adopted, err := m.Adopt(r.Context(), a)
	return http.StatusOK, map[string]bool{"adopted": adopted}, err
}

func (m handlers) serveStatus(r *http.Request) (int, any, error) {
	name := r.PathValue("name")
	c, err := m.store.read(r.Context())
	if err != nil {
		return 0, nil, err
	}
	if slices.Contains(c.withdrawn, name) {
		return http.StatusOK, withdrawnStatus(name), nil
	}
	h, err := c.upTo(name)
	if err != nil {
		return 0, nil, err
	}
	statuses, err := m.report(r.Context(), c, h)
	return http.StatusOK, statuses[len(h)-1], err
}

// report is statuses for a client. One that hears of a release may count on it in every cell.
func (m handlers) report(ctx context.Context, c *catalog, h history) ([]Status, error) {
	statuses, err := m.statuses(ctx, c, h)
	if err == nil && len(h.released()) > 0 && (c.version != 0 || m.cluster.Size() > oneHome) {
		err = systemsql.Harmless(m.store.updateCopies(ctx, ""))
	}
	return statuses, err
}

// historyFor returns the history that ends in a request's migration. A correction takes the name of
// the migration that it replaces, so a request may give the checksum too.
func (m handlers) historyFor(r *http.Request) (history, error) {
	name := r.PathValue("name")
	checksum, err := condition(r, "checksum")
	if err != nil {
		return nil, err
	}
	h, err := m.store.historyTo(r.Context(), name)
	if err == nil && checksum != "" && checksum != h[len(h)-1].checksum {
		return nil, fmt.Errorf("%w: migration %q has been replaced", cluster.ErrRefused, name)
	}
	return h, err
}

// thenStatus answers a change with the migration's Status after it.
func (m handlers) thenStatus(change func(*http.Request, history) error) Route {
	return func(r *http.Request) (int, any, error) {
		h, err := m.historyFor(r)
		if err == nil {
			err = change(r, h)
		}
		if err != nil {
			return 0, nil, err
		}
		status, body, err := m.serveStatus(r)
		if err != nil {
			err = fmt.Errorf("%w: %v", cluster.ErrUnknown, err) // it must not read as NOT_APPLIED
		}
		return status, body, err
	}
}

// A Failure is a database's refusal of a migration.
type Failure struct {
	Database  string `json:"database"`
	Migration string `json:"migration"`
	Message   string `json:"message"`
}

// FailurePage is one page of failures, in order of database. Next is empty on the last.
type FailurePage struct {
	Failures []Failure `json:"failures"`
	Next     string    `json:"next"`
}

func (m handlers) serveFailures(r *http.Request) (int, any, error) {
	h, err := m.store.historyTo(r.Context(), r.PathValue("name"))
	if err != nil {
		return 0, nil, err
	}
	entries, more, err := m.cluster.Directory().Refusing(
		r.Context(), h.ids(), r.URL.Query().Get("after"), failuresPerPage)
	page := FailurePage{Failures: make([]Failure, len(entries))}
	for i, e := range entries {
		page.Failures[i] = Failure{e.Name, h[h.indexOfID(e.Schema.Refused)].name, shownRefusal(r.Context(), e.Schema.Refusal)}
		if more {
			page.Next = e.Name
		}
	}
	return http.StatusOK, page, err
}

var sqliteCode = regexp.MustCompile(`^SQLITE_[A-Z_]+: `)

// shownRefusal keeps a database's own words from those who may not see its rows.
func shownRefusal(ctx context.Context, refusal string) string {
	if auth.SeesRows(ctx) {
		return refusal
	}
	return sqliteCode.FindString(refusal) + "only an admin token is shown the message, which may quote rows"
}
