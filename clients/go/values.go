package flotilla

import (
	"bytes"
	"database/sql/driver"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// arguments hands a call's arguments to its parameters. A parameter takes the argument of its
// name, $N the Nth without a name, and any other the next without one.
type arguments struct {
	all        []driver.NamedValue
	used       []bool
	named      map[string]int // indexes of all
	positional []int          // likewise
	next       int            // of positional
	numbered   bool           // there was a $N
}

// bind returns the steps of a script. Each argument must be used.
func bind(steps []step, script []statement, args []driver.NamedValue, wantRows bool) ([]step, *Error) {
	a := arguments{all: args, used: make([]bool, len(args)), named: map[string]int{}, positional: make([]int, 0, len(args))}
	for i, arg := range args {
		if arg.Name != "" {
			a.named[arg.Name] = i
		} else {
			a.positional = append(a.positional, i)
		}
	}
	for _, s := range script {
		values := make([]hrana.Value, len(s.parameters))
		for i, parameter := range s.parameters {
			at, found := a.find(parameter)
			if !found {
				return nil, refuse("ARGS_INVALID", "no argument for parameter %d %s of %.60q", i+1, parameter, s.sql)
			}
			var err *Error
			if values[i], err = toValue(args[at]); err != nil {
				return nil, err
			}
			a.used[at] = true
		}
		steps = append(steps, step{
			sql: s.sql, verb: s.verb, args: values, wantRows: wantRows, hasMore: s.hasMore, reads: s.reads, sets: s.sets, setting: s.setting,
		})
		if s.setting != "" {
			steps = append(steps, step{sql: "PRAGMA " + s.setting, verb: verbRead, wantRows: true, readsSetting: s.setting})
		}
	}
	if at := slices.Index(a.used, false); at >= 0 {
		return nil, refuse("ARGS_INVALID", "the SQL has no parameter for argument %d %s", at+1, args[at].Name)
	} else if a.numbered && a.next > 0 {
		return nil, refuse("ARGS_INVALID", "the SQL has parameters like $1 and others without a name; use one kind")
	}
	return steps, nil
}

func (a *arguments) find(parameter string) (at int, found bool) {
	n := 0
	if parameter != "" {
		if at, found = a.named[parameter[1:]]; found {
			return at, true
		} else if parameter[0] == '$' {
			n, _ = strconv.Atoi(parameter[1:])
		}
	}
	if n > 0 {
		a.numbered = true
	} else {
		a.next++
		n = a.next
	}
	if n > len(a.positional) {
		return 0, false
	}
	return a.positional[n-1], true
}

// timeLayout is how Go's other drivers of SQLite store a time, and SQLite's functions read it.
const timeLayout = "2006-01-02 15:04:05.999999999-07:00"

// toValue refuses what would not come back as it went in.
func toValue(arg driver.NamedValue) (hrana.Value, *Error) {
	problem := "has a type that SQLite lacks"
	switch v := arg.Value.(type) {
	case nil:
		return hrana.Value{}, nil
	case int64:
		return hrana.Value{Type: hrana.Integer, Int: v}, nil
	case bool:
		if v {
			return hrana.Value{Type: hrana.Integer, Int: 1}, nil
		}
		return hrana.Value{Type: hrana.Integer}, nil
	case []byte:
		if v == nil {
			return hrana.Value{}, nil
		}
		return hrana.Value{Type: hrana.Blob, Bytes: v}, nil
	case float64:
		if problem = "is NaN, which SQLite would store as NULL"; !math.IsNaN(v) {
			return hrana.Value{Type: hrana.Float, Float: v}, nil
		}
	case string:
		if problem = "is a string that is not UTF-8; pass it as []byte"; utf8.ValidString(v) {
			return hrana.Value{Type: hrana.Text, Bytes: []byte(v)}, nil
		}
	case time.Time:
		if _, offset := v.Zone(); offset%60 != 0 || max(offset, -offset) >= 15*3600 {
			v = v.UTC() // the layout has no seconds there, and SQLite reads no more hours
		}
		if problem = "is a time outside the years 0 to 9999"; v.Year() >= 0 && v.Year() <= 9999 {
			return hrana.Value{Type: hrana.Text, Bytes: v.AppendFormat(nil, timeLayout)}, nil
		}
	}
	return hrana.Value{}, refuse("SQLITE_MISMATCH", "argument %d %s", arg.Ordinal, problem)
}

// timeLayouts are those that a column's text is tried with.
var timeLayouts = []string{
	"2006-01-02 15:04:05.999999999Z07:00", time.RFC3339Nano, time.DateTime, "2006-01-02T15:04:05",
	"2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly,
}

// layoutsFor returns the layouts with which the text of a column is a time.
func layoutsFor(declared string) []string {
	if strings.EqualFold(declared, "DATETIME") || strings.EqualFold(declared, "TIMESTAMP") || strings.EqualFold(declared, "DATE") {
		return timeLayouts
	}
	return nil
}

func fromValue(v hrana.Value, layouts []string) driver.Value {
	switch v.Type {
	case hrana.Integer:
		return v.Int
	case hrana.Float:
		return v.Float
	case hrana.Blob:
		return bytes.Clone(v.Bytes) // which keeps an empty one from being nil
	case hrana.Text:
		text := string(v.Bytes)
		for _, layout := range layouts {
			if t, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
				return t
			}
		}
		return text
	}
	return nil
}
