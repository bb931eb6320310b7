package keys

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/keys/spent"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A Call is what tells a repeat of a call from any other.
type Call struct {
	Body  []byte
	Token auth.Digest
}

// A Match is how a call compares with the one that is recorded.
type Match uint8

// The matches.
const (
	Absent    Match = iota
	NoResult        // its result has expired, was never kept, or is another token's
	OtherBody       // it was another request
	SameBody
	otherID // the row is another key's or transaction's
)

// maxRecorded times Options.MaxResultSize is more than any response. The errors of the requests that follow a full one
// can nearly double it, and release 0.1.0 has recorded some with as much again in names of columns.
const maxRecorded = 3

var errDamaged = &sqlite.Error{Code: "SQLITE_CORRUPT", Message: "its record is damaged"}

// Find compares a call with the one that is recorded under a key. With SameBody it returns the result.
func (t *Table) Find(key string, c Call) (Match, []byte, error) {
	defer t.closeSpare()
	if err := t.loadIndex(); err != nil {
		return Absent, nil, err
	}
	hash := xxh3.HashString128(key)
	if id, known := t.index[hash.Lo]; known {
		m, result, err := t.compare(id, hash.Hi, c)
		if err == nil && m == Absent {
			err = errDamaged
		}
		if err != nil || m != otherID {
			return m, result, err
		}
	}
	if found, err := t.spent.Has(spent.Of(hash.Lo, hash.Hi)); found || err != nil {
		return NoResult, nil, err
	}
	return Absent, nil, nil
}

// Lacks reports whether a key is certainly new. It scans the table, and so needs no index.
func (t *Table) Lacks(key string) bool {
	found, err, hash := false, t.open(), xxh3.HashString128(key)
	if err == nil && t.exists {
		err = t.query(findHash, func(*sqlite.Stmt) { found = true }, sqlite.Int(int64(hash.Lo)))
	}
	if err == nil && !found {
		found, err = t.spent.Has(spent.Of(hash.Lo, hash.Hi))
	}
	return err == nil && !found
}

// Record records a call's result, which may be nil, under a key that Find has just missed. It may overwrite scratch.
func (t *Table) Record(key string, c Call, result, scratch []byte, slack Slack) error {
	hash := xxh3.HashString128(key)
	err := t.add(hash.Lo, recordOf(hash.Hi, c), result, scratch, slack)
	if err == nil && t.index != nil {
		t.index[hash.Lo] = t.last
	}
	return err
}

func recordOf(check uint64, c Call) record {
	return record{check: check, body: xxh3.Hash(c.Body), owner: c.Token}
}

// encode gives a result to its token alone if it has rows, since those may be deleted while it lasts.
func (t *Table) encode(r *record, result, scratch []byte) []byte {
	header, known, upgraded := r.appendHeader(scratch[:0]), earlyPhrases, len(result) > 0 && t.options.AllowsFourth()
	if upgraded {
		known = len(phrases)
	}
	encoded := abbreviate(header, result, byte(known))
	if r.owned = upgraded && mayHaveRows(encoded[len(header):]) && hrana.HasRows(result); r.owned {
		return slices.Replace(encoded, 0, len(header), r.appendHeader(make([]byte, 0, 64))...)
	}
	return encoded
}

// compare reads a row. If that is the call's own, it returns the result in it.
func (t *Table) compare(id int64, check uint64, c Call) (m Match, result []byte, _ error) {
	readable, late := true, false
	err := t.query(selectKey, func(row *sqlite.Stmt) {
		var r record
		switch r, readable = parseRecord(row.Column(0).Bytes); {
		case !readable || r.check != check:
			m = otherID
			return
		case len(r.response) == 0:
			m = NoResult
			return
		case r.body != xxh3.Hash(c.Body):
			m = OtherBody
		case r.owned && r.owner != c.Token:
			m = NoResult
			return
		default:
			m = SameBody
			result, readable = Expand(r.response, maxRecorded*t.options.MaxResultSize)
		}
		late = t.resultExpired(row.Column(1).Int, r) && !r.lasts()
	}, sqlite.Int(id))
	if err == nil && late {
		if kept, err := t.keptForStaging(id); !kept || err != nil {
			return NoResult, nil, err
		}
	}
	if err == nil && !readable {
		err = errDamaged
	}
	return m, result, err
}
