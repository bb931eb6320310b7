package files

import "testing"

func TestPendingChangesMakeRoomBeforeWritesAreRefused(t *testing.T) {
	m := newMemory(960)
	for range 4 {
		m.change(100, 0, 100)
	}
	if m.afford(2000, 3000); m.pressed() || m.admits() < 1 {
		t.Error("checkpoints hurry on a node with room")
	}
	if m.afford(-500, -100); !m.pressed() || !m.impatient() || m.admits() < 1 {
		t.Errorf("on a node that is short, they must hurry, and writes go on: %v", m.admits())
	}
	if m.change(100, 0, 100); m.admits() > 0 || m.hasRoom() {
		t.Error("it takes more than it can afford")
	}
}
