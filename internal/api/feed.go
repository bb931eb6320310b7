package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/database/feed"
)

// These wait, and so take no turns. The cluster has queues for their work.
const (
	changesRoute = "GET /db/{database}/changes"
	changedRoute = "GET /v1/feed/changed"
)

// maxFeedWait is less than most clients and proxies wait for an answer.
const maxFeedWait = 50 * time.Second

// A feedWish is the body that turns a feed on.
type feedWish struct {
	feeds.Wish
	Keep lifetime `json:"keep"`
}

func showSetting(s feed.Setting) feeds.Shown {
	if !s.On {
		return feeds.Shown{}
	}
	return feeds.Shown{On: true, Wish: feeds.Wish{Keep: s.Keep.String(), MaxSize: s.MaxSize, Tables: s.Tables}}
}

type revertWish struct {
	Cursor string `json:"cursor"`
	DryRun bool   `json:"dry_run"`
}

// feedRoutes translates between HTTP and package feeds.
type feedRoutes struct {
	*feeds.Feeds
	// closing ends when the server begins to wait for its requests.
	closing context.Context
}

func (f feedRoutes) addTo(endpoints map[string]Endpoint) {
	endpoints["GET /v1/feed"] = func(*http.Request) (int, any, error) { return http.StatusOK, showSetting(f.All()), nil }
	endpoints["PUT /v1/feed"], endpoints["DELETE /v1/feed"] = f.set, f.set
	endpoints["GET /v1/databases/{database}/feed"] = f.setting
	endpoints["PUT /v1/databases/{database}/feed"], endpoints["DELETE /v1/databases/{database}/feed"] = f.set, f.set
	endpoints["POST /v1/databases/{database}/revert"] = f.revert
}

func (f feedRoutes) set(r *http.Request) (int, any, error) {
	var s feed.Setting
	if r.Method == http.MethodPut {
		wish := feedWish{Keep: lifetime(feed.DefaultKeep)}
		if err := decode(r, &wish); err != nil {
			return 0, nil, fmt.Errorf(`%w; send {"keep": "24h", "tables": ["invoices"]}`, err)
		}
		s = feed.Setting{On: true, Keep: time.Duration(wish.Keep), MaxSize: wish.MaxSize, Tables: wish.Tables}
		if s.Check() == nil && !wish.FutureTables {
			if err := f.CheckTables(r.Context(), r.PathValue("database"), s.Tables); err != nil {
				return 0, nil, err
			}
		}
	}
	if r.PathValue("database") == "" {
		return http.StatusOK, showSetting(s), f.SetAll(r.Context(), s)
	}
	db, err := refOf(r)
	if err == nil {
		err = f.Set(r.Context(), db, s, callerOf(r).who.Subject)
	}
	return http.StatusOK, showSetting(s), err
}

func (f feedRoutes) setting(r *http.Request) (int, any, error) {
	waiting, stop := f.waitFor(r, 0)
	defer stop()
	a, err := f.Read(r.Context(), waiting, feeds.Query{Name: r.PathValue("database")})
	a.Close()
	return http.StatusOK, showSetting(a.Setting), err
}

func cursorOf(r *http.Request, what, text string) (feed.Cursor, error) {
	c, err := feed.ParseCursor(r.PathValue("database"), text)
	if err != nil {
		err = fmt.Errorf("%w %s: %w", cluster.ErrInvalid, what, err)
	}
	return c, err
}

func (f feedRoutes) revert(r *http.Request) (int, any, error) {
	var wish revertWish
	db, err := refOf(r)
	if err = cmp.Or(err, decode(r, &wish)); err != nil {
		return 0, nil, err
	}
	c, err := cursorOf(r, "cursor", cmp.Or(wish.Cursor, "none"))
	if err == nil {
		annotate(r, "cursor", wish.Cursor)
		err = f.Revert(r.Context(), db, c, wish.DryRun, callerOf(r).who.Subject)
	}
	return http.StatusOK, named{db.Name}, err
}

// waitOf takes a duration, or a number of seconds.
func waitOf(params url.Values) (time.Duration, error) {
	text := cmp.Or(params.Get("wait"), "0")
	if _, err := strconv.Atoi(text); err == nil {
		text += "s"
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return 0, fmt.Errorf("%w wait: write it as 30s", cluster.ErrInvalid)
	}
	return min(wait, maxFeedWait), nil
}

func (f feedRoutes) waitFor(r *http.Request, wait time.Duration) (waiting context.Context, stop func()) {
	waiting, cancel := context.WithTimeout(r.Context(), wait)
	unhook := context.AfterFunc(f.closing, cancel)
	return waiting, func() { unhook(); cancel() }
}

func queryOf(r *http.Request) (q feeds.Query, err error) {
	params := r.URL.Query()
	q = feeds.Query{Name: r.PathValue("database"), Last: -1}
	if q.Limit, err = limitOf(params, feed.DefaultLimit); err != nil {
		return q, err
	}
	if !params.Has("last") {
		q.After, err = cursorOf(r, "after", params.Get("after"))
		return q, err
	}
	if q.Last, err = strconv.Atoi(params.Get("last")); err != nil || q.Last < 0 {
		return q, fmt.Errorf("%w last: it must be a number of entries, or 0 to start now", cluster.ErrInvalid)
	}
	return q, without(r, "last", "after")
}

func (f feedRoutes) changes(w http.ResponseWriter, r *http.Request) {
	q, err := queryOf(r)
	wait, invalid := waitOf(r.URL.Query())
	var a feeds.Answer
	if err = cmp.Or(err, invalid); err == nil {
		waiting, stop := f.waitFor(r, wait)
		a, err = f.Read(r.Context(), waiting, q)
		stop()
	}
	defer a.Close()
	if err = cmp.Or(err, standing(r)); err != nil {
		fail(w, r, problemOf(err))
		return
	}
	w.Header()["Content-Type"] = contentTypeJSON
	w.Header().Set("Cache-Control", "no-store")
	if err := a.WriteJSON(&transfer{admin: r, w: w}, q.Name); err != nil {
		panic(http.ErrAbortHandler) // so that the client cannot take a part for the whole
	}
}

func (f feedRoutes) changed(r *http.Request) (int, any, error) {
	wait, err := waitOf(r.URL.Query())
	if err != nil {
		return 0, nil, err
	}
	waiting, stop := f.waitFor(r, wait)
	defer stop()
	changes, err := f.Changed(r.Context(), waiting, r.URL.Query().Get("after"), callerOf(r).who.Match)
	return http.StatusOK, changes, cmp.Or(err, standing(r))
}
