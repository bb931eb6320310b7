package consumers

import (
	"sync"
	"time"
)

// A lane runs the steps of databases in the order in which they came. Few start at a time, which spares the cluster and the
// webhook. But one that is slow soon lets the next start, so those that hang hold up no other until there are thousands.
type lane struct {
	limit int // of the steps that run, slow ones too
	run   func(*source, *turn)

	mu              sync.Mutex
	queue           []*source
	running, prompt int
	closed          bool
	steps           sync.WaitGroup
}

// A lane has up to maxPrompt steps that are not slow, as one is after slowAfter.
const (
	maxPrompt = 32
	slowAfter = 150 * time.Millisecond
)

// A turn is a step's place among the prompt ones.
type turn struct {
	slow *time.Timer
	// leave lets another step start. It may be called again.
	leave func()
}

// keep is for a step that from now on waits only for what every other would.
func (t *turn) keep() { t.slow.Stop() }

func (l *lane) add(s *source) { l.change(func() { l.queue = append(l.queue, s) }) }

// change starts as many steps as it then may.
func (l *lane) change(edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for edit(); !l.closed && len(l.queue) > 0 && l.prompt < maxPrompt && l.running < l.limit; l.queue = l.queue[1:] {
		s, t := l.queue[0], &turn{leave: sync.OnceFunc(func() { l.change(func() { l.prompt-- }) })}
		l.running, l.prompt, t.slow = l.running+1, l.prompt+1, time.AfterFunc(slowAfter, t.leave)
		l.steps.Go(func() {
			l.run(s, t)
			t.slow.Stop()
			t.leave()
			l.change(func() { l.running-- })
		})
	}
}

// close waits for the steps that run.
func (l *lane) close() {
	l.change(func() { l.closed = true })
	l.steps.Wait()
}
