package database

import (
	"bytes"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/scheduler"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// This file is the database's side of package scheduler.

// A slot is a tenant's place in the scheduler.
type slot = scheduler.Slot[*tenant, *job]

func (m *Manager) newScheduler() *scheduler.Scheduler[*tenant, *job] {
	return scheduler.New[*tenant, *job](scheduler.Options[*tenant]{
		Lock: &m.mu, Host: m.host, Now: m.now, NewRunner: m.newWorker, Go: m.goroutines.Go,
		Workers: m.options.Workers, LongWrites: m.options.longWrites, WriteLineFull: tooManyWrites,
		MayOpen: m.residence.mayOpen, Crowded: m.options.crowded, NoBursts: m.options.noBursts,
		Demotions: m.metrics.demotions, DiskWaits: m.metrics.diskWaits,
	})
}

// ReaderThreads is how many more of the Go runtime's processors the process needs for a Manager's long reads.
func ReaderThreads() int { return scheduler.ReaderThreads() }

// RunRound has the workers run what is queued. The host calls it at the start of each round.
func (m *Manager) RunRound() { m.scheduler.RunRound() }

// schedule sees to it that t gets a turn that begins after now. The caller holds mu, and kicks the host.
func (m *Manager) schedule(t *tenant, now time.Duration) { m.scheduler.Schedule(&t.slot, now) }

// A worker takes turns, one after another, with one executor.
type worker struct {
	*scheduler.Worker
	x         *executor
	tenant    *tenant // whose turn it is
	lastGroup uint64  // whose turn it ran last
	// beforeWaiting is called, on the worker's thread, when a head must go to the disk.
	beforeWaiting func()
}

func (m *Manager) newWorker(place *scheduler.Worker) scheduler.Runner[*tenant] {
	w := &worker{Worker: place, x: m.newExecutor()}
	w.beforeWaiting = func() {
		if w.tenant != nil {
			w.tenant.pacer.StandAside()
		}
		w.BeforeDiskWait()
	}
	return w
}

// TakeTurn implements [scheduler.Runner].
func (w *worker) TakeTurn(t *tenant) {
	w.tenant, w.x.thread = t, w.Thread()
	t.takeTurn(w)
	w.tenant = nil
}

// Retire implements [scheduler.Runner].
func (w *worker) Retire() { delete(w.x.m.executors, w.x) }

// Arrived implements [scheduler.Call].
func (j *job) Arrived() time.Duration { return j.arrived }

// SeemsToRead guesses, without decoding it, whether a call begins with a query.
func (j *job) SeemsToRead() bool {
	const searched, blank = 512, ` "\rnt` // with JSON's escapes for white space
	_, sql, _ := bytes.Cut(j.Body[:min(len(j.Body), searched)], []byte(`"sql":`))
	w := sqltext.Words(bytes.TrimLeft(sql, blank))
	return w.Take("SELECT") || w.Take("WITH")
}
