package client

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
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
		return c.promptly(ctx, exchange{method: http.MethodDelete, path: feedPath(db), lengthy: db.Name == ""}, nil, nil)
	}
	return c.promptly(ctx, exchange{method: http.MethodPut, path: feedPath(db), lengthy: db.Name == ""}, s.Wish, nil)
}

// A Buffer takes an answer. It is reset before each attempt.
type Buffer interface {
	io.Writer
	Reset()
}

// Changes writes the JSON of up to limit commits after a cursor.
func (c *Client) Changes(ctx context.Context, name, after string, limit int, page Buffer) error {
	return c.changes(ctx, name, url.Values{"after": {after}, "limit": {strconv.Itoa(limit)}}, page)
}

// LastChanges is Changes from so many commits before the end.
func (c *Client) LastChanges(ctx context.Context, name string, last int, page Buffer) error {
	return c.changes(ctx, name, url.Values{"last": {strconv.Itoa(last)}}, page)
}

func (c *Client) changes(ctx context.Context, name string, query url.Values, page Buffer) error {
	x := exchange{method: http.MethodGet, path: "/db/" + url.PathEscape(name) + "/changes?" + query.Encode(), readOnly: true, out: page}
	if page.Reset(); c.fetchSpread(ctx, x, name) == nil {
		return nil
	}
	return c.retry(ctx, true, func() error {
		page.Reset()
		return c.node.send(ctx, x)
	})
}

// An address that fails a spread read, or takes longer than spreadPatience, gets none for spreadPause.
const spreadPatience, spreadPause = 3 * time.Second, 30 * time.Second

var errNotSpread = errors.New("the read has no address of its own")

// fetchSpread makes one attempt at an address that goes by a name. One node would otherwise serve all of a consumer's reads.
func (c *Client) fetchSpread(ctx context.Context, x exchange, name string) error {
	x.base = c.node.baseAt(int64(crc32.ChecksumIEEE([]byte(name))))
	if at, failed := c.failedSpread.Load(x.base); x.base == c.node.base() || failed && time.Since(at.(time.Time)) < spreadPause {
		return errNotSpread
	}
	ctx, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	err := c.node.send(ctx, x)
	if Unavailable(err) {
		c.failedSpread.Store(x.base, time.Now())
	}
	return err
}

// Changed lists the databases that may have changed since an earlier answer. It waits a while for there to be one.
// After an answer that may lack some, the next address is asked.
func (c *Client) Changed(ctx context.Context, after string) (changes feeds.Changes, err error) {
	query := url.Values{"after": {after}, "wait": {min(10*time.Second, c.node.timeout/3).String()}}
	turn := c.node.turn.Load()
	if err = c.call(ctx, http.MethodGet, "/v1/feed/changed?"+query.Encode(), nil, &changes); changes.MayLackCommits() {
		c.node.leave(turn)
	}
	return changes, err
}

// Revert takes back one commit.
func (c *Client) Revert(ctx context.Context, db cluster.Ref, cursor string, dryRun bool) error {
	x := exchange{method: http.MethodPost, path: refPath(db, "/revert"), readOnly: dryRun}
	return c.callAs(ctx, x, map[string]any{"cursor": cursor, "dry_run": dryRun}, nil)
}
