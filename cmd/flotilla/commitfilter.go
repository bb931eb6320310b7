package main

import (
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/database/feed"
)

// A commitFilter has the flags of db log. Its zero value keeps all.
type commitFilter struct {
	since, until             moment
	table, row, rowid, actor string
}

// A moment is a flag that takes a time, or how long ago that was.
type moment struct{ time.Time }

func (m *moment) Type() string   { return "time" }
func (m *moment) String() string { return "" }

func (m *moment) Set(text string) error {
	if ago, err := model.ParseDuration(text); err == nil {
		m.Time = time.Now().Add(-time.Duration(ago))
	} else if at, _ := backup.ParseAt(text); !at.Time.IsZero() {
		m.Time = at.Time
	} else {
		return fmt.Errorf("%q is neither a time with its zone, such as 2027-01-31T17:00:00Z, nor a duration such as 90m", text)
	}
	return nil
}

// latest returns the last so many that it keeps. Where the history begins or has a gap within the time that is asked for, they
// include the event that says so, since no commit listed must not pass for none made.
func (f *commitFilter) latest(commits iter.Seq2[feedCommit, error], limit int) ([]feedCommit, error) {
	kept, first := []feedCommit{}, true
	add := func(c feedCommit) { kept = append(kept[max(0, len(kept)+1-limit):], c) }
	var gap *feedCommit
	for c, err := range commits {
		if err != nil {
			return nil, err
		} else if c.Event == feed.Trimmed {
			gap, first = &c, false
			continue
		} else if first && numberOf(c.Cursor) > 1 {
			gap = &feedCommit{Event: feed.Trimmed}
		}
		inRange := c.Time.After(f.since.Time)
		if gap != nil && inRange {
			gap.Time = c.Time
			add(*gap)
		}
		keep, err := f.keep(&c)
		if err != nil {
			return nil, err
		} else if keep || first && inRange && c.Event == feed.TurnedOn {
			add(c)
		}
		gap, first = nil, false
	}
	if gap != nil { // all have expired
		add(*gap)
	}
	return kept, nil
}

// keep also takes the changes out of a commit that are of other tables or rows.
func (f *commitFilter) keep(c *feedCommit) (bool, error) {
	inTime := !c.Time.Before(f.since.Time) && (f.until.IsZero() || !c.Time.After(f.until.Time))
	if !inTime || f.actor != "" && !feed.IsAmong(f.actor, c.Actor) {
		return false, nil
	}
	var kept []feedChange
	for _, change := range c.Changes {
		switch {
		case f.table != "" && !strings.EqualFold(f.table, change.Table):
		case f.rowid != "" && (!change.isByRowID() || f.rowid != keyText(fieldsOf(change.Key))):
		case f.row == "":
			kept = append(kept, change)
		case c.mayLackKeys && change.PrimaryKey == nil && change.isByRowID():
			return false, fmt.Errorf("the commit of %s does not say which columns are the primary key of %q, since it is from before "+
				"`flotilla cluster upgrade`; use --rowid, or a later --since", c.Time.Format(time.RFC3339), change.Table)
		case slices.Contains([]string{keyText(change.identity(change.Old)), keyText(change.identity(change.New))}, f.row):
			kept = append(kept, change)
		}
	}
	c.Changes = kept
	return c.Event != "" || len(kept) > 0, nil
}

// keyText has a key's values, with commas between them.
func keyText(key []field) string {
	var values []string
	for _, f := range key {
		var typed map[string]string
		if json.Unmarshal([]byte(f.value), &f.value) != nil && json.Unmarshal([]byte(f.value), &typed) == nil {
			for _, f.value = range typed { // it has one
			}
		}
		values = append(values, f.value)
	}
	return strings.Join(values, ",")
}
