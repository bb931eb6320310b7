package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/driver"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

const (
	// backupPoll is no multiple of the time between two packs, so the samples fall evenly within that.
	backupPoll = 3100 * time.Millisecond
	// backupPatience is how long a backup may fail to grow while it is waited for.
	backupPatience = 2 * time.Minute
)

// A backupWatch samples a backup's lag while the phases are played.
type backupWatch struct {
	driver *driver.Driver
	stop   func()
	lags   []float64 // belongs to the sampler until stop returns
}

// startBackup waits until every database is saved. It returns nil if the run has no backup.
func (r *run) startBackup(ctx context.Context) (*backupWatch, error) {
	f, ok := r.system.(*Flotilla)
	if !ok || f.BackupURL == "" {
		return nil, nil
	}
	w, began := &backupWatch{driver: f.Driver}, time.Now()
	if err := f.StartBackup(ctx, f.BackupURL); err != nil {
		return nil, err
	}
	b, err := w.awaitLevel(ctx)
	if err != nil {
		return nil, err
	}
	r.progress.printf("Saved %d MiB to the backup in %.0f s\n", b.Bytes>>20, time.Since(began).Seconds())
	sampling, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	w.stop = func() { cancel(); wg.Wait() }
	wg.Go(func() {
		for sleep(sampling, backupPoll) {
			if b, err := w.driver.Backup(sampling); err == nil {
				w.lags = append(w.lags, b.Lag)
			}
		}
	})
	return w, nil
}

// awaitLevel waits until the backup vouches for every write so far.
func (w *backupWatch) awaitLevel(ctx context.Context) (driver.Backup, error) {
	since, grew, size := time.Now(), time.Now(), int64(0)
	for {
		asked := time.Now()
		b, err := w.driver.Backup(ctx)
		switch {
		case err != nil, b.State == "ok" && b.Lag <= asked.Sub(since).Seconds():
			return b, err
		case b.Gaps > 0, time.Since(grew) > backupPatience:
			return b, fmt.Errorf("the backup is %s, with a lag of %.0f s and %d gaps: %v", b.State, b.Lag, b.Gaps, b.Problems)
		case b.Bytes > size:
			grew, size = time.Now(), b.Bytes
		}
		sleep(ctx, time.Second)
	}
}

// finish notes the lags in the report, and fails unless all is saved with no gap.
func (w *backupWatch) finish(ctx context.Context, r *report.Report) error {
	if w == nil {
		return nil
	}
	w.stop()
	b, err := w.awaitLevel(ctx)
	if n := len(w.lags); n > 0 {
		slices.Sort(w.lags)
		r.Conditions = append(r.Conditions, fmt.Sprintf("backup on: %d MiB, %d gaps, lag %.1f s in the median and "+
			"%.1f s at most of %d samples", b.Bytes>>20, b.Gaps, w.lags[n/2], w.lags[n-1], n))
	} else {
		r.Conditions = append(r.Conditions, "backup on")
	}
	return err
}
