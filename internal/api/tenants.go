package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/usage"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// usageRoutes has the requests that show what tenants use and run, and stop them.
type usageRoutes struct {
	*Server
	byName Endpoint // lists databases
}

func (o usageRoutes) addTo(endpoints map[string]Endpoint) {
	endpoints["GET /v1/databases"] = o.list
	endpoints["GET /v1/usage"] = o.allUsage
	endpoints["GET /v1/databases/{database}/usage"] = o.usage
	endpoints["GET /v1/queries"] = o.queries
	endpoints["DELETE /v1/queries/{id}"] = o.cancel
	endpoints["POST /v1/databases/{database}/suspend"] = o.suspend
	endpoints["POST /v1/databases/{database}/resume"] = o.setSuspension(membership.NotSuspended)
}

// limitOf returns the size of the page that a request asks for.
func limitOf(params url.Values, standard int) (int, error) {
	n, err := strconv.Atoi(cmp.Or(params.Get("limit"), strconv.Itoa(standard)))
	if err != nil || n < 1 {
		return 0, fmt.Errorf("%w: limit must be a positive number", cluster.ErrInvalid)
	}
	return min(n, maxPage), nil
}

func (o usageRoutes) list(r *http.Request) (int, any, error) {
	params := r.URL.Query()
	by := directory.Measure(strings.ToLower(params.Get("sort")))
	node, ranked := params.Get("node"), by != "" && by != "name"
	if !ranked && node == "" {
		return o.byName(r)
	}
	limit, err := limitOf(params, defaultPage)
	if params.Get("state") != "" || ranked && node != "" {
		err = fmt.Errorf("%w: give only one of sort, node and state", cluster.ErrInvalid)
	}
	if err = cmp.Or(err, without(r, "sort or node", "partial")); err != nil {
		return 0, nil, err
	}
	if node != "" {
		if err := without(r, "node", "from", "to"); err != nil {
			return 0, nil, err
		}
		page, err := o.o.Usage.On(r.Context(), node, params.Get("after"), limit)
		return http.StatusOK, page, err
	}
	page, err := o.o.Usage.Rank(r.Context(), by, usage.RangeOf(params), params.Get("after"), limit)
	return http.StatusOK, page, err
}

func (o usageRoutes) allUsage(r *http.Request) (int, any, error) {
	params := r.URL.Query()
	days := usage.RangeOf(params)
	limit, err := limitOf(params, maxPage)
	if err != nil {
		return 0, nil, err
	}
	if days != (usage.Range{}) {
		limit = min(limit, defaultPage) // each has up to 90 days
	}
	list := o.o.Usage.List
	if asks(r, "deleted") {
		list = o.o.Usage.Deleted
	}
	page, err := list(r.Context(), days, params.Get("after"), limit)
	return http.StatusOK, page, err
}

func (o usageRoutes) usage(r *http.Request) (int, any, error) {
	report, err := o.o.Usage.Of(r.Context(), r.PathValue("database"), usage.RangeOf(r.URL.Query()))
	return http.StatusOK, report, err
}

// queries shows the values in a statement's text only to those who may read the rows.
func (o usageRoutes) queries(r *http.Request) (int, any, error) {
	list, err := o.o.Activity.Queries(r.Context())
	if !auth.SeesRows(r.Context()) {
		for i, q := range list.Queries {
			list.Queries[i].SQL = sqltext.Redact(q.SQL)
		}
	}
	return http.StatusOK, list, err
}

func (o usageRoutes) cancel(r *http.Request) (int, any, error) {
	id := r.PathValue("id")
	return http.StatusOK, map[string]string{"id": id}, o.o.Activity.Cancel(r.Context(), id)
}

type suspension struct {
	WritesOnly bool `json:"writes_only"`
}

func (o usageRoutes) suspend(r *http.Request) (int, any, error) {
	var wish suspension
	if err := decode(r, &wish); err != nil {
		return 0, nil, err
	}
	if wish.WritesOnly {
		return o.setSuspension(membership.WritesSuspended)(r)
	}
	return o.setSuspension(membership.Suspended)(r)
}

func (o usageRoutes) setSuspension(to membership.Suspension) Endpoint {
	return command(func(ctx context.Context, db cluster.Ref) error { return o.o.Activity.Suspend(ctx, db, to) })
}
