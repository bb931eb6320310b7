package loop

import (
	"fmt"
	"time"
)

const (
	// failingFor is how long upkeep counts as failing after it last did. All of it is retried sooner.
	failingFor = 10 * time.Second
	// logEvery keeps thousands of failures with one cause from flooding the log.
	logEvery = time.Minute
)

// failure is the last of one kind of upkeep.
type failure struct {
	what      string
	err       error
	at, logAt time.Duration
}

// Fail reports upkeep that has failed, and will be tried again. what is one of a few fixed phrases.
func (l *Loop) Fail(what string, err error) {
	at := 0
	for at < len(l.failures) && l.failures[at].what != what {
		at++
	}
	if at == len(l.failures) {
		l.failures = append(l.failures, failure{what: what})
	}
	f := &l.failures[at]
	if f.err, f.at = err, l.now; l.now >= f.logAt {
		f.logAt = l.now + logEvery
		l.Logger.Warn(what+" failed, and will be tried again", "error", err)
	}
}

// Failures describes the upkeep that is failing now, a line for each kind.
func (l *Loop) Failures() (lines []string) {
	for _, f := range l.failures {
		if l.Since(f.at) < failingFor {
			lines = append(lines, fmt.Sprintf("%s: %v", f.what, f.err))
		}
	}
	return lines
}
