// Package bench owns a run of the month-end benchmark: it creates the firms' databases, plays
// the phases one after another on the loaded system, and audits every database. It sees the
// system only as a client and an operator do. docs/internals/benchmark.md has the rules.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/internal/local"
)

// A System is what is measured. Scenarios beyond plain load need it to be a *Flotilla.
type System interface {
	load.Target
	// Create makes the firms' databases with their seeded postings, calling created for each.
	Create(ctx context.Context, firms []*ledger.Firm, created func()) error
	// Prepare readies the system for a measured load on the busy firms. Relax ends that state.
	Prepare(ctx context.Context, busy []*ledger.Firm, rate float64) error
	Relax() error
	// URLs names the nodes, and Usage reads the totals of one.
	URLs() []string
	Usage(ctx context.Context, url string) (report.Usage, error)
	// Machines returns what the nodes run on.
	Machines() *local.Machines
	// Query returns the one text value of a statement. Verify fails if a firm's replicas differ.
	Query(ctx context.Context, firm, sql string) (string, error)
	Verify(ctx context.Context, firm *ledger.Firm) error
	// Conditions returns what must be said beside a figure.
	Conditions() []string
}

type run struct {
	Config
	system      System
	progress    *progress
	report      *report.Report
	firms       []*ledger.Firm // all that this generator audits, the quiet ones last
	busy, quiet []*ledger.Firm
	next        time.Time // when the next phase starts, if generators share a schedule
	rested      bool      // there has been no load since the cluster had time to fall asleep
	woken       int       // quiet firms that scenarios have used
	realClock   bool      // so the kernel can time its waits, as it cannot in tests
}

