package cycle

import (
	"math"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/overload"
)

const mib = 1 << 20

// files returns so many that cost 8 MiB each, whose ages fall evenly from the oldest to the youngest.
func files(n int, oldest, youngest int64) (all []File) {
	for i := range int64(n) {
		all = append(all, File{Age: (oldest - (oldest-youngest)*i/int64(n)) * mib, Cost: 8 * mib})
	}
	return all
}

// The log grows by 10 MiB a second. Files are due at an age of 500 MiB, and it is full at 1,500.
func TestDecide(t *testing.T) {
	for name, c := range map[string]struct {
		files    []File
		speed    float64 // MiB a second
		lateFor  time.Duration
		marks    float64
		pending  int64 // of 1,600
		begin    int
		late     bool
		admits   float64
		logFirst bool
	}{
		"no files":                          {speed: 100, marks: 1, admits: 1},
		"one file waits until nearly due":   {files: files(1, 470, 470), speed: 100, marks: 1, admits: 1},
		"and then begins":                   {files: files(1, 480, 480), speed: 100, marks: 1, begin: 1, admits: 1},
		"a crowd waits for a fifth":         {files: files(200, 99, 99), speed: 100, marks: 1, admits: 1},
		"and then begins by turns":          {files: files(200, 105, 105), speed: 100, marks: 1, begin: 3, admits: 1},
		"in turn, each begins when due":     {files: files(200, 499, 0), speed: 100, marks: 1, begin: 1, admits: 1},
		"an unknown disk is not late":       {files: files(200, 600, 600), marks: 1, begin: 200, admits: 1},
		"nor a slow one before any is due":  {files: files(200, 401, 401), speed: 10, marks: 1, begin: 151, admits: 1},
		"a late one first only hurries":     {files: files(200, 540, 540), speed: 10, marks: 1, begin: 200, late: true, admits: 1, logFirst: true},
		"and then takes what fits":          {files: files(200, 540, 540), speed: 10, lateFor: patience, marks: 1, begin: 200, late: true, admits: 0.4, logFirst: true},
		"until it has recovered":            {files: files(200, 540, 540), speed: 100, lateFor: patience, marks: 1, begin: 200, admits: 1},
		"a full log's marks hold":           {files: files(1, 1460, 1460), speed: 100, marks: 0.2, begin: 1, admits: 0.2},
		"unless its room would last":        {files: files(1, 1300, 1300), speed: 100, marks: 0.2, begin: 1, admits: 0.5},
		"memory lowers the share":           {speed: 100, marks: 1, pending: 1450, admits: 0.5},
		"to a trickle":                      {speed: 100, marks: 1, pending: 1599, admits: 0.125},
		"and to nothing":                    {speed: 100, marks: 1, pending: 1600},
		"and goes first if it is the worse": {files: files(200, 540, 540), speed: 10, marks: 1, pending: 1475, begin: 200, late: true, admits: 0.25},
	} {
		facts := Facts{
			Files: c.files, Due: 500 * mib, Full: 1500 * mib, Offered: 10 * mib, Speed: c.speed * mib, LateFor: c.lateFor,
		}
		if len(c.files) > 0 {
			facts.Owed = c.files[0].Age
		}
		m := NewMemory(1600)
		for range c.pending {
			m.Change(1, 0, 1)
		}
		p := Decide(facts)
		// The marks of a log of 1,600 lie between 1,300 and 1,500.
		r := m.rations(overload.Stores{Forecast: p.Forecast, Owed: 1500 - int64(200*c.marks), Capacity: 1600})
		admits := r.Writes
		if p.Begin != c.begin || p.Late != c.late || math.Abs(admits-c.admits) > 1e-9 || p.LogFirst(r) != c.logFirst {
			t.Errorf("%s: %+v admits %v, and the log goes first: %v", name, p, admits, p.LogFirst(r))
		}
	}
}
