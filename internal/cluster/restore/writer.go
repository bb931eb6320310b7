package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

// An archive has one live writer. Copies of a cluster's disks name the same archive, so a process changes nothing there
// until it is admitted, by the first of these:
//
//  1. Its cluster has just made the archive.
//  2. A peer is admitted. Nodes that talk to each other are one cluster.
//  3. Its predecessor was, on this very directory since the machine's boot. That process has ended, or this one would
//     lack the directory's lock.
//  4. The archive's beat is the root's, and has stood still for watchTime though the store takes uploads. Before format.Fourth nobody
//     beats, so it is enough that there is none.
//
// The coordinator beats (beat.go). A beat that the cluster has not committed is a conflict, whoever reads it. That stops a
// clone in step 4, and also a cluster that a clone has replaced while it was down. Meanwhile changes wait in the spool.
// See journal/decisions/one-live-writer.md.

const (
	// watchTime leaves a writer that is due to beat the time for an election and an upload.
	watchTime = beatEvery + 15*time.Second
	// probeFrom begins the end of a watch, in which the store must take uploads too. By then a live writer is overdue.
	probeFrom = beatEvery + 5*time.Second
	// lookEvery is how often a node that is not admitted asks its peers, and reads the beat.
	lookEvery = time.Second

	// placeSuffix makes the name of an archive's spool that of the file for step 3.
	placeSuffix = ".place"

	// These take the URL of an archive.
	callAdmit    rpc.Method[string, rpc.None] = "backup-admit"
	callAdmitted rpc.Method[string, bool]     = "backup-admitted"
)

var (
	errForeignBeat = errors.New("another cluster has been alive in it since this one's disks were copied or rolled back")
	errWatching    = fmt.Errorf("%w: the cluster has just started, and changes nothing in its archive until it has watched "+
		"that for %v for signs of another cluster; repeat this when `flotilla backup status` is ok", outcome.ErrNotApplied, watchTime)
)

func (b *Backup) admitHere(_ context.Context, archive string) (rpc.None, error) {
	b.admitted.LoadOrStore(archive, time.Now())
	return rpc.None{}, nil
}

func (b *Backup) admittedHere(_ context.Context, archive string) (bool, error) {
	return b.isAdmitted(archive), nil
}

func (b *Backup) isAdmitted(archive string) bool {
	_, is := b.admitted.Load(archive)
	return is
}

// A writer is a node's right to change one archive.
type writer struct {
	*Backup
	saving *saving
	// placeFile has the place at which a process was last admitted, or has watched and how far.
	placeFile  string
	admittedAt time.Time
	// resumes says that it follows an earlier process, in place or after a watch.
	resumes bool
	// sentCount is that of the last beat which it has uploaded.
	sentCount int64
}

// place tells the data directory from every copy of it that can exist at the same time. It is nil if the system
// does not name its boots.
func place(dataDir string) []byte {
	boot, unnamed := os.ReadFile("/proc/sys/kernel/random/boot_id")
	info, err := os.Stat(dataDir)
	if unnamed != nil || err != nil {
		return nil
	}
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Appendln(nil, format.Place, string(bytes.TrimSpace(boot)), stat.Dev, stat.Ino)
}

// forgetPlaces is for a directory that has been put back from a copy, with the notes of the one that was there before.
func (b *Backup) forgetPlaces() {
	spools, _ := os.ReadDir(filepath.Join(b.o.TempDir, SpoolDir))
	for _, spool := range spools {
		if strings.HasSuffix(spool.Name(), placeSuffix) {
			os.Remove(filepath.Join(b.o.TempDir, SpoolDir, spool.Name()))
		}
	}
}

// admitAtOnce takes the steps that need neither a peer nor the store.
func (w *writer) admitAtOnce() bool {
	last, _ := os.ReadFile(w.placeFile)
	if w.resumes = len(last) > 0 && bytes.Equal(last, place(w.o.DataDir)); w.resumes {
		w.admitted.LoadOrStore(w.saving.archive, time.Now())
	}
	return w.isAdmitted(w.saving.archive)
}

// run has the saver admitted, and then beats whenever this node is to. It ends with ctx, or with the sign of a conflict.
func (w *writer) run(ctx context.Context) (conflict error) {
	began := time.Now()
	if err := w.awaitAdmission(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	w.admitted.LoadOrStore(w.saving.archive, time.Now())
	w.saving.Admit()
	w.admittedAt, w.resumes = time.Now(), w.resumes || time.Since(began) >= beatEvery
	var beatAt time.Time
	for placed := false; ctx.Err() == nil; work.Sleep(ctx, lookEvery) {
		if !w.View().Allows(format.Fourth) {
			continue
		}
		if !placed { // unsynced, since it is of no use after a power loss
			placed = os.WriteFile(w.placeFile, place(w.o.DataDir), 0o600) == nil
		}
		if _, ok := w.Coordinator(); !ok || time.Since(beatAt) < beatEvery {
			continue
		}
		if err := w.beat(ctx); errors.Is(err, errForeignBeat) {
			return err
		} else if err == nil { // or else the saver reports the store, and status the root
			beatAt = time.Now()
		}
	}
	return nil
}

// awaitAdmission takes steps 2 and 4 side by side, since either may hang.
func (w *writer) awaitAdmission(ctx context.Context) (conflict error) {
	if w.isAdmitted(w.saving.archive) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for !w.peerIsAdmitted(ctx) && work.Sleep(ctx, lookEvery) {
		}
		cancel()
	}()
	return w.watch(ctx)
}

