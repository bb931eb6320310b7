package bench

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/ledger"
	"github.com/flotilla-db/flotilla/internal/bench/load"
	"github.com/flotilla-db/flotilla/internal/bench/report"
)

// A stage is a phase in progress: the load runs, and a scenario's script acts on the cluster.
//
// Scripts handle no errors. The first that one passes to check ends ctx, after which every wait
// returns at once. So a script always runs to its end, and undoes what it did.
type stage struct {
	*run
	step
	flotilla *Flotilla // nil for another system
	ctx      context.Context
	fail     context.CancelCauseFunc
	start    time.Time
	stream   *load.Stream
	result   *report.Phase
}

const (
	// fallAsleep is how long a cluster gets after a load before it is taken to be quiet.
	fallAsleep = 15 * time.Second
	// interval separates phases on a shared schedule. Every call ends within it.
	interval = 15 * time.Second
	// faultGCPercent lets the generator go about two minutes without a collection.
	faultGCPercent = 1200
)

func (r *run) phase(ctx context.Context, st step) *report.Phase {
	s := &stage{run: r, step: st}
	s.result = &report.Phase{Name: st.name, Rate: float64(st.rate), Mix: st.mix, Bar: r.bar(st)}
	s.result.Nodes, s.result.Limits = map[string]report.Usage{}, r.system.Machines().Disk
	if ctx.Err() != nil {
		return s.result
	}
	s.flotilla, _ = r.system.(*Flotilla)
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	s.perform()
	if ctx.Err() == nil && s.ctx.Err() != nil {
		s.result.Error = context.Cause(s.ctx).Error()
	}
	r.record(s.result)
	return s.result
}

func (r *run) record(p *report.Phase) {
	p.Summarize()
	r.report.Phases = append(r.report.Phases, p)
	r.progress.finished(p)
}

func (s *stage) perform() {
	main, beside := s.flows()
	s.check(s.system.Machines().Limit())
	expected := s.result.Rate / float64(s.Parts)
	if s.before != nil {
		s.before(s)
		expected = 0 // clients that have been quiet have no pools either
	}
	s.check(s.system.Prepare(s.ctx, main.Firms, expected))
	if s.step.quiet && !s.rested && s.next.IsZero() {
		s.progress.status("Waiting for the cluster to go quiet")
		s.sleep(min(fallAsleep, s.length))
	}
	s.rested = s.step.quiet
	if s.result.Bar != nil {
		// With thousands of connections a collection makes calls late for half a second, and the handshakes
		// that follow a fault would bring one about just then.
		defer debug.SetGCPercent(debug.SetGCPercent(faultGCPercent))
		runtime.GC()
	}
	s.sleep(time.Until(s.next.Add(-time.Second)))
	if !s.next.IsZero() && s.warmsUp(s.step) {
		wait := s.warmUp(main, beside)
		defer wait()
	}
	meter := &meter{stage: s, last: map[string]report.Usage{}}
	meter.read()
	_, err := s.system.Machines().Usage() // what came before is no part of the phase
	s.check(err)
	if s.start = time.Now(); s.next.After(s.start) {
		s.start = s.next
	}
	s.stream = load.Offer(s.system, s.start, main, beside...)
	stop := meter.start()
	if s.script != nil {
		s.script(s)
	} else {
		s.hold()
	}
	seconds := s.stream.Stop()
	stop(seconds)
	s.result.Seconds = s.stream.Seconds(seconds)
	s.result.Stall = report.ToMillis(s.stream.LongestStall())
	if !s.next.IsZero() {
		s.next = s.next.Add(time.Duration(seconds)*time.Second + interval)
	}
}

// warmUp leads into a phase of a shared schedule, in whose intervals the cluster goes idle. It offers the phase's
// load, puts the phase off until the moment at which that ends, and returns shortly before. The last calls end
// beside the phase's first, and wait returns once they are on record.
func (s *stage) warmUp(main load.Flow, beside []load.Flow) (wait func()) {
	const notice = 500 * time.Millisecond
	start := s.next
	if late := time.Since(start); late > 0 { // skip whole seconds, to stay in step with the other generators
		start = start.Add(late.Truncate(time.Second) + time.Second)
	}
	s.next = s.next.Add(s.WarmUp.Truncate(time.Second))
	stream := load.Offer(s.system, start, main, beside...)
	s.sleep(time.Until(s.next.Add(-notice)))
	var ending sync.WaitGroup
	ending.Go(func() {
		seconds := stream.Seconds(stream.Stop())
		s.record(&report.Phase{
			Name: warmUp, Rate: s.result.Rate, Mix: s.mix, Nodes: map[string]report.Usage{},
			Seconds: seconds, Stall: report.ToMillis(stream.LongestStall()),
		})
	})
	return ending.Wait
}

