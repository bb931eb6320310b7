package admission

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

const (
	// RequestIDHeader names a call in the log. A call's own comes back, and any other that is logged gets one.
	RequestIDHeader = "X-Request-Id"
	// TraceHeader, with any value, has a call logged, and its answer given a TimingHeader.
	TraceHeader  = "Flotilla-Trace"
	TimingHeader = "Server-Timing"
	// WaitHeader comes with a refusal for overload, and with no other. It has the milliseconds to wait before a repeat.
	WaitHeader = "Flotilla-Wait"
)

const (
	// slowCall is how long a call must take to be logged unasked. One that has no result is logged too.
	slowCall = time.Second
	// A failover or an overload makes all calls slow at once. Beyond so many a second, they get no line.
	maxCallLines = 20
	maxRequestID = 128
)

var plainID = regexp.MustCompile(`^[!-~]+$`)

// Headers yields the names and values of those that the response has.
func (r *Response) Headers(yield func(name, value string) bool) {
	for _, h := range [...][2]string{{"Flotilla-Leader", r.Leader}, {RequestIDHeader, r.RequestID}, {TimingHeader, r.Timing}} {
		if h[1] != "" && !yield(h[0], h[1]) {
			return
		}
	}
	if r.Pause > 0 {
		yield(WaitHeader, strconv.FormatInt(r.Pause.Milliseconds(), 10))
	}
}

// trace logs a call that asks for that, or that somebody may come to ask about.
func (g *Controller) trace(r *Response, x *Exchange, reply database.Reply, outcome int, took time.Duration) {
	if x.RequestID != "" && len(x.RequestID) <= maxRequestID && plainID.MatchString(x.RequestID) {
		r.RequestID = x.RequestID
	}
	if x.Traced {
		r.Timing = fmt.Sprintf("total;dur=%.3f", took.Seconds()*1000)
		if x.Kind != database.Cursor {
			r.Timing += fmt.Sprintf(", sql;dur=%.3f", sqlMilliseconds(reply.Body))
		}
	}
	remarkable := outcome == notApplied || outcome == unknown || took >= slowCall
	if !x.Traced && !remarkable || x.From == nil || !g.log.hasRoom() {
		return
	}
	if r.RequestID == "" {
		r.RequestID = rand.Text()
	}
	attributes := []any{
		"request_id", r.RequestID, "database", x.Grant.Database, "from", x.From.String(),
		"leader", reply.Leader, "outcome", outcomeNames[outcome], "took", took.Round(time.Microsecond),
	}
	if outcome == notApplied || outcome == unknown {
		attributes = append(attributes, "cause", reply.Message)
	}
	g.log.logger.Info("call", attributes...)
}

// sqlMilliseconds adds up what the leader has measured of a response's statements.
func sqlMilliseconds(response []byte) (sum float64) {
	field := []byte(`,"query_duration_ms":`) // which no string can hold unescaped
	for {
		_, rest, found := bytes.Cut(response, field)
		if !found {
			return sum
		}
		number, _, _ := bytes.Cut(rest, []byte(","))
		ms, _ := strconv.ParseFloat(string(number), 64)
		sum, response = sum+ms, rest
	}
}

// A callLog bounds the lines about single calls.
type callLog struct {
	logger *slog.Logger // nil for none

	mu    sync.Mutex
	since time.Time
	lines int
}

func (l *callLog) hasRoom() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.since) >= time.Second {
		l.since, l.lines = time.Now(), 0
	}
	l.lines++
	return l.logger != nil && l.lines <= maxCallLines
}