// peerIsAdmitted asks the node's cell, and the nodes that may be the coordinator.
func (w *writer) peerIsAdmitted(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	var found atomic.Bool
	v := w.View()
	work.Each(topology.Union(append(slices.Clip(v.Mates), w.Self.Name), v.Root.Nodes), nodesAtOnce, func(_ int, node string) {
		if is, err := callAdmitted.Call(ctx, w.Peers, node, w.saving.archive); err == nil && is {
			found.Store(true)
			cancel()
		}
	})
	return found.Load()
}

// watch returns nil once the beat has stood still, or ctx has ended. A store that fails or is slow may hold up a live writer
// too, so only the time before a look that succeeds counts.
func (w *writer) watch(ctx context.Context) (conflict error) {
	const job = "watching the backup's archive" // a saver that is barred tries no upload, so it cannot tell of one that fails
	defer w.Upkeep.Note(job, nil)
	for w.saving.Archive() == nil && work.Sleep(ctx, lookEvery/50) {
	}
	last, still := w.watchedSoFar()
	strange := 0 // the changes that came from another root
	for lookedAt := time.Now(); ctx.Err() == nil; work.Sleep(ctx, lookEvery) {
		waited := time.Since(lookedAt)
		beat, err := w.readBeat(ctx)
		if err == nil && still >= probeFrom {
			err = w.probeStore(ctx)
		}
		lookedAt = time.Now()
		w.Upkeep.Note(job, err)
		switch {
		case err != nil:
			continue
		case beat.Count == 0 && !w.View().Allows(format.Fourth):
			return nil
		case last == nil:
		case beat.Time == last.Time:
			still += waited
		default:
			if still = 0; beat.Root != w.View().Root.Group {
				strange++ // one may be a last upload from before a rescue
			}
		}
		last = &beat
		w.noteWatched(beat, still)
		switch own, err := w.ownBeat(ctx); {
		case err != nil: // without its root, a cell cannot tell whether it is a copy
		case beat.ForeignTo(own) || strange > 1 && beat.Root != own.Root:
			return errForeignBeat
		case still >= watchTime:
			return nil
		}
	}
	return nil
}

// noteWatched lets a later process in the same place go on with the watch. It takes the place of the file for step 3.
func (w *writer) noteWatched(beat backup.Beat, still time.Duration) {
	if here := place(w.o.DataDir); here != nil && w.View().Allows(format.Fifth) {
		os.WriteFile(w.placeFile, fmt.Appendln(here, beat.Time, int64(still)), 0o600) // or else that begins anew
	}
}

// watchedSoFar returns the Time of the beat that noteWatched has left, or nil, and how long that had stood still.
func (w *writer) watchedSoFar() (last *backup.Beat, still time.Duration) {
	text, _ := os.ReadFile(w.placeFile)
	rest, here := bytes.CutPrefix(text, place(w.o.DataDir))
	last = new(backup.Beat)
	if _, err := fmt.Sscanln(string(rest), &last.Time, &still); !here || err != nil {
		return nil, 0
	}
	return last, still
}

func (w *writer) probeStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*env.Patience)
	defer cancel()
	_, err := w.saving.Archive().Probe(ctx)
	return err
}

func (w *writer) readBeat(ctx context.Context) (backup.Beat, error) {
	a := w.saving.Archive()
	if a == nil {
		return backup.Beat{}, errors.New("the archive is not open")
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	return a.Catalog().LastBeat(ctx)
}

// checkWriter fails unless the cluster is an archive's writer at this moment. It precedes what cannot be undone.
func (b *Backup) checkWriter(ctx context.Context, a *reader) error {
	if !b.isAdmitted(a.Location().String()) {
		return errWatching
	}
	return b.compareBeat(ctx, a)
}

// compareBeat fails unless an archive's last beat is known to be the cluster's own.
func (b *Backup) compareBeat(ctx context.Context, a *reader) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	last, err := a.LastBeat(ctx)
	if err != nil {
		return refusal(err)
	}
	own, err := b.ownBeat(ctx)
	if err == nil && last.ForeignTo(own) {
		return errInConflict
	}
	return err
}

// markContested is for a node that has found a conflict. If it had been the writer, two clusters have been, and nothing in
// the archive tells which of them is the copy. One that finds later states as soon as it is admitted is only stale.
func (b *Backup) markContested(ctx context.Context, s *saving, why error) {
	at, admitted := b.admitted.Load(s.archive)
	replaced := admitted && (why == errForeignBeat || time.Since(at.(time.Time)) > beatEvery)
	if !replaced || s.Archive() == nil || !b.View().Allows(format.Fifth) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Hour)
	defer cancel()
	for s.Archive().Catalog().MarkContested(ctx) != nil && work.Sleep(ctx, beatEvery) {
	}
}
