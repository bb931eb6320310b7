package pages

import (
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

// VACUUM writes every page in one call. The first 256 MiB are only booked here, to spare the memory.
func TestOneCallCanRewriteALargeDatabase(t *testing.T) {
	h := install(t, NewPool(disk.NewMem(newRand()), Options{}), "d", nil).Head()
	h.unsealed = 256 << 20
	_, err := h.WriteAt(randomBlocks(1), 0)
	if err != nil {
		wantError(t, err, ErrTooLarge)
	}
	knownbug.Expect(t, "promise2-parts-of-sqlite-are-refused", err)
}
