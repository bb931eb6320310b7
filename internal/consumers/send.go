package consumers

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/database/feed"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// sendBatch is how many commits a database may send before others get their turn.
const sendBatch = 100

// A Webhook is where commits are sent. They are signed as https://www.standardwebhooks.com says.
type Webhook struct {
	URL     string
	Key     []byte
	Timeout time.Duration
}

const (
	keyPrefix  = "whsec_"
	minKeySize = 24
)

// LoadKey reads a signing secret. If there is no such file it makes one, and says so.
func LoadKey(path string) (key []byte, made bool, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = make([]byte, sha256.Size)
		rand.Read(key)
		return key, true, os.WriteFile(path, []byte(keyPrefix+base64.StdEncoding.EncodeToString(key)+"\n"), 0o600)
	} else if err != nil {
		return nil, false, err
	}
	key, err = base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.Trim(string(text), "\uFEFF \t\r\n"), keyPrefix))
	if err != nil || len(key) < minKeySize {
		return nil, false, fmt.Errorf("%s must have %s and then %d bytes or more in base64", path, keyPrefix, minKeySize)
	}
	return key, false, nil
}

// A sender stores a cursor after each delivery. So a kill repeats at most one commit of each database.
type sender struct {
	Options
	*store
	pages  *pager
	hook   Webhook
	http   *http.Client
	delays prometheus.Histogram
}

// Send posts each commit and event of all databases to a webhook, until ctx ends. It keeps its cursors in a file.
func Send(ctx context.Context, o Options, hook Webhook, statePath string) error {
	conns := http.DefaultTransport.(*http.Transport).Clone()
	conns.MaxIdleConns, conns.MaxIdleConnsPerHost = maxAgain, maxAgain
	defer conns.CloseIdleConnections()
	return send(ctx, o, hook, statePath, conns)
}

func send(ctx context.Context, o Options, hook Webhook, statePath string, conns http.RoundTripper) error {
	st, err := openStore(statePath, sendFile)
	if err != nil {
		return err
	}
	defer st.close()
	places, err := st.places()
	if err != nil {
		return err
	}
	s := &sender{Options: o, store: st, pages: newPager(st.dir(), false), hook: hook, delays: newDelays(o.Registerer), http: &http.Client{
		Transport: conns, Timeout: hook.Timeout,
		// Following a redirect could turn the POST into a GET, which then succeeds.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	return newFollower(o, places, func(v feeds.Version) place { return place{cursor: v.Start()} }, s.step).run(ctx)
}

func (s *sender) step(ctx context.Context, t task) (_ place, left int64, _ error) {
	at := t.from
	moveTo := func(to place) error {
		err := s.commit(func() error { return s.putPlace(t.name, to) })
		if err == nil {
			at = to
		}
		return err
	}
	if at.version == "" && at.cursor != "" { // so that its deletion is posted, even if nothing else ever is
		if err := moveTo(place{cursor: at.cursor, version: versionUnsure}); err != nil {
			return at, 0, err
		}
	}
	p, err := s.pages.fetch(ctx, t, func(b client.Buffer) error { return s.Cluster.Changes(ctx, t.name, at.cursor, sendBatch, b) })
	if client.NotFound(err) && at.cursor == "" { // it has never been listed as there
		err = moveTo(place{})
		return at, 0, err
	} else if err != nil {
		return at, 0, err
	}
	defer p.close()
	deleted := at.version == versionDeleted && p.next == at.cursor
	for i, c := range p.commits {
		if err = s.post(ctx, t.name, c); err == nil {
			err = moveTo(place{cursor: c.cursor, version: versionUnsure})
		}
		if err != nil {
			if slices.ContainsFunc(p.commits[i:], func(c commit) bool { return c.event != "" }) { // which may skip numbers
				return at, 0, err
			}
			return at, int64(len(p.commits)-i) + p.behind, err
		}
		s.delays.Observe(time.Since(c.time).Seconds())
		deleted = c.event == feed.Deleted
	}
	if p.behind > 0 {
		return at, p.behind, nil
	} else if deleted {
		t.version = versionDeleted
	}
	err = moveTo(place{cursor: p.next, version: t.version})
	return at, 0, err
}

func (s *sender) post(ctx context.Context, name string, c commit) error {
	head := string(append(hrana.AppendString([]byte(`{"database":`), name), ','))
	text, rest := *c.spool, span{c.from + 1, c.to} // a copy, since a request may be read after its answer
	body := func() (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(strings.NewReader(head), text.reader(rest))), nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.hook.URL, nil)
	if err != nil {
		return err
	}
	request.Body, _ = body()
	request.GetBody, request.ContentLength = body, int64(len(head))+c.to-c.from-1
	// An event that a reader finds of its cursor can share that with a commit.
	id, now := strings.TrimSuffix(c.cursor+"-"+string(c.event), "-"), strconv.FormatInt(time.Now().Unix(), 10)
	mac := hmac.New(sha256.New, s.hook.Key)
	io.WriteString(mac, id+"."+now+"."+head)
	if _, err := io.Copy(mac, text.reader(rest)); err != nil {
		return err
	}
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {id}, "Webhook-Timestamp": {now},
		"Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))},
	}
	response, err := s.http.Do(request)
	if e, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("the webhook: %w", e.Err) // whose URL may hold a secret
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook has answered %d", response.StatusCode)
	}
	return nil
}
