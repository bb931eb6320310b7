package backup

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// breaksLogs ends the connections of some downloads of changes.
type breaksLogs struct {
	store.Store
	left int
}

func (s *breaksLogs) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if !strings.HasSuffix(key, "."+string(Log)) || s.left == 0 {
		return s.Store.Get(ctx, key, offset, length)
	}
	s.left--
	return io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)), nil
}

func TestARestoreBeginsAgainAfterABrokenDownloadButNotForEver(t *testing.T) {
	for breaks, wantErr := range map[int]error{maxBreaks: nil, maxBreaks + 1: io.ErrUnexpectedEOF} {
		a, db := newCatalog(t), Database{Name: "acme", Group: 1}
		last := putLife(t, a, db, 1, 2, 3)
		broken := &breaksLogs{a.store, breaks}
		a.store = broken
		f, err := disk.NewTemp(t.TempDir())
		must(t, err)
		defer f.Close()
		reached, err := a.Packs(nil).Restore(t.Context(), db, At{}, time.Now(), f)
		if !errors.Is(err, wantErr) || err == nil && reached.Index != last.Index || broken.left > 0 {
			t.Errorf("with %d of %d breaks left it reached %d of %d: %v", broken.left, breaks, reached.Index, last.Index, err)
		}
	}
}