// hold lets the load run into the phase's last second. In a search it gives up as soon as the
// misses exceed 1% of all that the phase would offer, since p99 can then no longer hold.
func (s *stage) hold() {
	const step = 250 * time.Millisecond
	end := s.start.Add(s.length - 2*step)
	hopeless := int64(s.result.Rate * s.length.Seconds() / 100)
	for time.Now().Before(end) && s.sleep(min(step, time.Until(end))) {
		if s.giveUp && s.stream.Misses() > hopeless {
			return
		}
	}
}

func (s *stage) check(err error) bool {
	if err != nil {
		s.fail(err)
	}
	return s.ctx.Err() == nil
}

func (s *stage) sleep(d time.Duration) bool { return sleep(s.ctx, d) }

func (s *stage) second() int { return int(time.Since(s.start) / time.Second) }

// event waits for the next whole second, and notes what the script is about to do in it.
func (s *stage) event(format string, args ...any) time.Time {
	second := s.second() + 1
	s.sleep(time.Until(s.start.Add(time.Duration(second) * time.Second)))
	s.eventAt(s.start.Add(time.Duration(second)*time.Second), fmt.Sprintf(format, args...))
	return time.Now()
}

// eventAt notes what happened at a moment, under the second that holds it.
func (s *stage) eventAt(t time.Time, what string) {
	event := report.Event{Second: int(t.Sub(s.start) / time.Second), What: what}
	s.result.Events = append(s.result.Events, event)
	s.progress.printf("  at %d s: %s\n", event.Second, what)
}

func (s *stage) figure(name string, value float64, unit string) {
	if s.ctx.Err() == nil {
		figure := report.Figure{Name: name, Value: value, Unit: unit}
		s.result.Figures = append(s.result.Figures, figure)
	}
}

func (s *stage) took(name string, d time.Duration) {
	if d < 10*time.Second {
		s.figure(name, float64(report.ToMillis(d)), "ms")
	} else {
		s.figure(name, d.Seconds(), "s")
	}
}

// await polls until done, and reports how long after since that was, or that it was not in time.
func (s *stage) await(what string, since time.Time, limit time.Duration, done func() bool) bool {
	for s.sleep(time.Second) && time.Since(since) < limit {
		if done() {
			s.took(what+" after", time.Since(since))
			return true
		}
	}
	s.took("NOT "+what+" after", limit)
	return false
}

// post sends one posting outside the load, and reports whether it was acknowledged.
func (s *stage) post(c load.Call) bool { return load.Do(s.system, c) == ledger.OK }

// sleepers returns up to n quiet firms, those that scenarios have used least lately.
func (s *stage) sleepers(n int) (firms []*ledger.Firm) {
	for range min(n, len(s.run.quiet)) {
		firms = append(firms, s.run.quiet[s.woken%len(s.run.quiet)])
		s.woken++
	}
	return firms
}

// A meter reads the nodes' totals, and files what they consumed under the stage's seconds.
type meter struct {
	*stage
	last map[string]report.Usage
}

// start reads once a second, and shows progress, until stop. A quiet cluster is read only at
// the end, since being read would be most of its work.
func (m *meter) start() (stop func(seconds int)) {
	stopped, done := make(chan int), make(chan struct{})
	go func() {
		defer close(done)
		for second := 0; ; second++ {
			select {
			case <-time.After(time.Until(m.stage.start.Add(time.Duration(second+1) * time.Second))):
			case seconds := <-stopped:
				m.readMachines(seconds - 1)
				m.stream.Consumed(seconds-1, m.read())
				return
			}
			m.readMachines(second)
			if !m.step.quiet {
				m.stream.Consumed(second, m.read())
			}
			m.progress.running(m.result, second, m.stream.Peek(max(0, second-1)))
		}
	}()
	return func(seconds int) {
		stopped <- seconds
		<-done
	}
}

func (m *meter) readMachines(second int) {
	all, err := m.system.Machines().Usage()
	m.check(err)
	for name, u := range all {
		m.result.Used(name, second, u)
	}
}

// read returns what the nodes consumed since the last read. Generators share the nodes out, so
// that each is counted once. One that does not answer is counted when it next does.
func (m *meter) read() (total report.Usage) {
	ctx, cancel := context.WithTimeout(m.ctx, 900*time.Millisecond)
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	for i, url := range m.system.URLs() {
		if url != m.Meter && (m.Meter != "" || i%m.Parts != m.Part) {
			continue
		}
		wg.Go(func() {
			now, err := m.system.Usage(ctx, url)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if last, ok := m.last[url]; ok {
				node := m.result.Nodes[url]
				node.Add(now.Since(last))
				total.Add(now.Since(last))
				m.result.Nodes[url] = node
			}
			m.last[url] = now
		})
	}
	wg.Wait()
	return total
}
