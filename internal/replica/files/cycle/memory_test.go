package cycle

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/overload"
)

func (m *Memory) rations(s overload.Stores) overload.Rations {
	s.Deltas, s.MaxDeltas = m.Load()
	return overload.Ration(s)
}

func (m *Memory) admits() float64 { return m.rations(overload.Stores{}).Writes }

func TestPendingChangesMakeRoomBeforeWritesAreRefused(t *testing.T) {
	m := NewMemory(960)
	for range 4 {
		m.Change(100, 0, 100)
	}
	if m.Afford(2000, 3000); m.Pressed() || m.admits() < 1 {
		t.Error("checkpoints hurry on a node with room")
	}
	if m.Afford(-500, -100); !m.Pressed() || !m.Impatient() || m.admits() < 1 {
		t.Errorf("on a node that is short, they must hurry, and writes go on: %v", m.admits())
	}
	if m.Change(100, 0, 100); m.admits() > 0 || m.HasRoom() {
		t.Error("it takes more than it can afford")
	}
}
