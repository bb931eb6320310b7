package client

import (
	"context"
	"errors"
	"hash/crc32"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
)

// feedPath is that of all databases if db has no name.
func feedPath(db cluster.Ref) string {
	if db.Name == "" {
		return "/v1/feed"
	}
	return refPath(db, "/feed")
}

// Feed returns the setting of a database, or without a name the one for all.
func (c *Client) Feed(ctx context.Context, name string) (s feeds.Shown, err error) {
	err = c.call(ctx, http.MethodGet, feedPath(cluster.Ref{Name: name}), nil, &s)
	return s, err
}

// SetFeed changes that.
func (c *Client) SetFeed(ctx context.Context, db cluster.Ref, s feeds.Shown) error {
	if !s.On {
		return c.promptly(ctx, exchange{method: http.MethodDelete, path: feedPath(db)}, nil, nil)
	}
	return c.promptly(ctx, exchange{method: http.MethodPut, path: feedPath(db)}, s.Wish, nil)
}

// Changes returns the JSON of up to limit commits after a cursor.
func (c *Client) Changes(ctx context.Context, name, after string, limit int) ([]byte, error) {
	return c.changes(ctx, name, url.Values{"after": {after}, "limit": {strconv.Itoa(limit)}})
}

// LastChanges is Changes from so many commits before the end.
func (c *Client) LastChanges(ctx context.Context, name string, last int) ([]byte, error) {
	return c.changes(ctx, name, url.Values{"last": {strconv.Itoa(last)}})
}

func (c *Client) changes(ctx context.Context, name string, query url.Values) (page []byte, err error) {
	x := exchange{method: http.MethodGet, path: "/db/" + url.PathEscape(name) + "/changes?" + query.Encode(), readOnly: true}
	if page, err = c.fetchSpread(ctx, x, name); err == nil {
		return page, nil
	}
	err = c.retry(ctx, true, func() (err error) {
		page, err = c.node.fetch(ctx, x, nil)
		return err
	})
	return page, err
}

// An address that fails a spread read, or takes longer than spreadPatience, gets none for spreadPause.
const spreadPatience, spreadPause = 3 * time.Second, 30 * time.Second

var errNotSpread = errors.New("the read has no address of its own")

// fetchSpread makes one attempt at an address that goes by a name. One node would otherwise serve all of a consumer's reads.
func (c *Client) fetchSpread(ctx context.Context, x exchange, name string) ([]byte, error) {
	x.base = c.node.baseAt(int64(crc32.ChecksumIEEE([]byte(name))))
	if at, failed := c.failedSpread.Load(x.base); x.base == c.node.base() || failed && time.Since(at.(time.Time)) < spreadPause {
		return nil, errNotSpread
	}
	ctx, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	page, err := c.node.fetch(ctx, x, nil)
	if Unavailable(err) {
		c.failedSpread.Store(x.base, time.Now())
	}
	return page, err
}

// Changed lists the databases that may have changed since an earlier answer. It waits a while for there to be one.
func (c *Client) Changed(ctx context.Context, after string) (changes feeds.Changes, err error) {
	query := url.Values{"after": {after}, "wait": {min(10*time.Second, c.node.timeout/3).String()}}
	err = c.call(ctx, http.MethodGet, "/v1/feed/changed?"+query.Encode(), nil, &changes)
	return changes, err
}

// Revert takes back one commit.
func (c *Client) Revert(ctx context.Context, db cluster.Ref, cursor string, dryRun bool) error {
	x := exchange{method: http.MethodPost, path: refPath(db, "/revert"), readOnly: dryRun}
	return c.callAs(ctx, x, map[string]any{"cursor": cursor, "dry_run": dryRun}, nil)
}
