package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/activity"
	"github.com/flotilla-db/flotilla/internal/cluster/usage"
)

func rangeQuery(days usage.Range) url.Values { return url.Values{"from": {days.From}, "to": {days.To}} }

// Usage returns what a database has used.
func (c *Client) Usage(ctx context.Context, name string, days usage.Range) (report usage.Report, err error) {
	err = c.call(ctx, http.MethodGet, databasePath(name)+"/usage?"+rangeQuery(days).Encode(), nil, &report)
	return report, err
}

// AllUsage returns what each database has used, or each that has been deleted.
func (c *Client) AllUsage(ctx context.Context, days usage.Range, deleted bool) (usage.Page, error) {
	params := rangeQuery(days)
	params.Set("deleted", strconv.FormatBool(deleted))
	return c.usagePages(ctx, "/v1/usage", params, 0)
}

// Rank returns the databases with the most size, calls or cpu: so many, or all for zero.
func (c *Client) Rank(ctx context.Context, by string, most int) (usage.Page, error) {
	return c.usagePages(ctx, "/v1/databases", url.Values{"sort": {by}}, most)
}

func (c *Client) usagePages(ctx context.Context, path string, params url.Values, most int) (usage.Page, error) {
	all := usage.Page{Databases: []usage.Report{}}
	for {
		limit := 10_000 // the most that a page may have
		if most > 0 {
			limit = most - len(all.Databases)
		}
		params.Set("limit", strconv.Itoa(limit))
		var page usage.Page
		if err := c.call(ctx, http.MethodGet, path+"?"+params.Encode(), nil, &page); err != nil {
			return all, err
		}
		all.Databases = append(all.Databases, page.Databases...)
		all.SilentNodes = slices.Compact(slices.Sorted(slices.Values(append(all.SilentNodes, page.SilentNodes...))))
		all.IncompleteDays = page.IncompleteDays
		all.MissingCells = slices.Compact(slices.Sorted(slices.Values(append(all.MissingCells, page.MissingCells...))))
		if all.Incomplete = all.Incomplete || page.Incomplete; page.Next == "" || len(all.Databases) == most {
			return all, nil
		}
		params.Set("after", page.Next)
	}
}

// Queries returns the long calls and open transactions at all nodes.
func (c *Client) Queries(ctx context.Context) (list activity.List, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries", nil, &list)
	return list, err
}

// CancelQuery undoes one of those.
func (c *Client) CancelQuery(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/queries/"+url.PathEscape(id), nil, nil)
}

// Suspend has a database refuse its clients' calls, or their writes.
func (c *Client) Suspend(ctx context.Context, db cluster.Ref, writesOnly bool) (done Revoked, err error) {
	err = c.promptly(ctx, exchange{method: http.MethodPost, path: refPath(db, "/suspend")},
		map[string]bool{"writes_only": writesOnly}, &done)
	return done, err
}

// ResumeDatabase ends a suspension.
func (c *Client) ResumeDatabase(ctx context.Context, db cluster.Ref) error {
	return c.promptly(ctx, exchange{method: http.MethodPost, path: refPath(db, "/resume")}, nil, nil)
}
