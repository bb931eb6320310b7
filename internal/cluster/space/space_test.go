package space

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// With much memory, the log's default limit is an eighth of the disk.
func TestALargeLogLimitLeavesRoomForReplicas(t *testing.T) {
	const gib = 1 << 30
	for limit, want := range map[int64]int64{gib: 27 * gib, 4 * gib: 24 * gib, 32 * gib: 24 * gib} {
		if room := RoomOf(&multiraft.Stats{LogLimit: limit, Reserve: gib}, 32*gib, 256*gib); room != want {
			t.Errorf("with a limit of %d GiB there is room for %d GiB", limit/gib, room/gib)
		}
	}
}
