package bench

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/term"

	"github.com/flotilla-db/flotilla/internal/bench/report"
)

// progress shows one status line. A terminal has it rewritten in place, and a file gets it
// every few seconds.
type progress struct {
	w        io.Writer
	terminal bool

	mu    sync.Mutex
	shown time.Time
}

const clearLine = "\r\x1b[K"

func newProgress(w io.Writer) *progress {
	f, ok := w.(*os.File)
	return &progress{w: w, terminal: ok && term.IsTerminal(int(f.Fd())), shown: time.Now()}
}

func (p *progress) printf(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.terminal {
		format = clearLine + format
	}
	fmt.Fprintf(p.w, format, args...)
	p.shown = time.Now()
}

func (p *progress) status(format string, args ...any) {
	p.mu.Lock()
	stale := time.Since(p.shown) > 4500*time.Millisecond
	p.mu.Unlock()
	if p.terminal {
		p.printf("  "+format, args...)
	} else if stale {
		p.printf("  "+format+"\n", args...)
	}
}

// count runs work, and shows how many of total things it says it has done.
func (p *progress) count(what string, total int, work func(did func()) error) error {
	var done atomic.Int64
	start, result := time.Now(), make(chan error)
	go func() { result <- work(func() { done.Add(1) }) }()
	for tick := time.Tick(250 * time.Millisecond); ; {
		select {
		case <-tick:
			p.status("%s: %s of %s", what, report.Count(done.Load()), report.Count(total))
		case err := <-result:
			p.printf("%s: %s in %.1f s\n",
				what, report.Count(done.Load()), time.Since(start).Seconds())
			return err
		}
	}
}

func (p *progress) running(phase *report.Phase, second int, s report.Second) {
	counted := s.Counted(phase.Mix)
	p.status("%s %s/s, %3d s: %s acknowledged/s, p50 %v ms, p99 %v ms, %.0f µs CPU per write",
		phase.Name, report.Count(phase.Rate), second+1, report.Count(s.Completed),
		counted.Quantile(0.5), counted.Quantile(0.99),
		s.Usage.CPU*1e6/max(1, float64(s.Completed)))
}

func (p *progress) finished(phase *report.Phase) {
	s := phase.Summary
	p.printf("%s %s/s for %d s%v: %s acknowledged/s, p50 %v ms, p99 %v ms, "+
		"%.0f µs CPU per write\n", phase.Name, report.Count(phase.Rate), len(phase.Seconds),
		phase.Mix, report.Count(s.Acknowledged), s.P50, s.P99, s.CPUPerWrite)
	p.printf("%s", phase.Details())
}