// Run runs the benchmark, showing progress and then the report on w. It fails if the audit or a
// scenario did; a rate that does not hold is a result, not a failure.
func Run(ctx context.Context, c Config, system System, w io.Writer) (*report.Report, error) {
	steps, err := c.plan()
	if err != nil {
		return nil, err
	}
	// The generator's heap is small and its garbage plenty. Collecting it would make calls late.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	r := &run{Config: c, system: system, progress: newProgress(w), realClock: true}
	r.firms = c.Firms(c.Part, c.Parts, c.Own...)
	r.report = &report.Report{
		Label: c.Label, Started: time.Now().UTC(), Shape: c.Shape, Conditions: system.Conditions(),
		Part: c.Part, Parts: c.Parts,
	}
	for _, f := range r.firms {
		if r.report.SeedBytes += f.Size(); f.Weight > 0 {
			r.busy = append(r.busy, f)
		} else {
			r.quiet = append(r.quiet, f)
		}
	}
	if slices.ContainsFunc(steps, func(s step) bool { return s.hog }) {
		r.firms = slices.Insert(r.firms, 0, ledger.NewFirm(r.hogName(), c.Scale*ledger.Largest))
	}
	if f, ok := system.(*Flotilla); ok {
		f.ForMigrations = slices.ContainsFunc(steps, func(s step) bool { return s.migrates })
	}
	err = r.progress.count("Creating databases", len(r.firms), func(created func()) error {
		return system.Create(ctx, r.firms, created)
	})
	var backup *backupWatch
	if err == nil {
		backup, err = r.startBackup(ctx)
	}
	if err == nil {
		err = errors.Join(r.play(ctx, steps), backup.finish(ctx, r.report))
	}
	if err == nil {
		err = r.progress.count("Auditing databases", len(r.firms), func(audited func()) error {
			return r.audit(ctx, audited)
		})
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil && len(r.report.Phases) == 0 {
		return nil, err
	}
	return r.report, errors.Join(err, r.publish())
}

func (r *run) hogName() string { return fmt.Sprintf("neighbour-%d", r.Part) }

func (r *run) play(ctx context.Context, steps []step) error {
	if r.StartAt != 0 {
		if r.next = time.Unix(r.StartAt, 0); time.Until(r.next) < 0 {
			return errors.New("--start-at has passed; first create the databases: --phases none")
		}
	}
	for i, s := range steps {
		if _, ok := r.system.(*Flotilla); s.script != nil && !ok {
			return fmt.Errorf("phase %s runs only against Flotilla", s.name)
		}
		if s.rate == 0 && !s.quiet {
			s.rate = r.Rates[0]
			if best := r.report.Best(); best != nil && s.atBest {
				s.rate = int(best.Rate)
			}
		}
		if i == 0 && r.next.IsZero() && r.warmsUp(s) {
			r.phase(ctx, step{scenario{rate: s.rate, length: r.WarmUp}, warmUp, s.mix})
		}
		switch s.name {
		case search:
			r.search(ctx, s)
		case ascend:
			r.ascend(ctx, s)
		case descend:
			r.descend(ctx, s)
		default:
			r.phase(ctx, s)
		}
	}
	return errors.Join(context.Cause(ctx), r.system.Relax(), r.system.Machines().Lift())
}

func (r *run) warmsUp(s step) bool { return !s.quiet && s.before == nil && r.WarmUp >= time.Second }

// search brackets the highest rate that holds, and then halves the bracket until it is 5% wide.
func (r *run) search(ctx context.Context, s step) {
	const stride, precision, lowest = 1.4, 1.05, 100
	held, missed := 0.0, math.Inf(1)
	for rate := float64(s.rate); ctx.Err() == nil; {
		s.rate = int(math.Round(rate))
		if r.holds(ctx, s) {
			held = rate
		} else {
			missed = rate
		}
		if missed <= held*precision || missed < lowest {
			return
		}
		if held == 0 {
			rate = missed / stride
		} else if math.IsInf(missed, 1) {
			rate = held * stride
		} else {
			rate = (held + missed) / 2
		}
		unit := math.Pow(10, math.Floor(math.Log10(rate))-2) // three significant digits
		rate = math.Round(rate/unit) * unit
	}
}

// descend is a quicker search: a rate that is too high misses early, so only the last runs in full.
func (r *run) descend(ctx context.Context, s step) {
	for _, s.rate = range r.Rates {
		if r.holds(ctx, s) || ctx.Err() != nil {
			return
		}
	}
}

// ascend is slower than descend, but no rate has to bear what an overload has left behind.
func (r *run) ascend(ctx context.Context, s step) {
	for _, s.rate = range r.Rates {
		if !r.holds(ctx, s) || ctx.Err() != nil {
			return
		}
	}
}

// holds plays a steady phase, which ends as soon as it cannot hold.
func (r *run) holds(ctx context.Context, s step) bool {
	s.name, s.giveUp = report.Steady, true
	held := r.phase(ctx, s).Summary.Held
	if !held {
		sleep(ctx, rest)
	}
	return held
}

func (r *run) audit(ctx context.Context, audited func()) error {
	const enoughFailures = 20
	var mu sync.Mutex
	audit, stock := &r.report.Audit, ledger.NewStock(r.Seeds)
	check := func(ctx context.Context, f *ledger.Firm) error {
		defer audited()
		checked, err := f.Audit(func(sql string) (string, error) {
			return r.system.Query(ctx, f.Name, sql)
		}, stock)
		if err == nil {
			err = r.system.Verify(ctx, f)
		}
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if audit.Add(checked); err == nil {
			audit.Databases++
		} else if audit.Fail(fmt.Sprintf("%s: %v", f.Name, err)); audit.Failed == enoughFailures {
			return errors.New("the audit stopped early, after many failures")
		}
		return nil
	}
	// A busy firm's audit takes memory, and a quiet one's only round trips.
	large := len(r.firms) - len(r.quiet)
	many, few := 32*min(runtime.GOMAXPROCS(0), 8), 24
	if r.Parts > 1 {
		// The requests of all generators pile up at the slowest cell.
		many, few = max(8, 2*many/r.Parts), 8
	}
	err := forEach(ctx, r.firms[:large], few, check)
	if err == nil {
		err = forEach(ctx, r.firms[large:], many, check)
	}
	audit.Complete = err == nil
	return err
}

func (r *run) publish() (err error) {
	r.progress.printf("\n%s", r.report.Table())
	if r.Out != "" {
		err = r.report.Save(r.Out)
	}
	if r.report.Audit.Failed > 0 {
		err = errors.Join(err, errors.New("the audit failed"))
	}
	for _, p := range r.report.Phases {
		if p.Error != "" {
			err = errors.Join(err, fmt.Errorf("phase %s failed", p.Name))
		}
	}
	return err
}

// forEach calls do for the items in order, so many at a time, until one fails.
func forEach[T any](ctx context.Context, items []T, atOnce int, do func(context.Context, T) error,
) error {
	g, groupCtx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for _, item := range items {
		if groupCtx.Err() == nil {
			g.Go(func() error { return do(groupCtx, item) })
		}
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// sleep reports whether it slept to the end.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 { // a timer that is due at once can crash the race detector in a test's bubble: journal/decisions/ci.md
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}
