package flotilla

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strconv"
	"time"
)

// A Commit is an entry of a database's change feed. It has Changes, or else an Event.
type Commit struct {
	// Cursor is what to go on after. Store it with what was made of the commit.
	Cursor  string
	Time    time.Time
	Actor   string // the subject of its token
	Changes []Change
	// Event is one of those in docs/reference/feed.md. Resync says that rows may have changed which no commit shows.
	Event  string
	Resync bool
}

// A Change is what a commit has made of one row. Op is "insert", "update" or "delete".
type Change struct {
	Table, Op     string
	Key, Old, New Fields
}

// Fields has values by column: each is nil, an int64, a float64, a string or a []byte.
type Fields map[string]any

// UnmarshalJSON reads a row of the feed.
func (f *Fields) UnmarshalJSON(text []byte) error {
	var fields map[string]json.RawMessage
	err := json.Unmarshal(text, &fields)
	if fields != nil {
		*f = Fields{}
	}
	for name, value := range fields {
		if (*f)[name], err = feedValue(value); err != nil {
			break
		}
	}
	return err
}

func feedValue(text json.RawMessage) (v any, err error) {
	if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return n, nil
	} else if text[0] != '{' {
		err = json.Unmarshal(text, &v)
		return v, err
	}
	var typed struct {
		Integer, Real, Text string
		Blob                []byte
	}
	switch err = json.Unmarshal(text, &typed); {
	case err != nil || typed.Blob != nil:
		return typed.Blob, err
	case typed.Integer != "":
		return strconv.ParseInt(typed.Integer, 10, 64)
	case typed.Real != "":
		return strconv.ParseFloat(typed.Real, 64)
	}
	bytes, err := base64.StdEncoding.DecodeString(typed.Text)
	return string(bytes), err
}

// A feedPage is the answer to a request that readsFeed.
type feedPage struct {
	Commits []Commit
	Next    string
	On      bool
}

// maxFeedWait is less than any patience with a read.
const maxFeedWait = 4 * time.Second

// decodePage has no limit, since one commit can be far larger than any result.
func decodePage(body io.Reader) (*reply, error) {
	r := &reply{page: new(feedPage)}
	text, err := io.ReadAll(body)
	if err = errors.Join(err, json.Unmarshal(text, r.page)); err != nil || r.page.Next == "" {
		return nil, errors.Join(errors.New("the answer is no page of the feed"), err)
	}
	return r, nil
}

// Changes yields the commits of a database after a cursor, or for "" from the oldest that is kept. It waits for more
// until the context ends or there is an error, which it yields last. The token needs the scope feed.
func (c *Client) Changes(ctx context.Context, name, after string) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		d := &database{client: c, name: name}
		_, err := d.Connect(ctx) // which checks the name
		wait := min(maxFeedWait, c.config.Timeout/3).Round(time.Millisecond)
		for cursor := after; err == nil; {
			reply, failure := d.call(ctx, request{kind: kindRead, readsFeed: url.Values{"after": {cursor}, "wait": {wait.String()}}.Encode()})
			if err = failure.orNil(); err == nil && cursor == "" && !reply.page.On {
				err = fmt.Errorf("flotilla: the change feed of %s is off", name)
			} else if err == nil {
				for _, commit := range reply.page.Commits {
					if !yield(commit, nil) {
						return
					}
				}
				cursor = reply.page.Next
			}
		}
		yield(Commit{}, err)
	}
}
