package activity

import (
	"context"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// DefaultSlowStatement is how long a statement must take to be logged, unless the operator says otherwise.
const DefaultSlowStatement = time.Second

// A disk that stalls makes every statement slow. So lines are slowGap apart, slowBacklog wait, and the rest are only counted.
const (
	slowGap     = 50 * time.Millisecond
	slowBacklog = 64
)

// NoteSlow has a statement logged. It does not block.
func (m *Monitor) NoteSlow(a database.Activity) {
	select {
	case m.slow <- a:
	default:
		m.unlogged.Add(1)
	}
}

// Run logs slow statements until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for work.Sleep(ctx, slowGap) {
		select {
		case <-ctx.Done():
		case a := <-m.slow:
			s, _ := m.Host.Status(a.Group)
			fields := []any{"database", s.Config.Name, "seconds", float64(a.Age.Milliseconds()) / 1000, "sql", sqltext.Redact(a.SQL)}
			if n := m.unlogged.Swap(0); n > 0 {
				fields = append(fields, "unlogged", n)
			}
			m.Log.Info("slow statement", fields...)
		}
	}
}
