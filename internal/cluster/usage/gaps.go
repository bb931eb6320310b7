package usage

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"sync"

	"github.com/flotilla-db/flotilla/internal/cluster/directory"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// OpenDays has an empty file for each day of which some counts may be only in memory. A start that finds one has the
// directory record that the day is incomplete.
const OpenDays = "tmp/counting"

// gaps is a node's part in that.
type gaps struct {
	mu sync.Mutex
	// marked has the days that have a file, and for each whether the directory has yet to hear of a loss.
	marked map[directory.Day]bool
	// mates is what the node has last seen of them, and keptMates what [matesFile] has.
	mates, keptMates map[string]mate
}

func fileOf(day directory.Day) string { return path.Join(OpenDays, strconv.FormatInt(int64(day), 10)) }

func (l *Ledger) loadGaps() error {
	l.gaps.marked = map[directory.Day]bool{}
	names, err := l.FS.List(OpenDays)
	for _, name := range names {
		if day, err := strconv.ParseInt(name, 10, 64); err == nil {
			l.gaps.marked[directory.Day(day)] = true
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(l.FS.MkdirAll(OpenDays), l.FS.SyncDir(path.Dir(OpenDays)), l.FS.SyncDir("."))
	}
	return errors.Join(err, l.loadMates(), l.markToday())
}

// markToday looks ahead, so that a day is marked before its first call.
func (l *Ledger) markToday() error {
	l.gaps.mu.Lock()
	defer l.gaps.mu.Unlock()
	for _, day := range []directory.Day{directory.DayOf(l.Wall()), directory.DayOf(l.Wall().Add(2 * collectEvery))} {
		if _, ok := l.gaps.marked[day]; !ok {
			if err := l.createMark(day); err != nil {
				return err
			}
			l.gaps.marked[day] = false
		}
	}
	return nil
}

// markLost has the next flush record that a day is incomplete, or else the next start.
func (l *Ledger) markLost(day directory.Day) error {
	l.gaps.mu.Lock()
	defer l.gaps.mu.Unlock()
	_, hasFile := l.gaps.marked[day]
	if l.gaps.marked[day] = true; hasFile {
		return nil
	}
	return l.createMark(day)
}

// createMark syncs, so that the file survives a power cut.
func (l *Ledger) createMark(day directory.Day) error {
	f, err := l.FS.Open(fileOf(day), disk.Create)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), l.FS.SyncDir(OpenDays))
}

// unmark is for the days before one, whose counts are all safe. A file that stays only has a day called incomplete.
func (l *Ledger) unmark(before directory.Day) {
	l.gaps.mu.Lock()
	defer l.gaps.mu.Unlock()
	maps.DeleteFunc(l.gaps.marked, func(day directory.Day, lost bool) bool {
		return day < before && !lost && l.FS.RemoveAll(fileOf(day)) == nil
	})
}

// recordGaps tells the directory of the days of which an earlier run has lost counts. Another cell that is away hears later.
func (l *Ledger) recordGaps(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, nodePatience/2)
	defer cancel()
	l.gaps.mu.Lock()
	marked := maps.Clone(l.gaps.marked)
	l.gaps.mu.Unlock()
	maps.DeleteFunc(marked, func(_ directory.Day, lost bool) bool { return !lost })
	return work.Parallel(slices.Collect(maps.Keys(marked)), fanOut, func(_ int, day directory.Day) error {
		untold := l.directory.RecordGap(ctx, day)
		if slices.ContainsFunc(untold, func(s topology.Shard) bool { return s.Cell == l.members.View().Self.Cell }) {
			return errUnwritten
		} else if len(untold) == 0 {
			l.gaps.mu.Lock()
			defer l.gaps.mu.Unlock()
			l.gaps.marked[day] = false
		}
		return nil
	})
}

// Doubts say what a report may lack.
type Doubts struct {
	// Incomplete says that there are IncompleteDays, or that the directory could not be asked for them. In a [Page] it may
	// also say that the databases of the MissingCells are lacking, or that some were ranked without a size.
	Incomplete bool `json:"incomplete,omitempty"`
	// IncompleteDays are those on which a node has lost its last counts or never learned whether a write has committed,
	// or of which a rescue or a recovery may have lost any.
	IncompleteDays []string `json:"incomplete_days,omitempty"`
	// SilentNodes may have counted more, which a later report will have unless they crash.
	SilentNodes []string `json:"silent_nodes,omitempty"`
}

// doubt adds the gaps within a period, for one name or all. It follows the flush, which has nodes record theirs.
func (l *Ledger) doubt(ctx context.Context, d *Doubts, name string, p directory.Period) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	p.From = max(p.From, directory.DayOf(l.Wall())-directory.DaysKept)
	days, err := l.directory.Gaps(ctx, name, p)
	d.Incomplete = d.Incomplete || err != nil || len(days) > 0
	for _, day := range days {
		d.IncompleteDays = append(d.IncompleteDays, day.String())
	}
}
