package consumers

import (
	"bytes"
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
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/client"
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
	hook   Webhook
	http   *http.Client
	delays prometheus.Histogram
}

// Send posts each commit and event of all databases to a webhook, until ctx ends. It keeps its cursors in a file.
func Send(ctx context.Context, o Options, hook Webhook, statePath string) error {
	st, err := openStore(statePath, sendFile)
	if err != nil {
		return err
	}
	defer st.close()
	places, err := st.places()
	if err != nil {
		return err
	}
	conns := http.DefaultTransport.(*http.Transport).Clone()
	conns.MaxIdleConnsPerHost = workers
	defer conns.CloseIdleConnections()
	s := &sender{Options: o, store: st, hook: hook, delays: newDelays(o.Registerer), http: &http.Client{
		Transport: conns, Timeout: hook.Timeout,
		// Following a redirect could turn the POST into a GET, which then succeeds.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	return follow(ctx, o, places, s.step)
}

func (s *sender) step(ctx context.Context, name string, at place, version string) (_ place, done bool, _ error) {
	moveTo := func(to place) error {
		err := s.commit(func() error { return s.putPlace(name, to) })
		if err == nil {
			at = to
		}
		return err
	}
	text, err := s.Cluster.Changes(ctx, name, at.cursor, sendBatch)
	if client.NotFound(err) && at.cursor == "" { // it was gone before anything was read
		err = moveTo(place{})
		return at, err == nil, err
	} else if err != nil {
		return at, false, err
	}
	p, err := parsePage(text, false)
	if err != nil {
		return at, false, err
	}
	deleted := at.version == versionDeleted && p.next == at.cursor
	for _, c := range p.commits {
		if err := s.post(ctx, name, c); err != nil {
			return at, false, err
		} else if err := moveTo(place{c.cursor, versionUnsure}); err != nil {
			return at, false, err
		}
		s.delays.Observe(time.Since(c.time).Seconds())
		deleted = c.event == feed.Deleted
	}
	if p.behind > 0 {
		return at, false, nil
	} else if deleted {
		version = versionDeleted
	}
	err = moveTo(place{p.next, version})
	return at, err == nil, err
}

func (s *sender) post(ctx context.Context, name string, c commit) error {
	body := append(append(hrana.AppendString([]byte(`{"database":`), name), ','), bytes.TrimSpace(c.whole)[1:]...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.hook.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// An event that a reader finds of its cursor can share that with a commit.
	id, now := strings.TrimSuffix(c.cursor+"-"+string(c.event), "-"), strconv.FormatInt(time.Now().Unix(), 10)
	mac := hmac.New(sha256.New, s.hook.Key)
	io.WriteString(mac, id+"."+now+".")
	mac.Write(body)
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
