package spent

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

type layout interface {
	Add([]Fingerprint, time.Duration) error
	Has(Fingerprint) (bool, error)
}

// indexed has a row for each key, in one B-tree by hash for each period. A period as long as the run
// is a plain index, and does not pay for expiry here.
type indexed struct {
	query  Query
	period time.Duration
	tables []string
	lookup string
}

func hashOf(f Fingerprint) int64 { return int64(binary.BigEndian.Uint64(f[:])) }

func (x *indexed) Add(batch []Fingerprint, now time.Duration) error {
	table := fmt.Sprint("g", int(now/x.period))
	if !slices.Contains(x.tables, table) {
		x.query("CREATE TABLE "+table+" (hash INTEGER PRIMARY KEY)", nil)
		if x.tables = append(x.tables, table); len(x.tables) > 1+int(Lifetime/x.period) {
			x.query("DROP TABLE "+x.tables[0], nil)
			x.tables = x.tables[1:]
		}
		x.lookup = "SELECT 1 FROM " + strings.Join(x.tables, " WHERE hash = ?1 UNION ALL SELECT 1 FROM ") +
			" WHERE hash = ?1"
	}
	x.query("BEGIN", nil)
	for _, f := range batch {
		x.query("INSERT INTO "+table+" VALUES (?)", nil, sqlite.Int(hashOf(f)))
	}
	return x.query("COMMIT", nil)
}

func (x *indexed) Has(f Fingerprint) (found bool, err error) {
	err = x.query(x.lookup, func(*sqlite.Stmt) { found = true }, sqlite.Int(hashOf(f)))
	return found, err
}

// BenchmarkLayouts runs for a day, and then measures 12 hours more. Use -benchtime 1x.
func BenchmarkLayouts(b *testing.B) {
	for _, rate := range []int{1, 100} {
		for _, period := range []time.Duration{0, time.Hour, 6 * time.Hour, 2 * Lifetime} {
			b.Run(fmt.Sprintf("rate=%d/period=%v", rate, period), func(b *testing.B) {
				f := start(b)
				var l layout = &f.Set
				if period > 0 {
					l = &indexed{query: f.query, period: period}
				}
				day, batch := rate*86400, min(10*rate, 250)
				var began time.Time
				var size int64
				dirtied := 0
				for i := 0; i < day*3/2; i += batch {
					if i == day {
						began, dirtied, size = time.Now(), 0, f.Size()
					}
					keys := make([]Fingerprint, batch)
					for j := range keys {
						keys[j] = nth(i + j)
					}
					f.check(l.Add(keys, time.Duration(i)*(time.Second/time.Duration(rate))))
					if (i+batch)%(120*rate) == 0 { // a checkpoint
						dirtied += len(f.dirty)
						clear(f.dirty)
					}
				}
				if period <= Lifetime {
					size = f.Size()
				}
				b.ReportMetric(time.Since(began).Seconds()*1e6/float64(day/2), "add-µs")
				b.ReportMetric(float64(dirtied)/float64(day/2), "dirty-pages")
				b.ReportMetric(float64(size)/float64(day), "stored-B")
				const lookups = 50_000
				began, f.reads = time.Now(), 0
				for i := range lookups {
					f.conn.DropPages()
					l.Has(nth(-1 - i))
				}
				b.ReportMetric(time.Since(began).Seconds()*1e6/lookups, "miss-µs")
				b.ReportMetric(float64(f.reads)/lookups, "miss-pages")
			})
		}
	}
}
