package backup

import (
	"context"
	"io"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// A Meter follows a restore. It is told the size of a chain, and then of each read, on any goroutine.
type Meter interface {
	Expect(bytes int64)
	Fetched(bytes int64)
}

// metered returns a handle whose reads a file is told of, if it is a Meter.
func (a *Archive) metered(file any, chain Chain) *Archive {
	meter, ok := file.(Meter)
	if !ok {
		return a
	}
	var size int64
	for _, o := range chain {
		size += o.Size
	}
	meter.Expect(size)
	return &Archive{key: a.key, store: meteredStore{a.store, meter}}
}

type meteredStore struct {
	store.Store
	meter Meter
}

func (s meteredStore) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	r, err := s.Store.Get(ctx, key, offset, length)
	return meteredReader{r, s.meter}, err
}

type meteredReader struct {
	io.ReadCloser
	meter Meter
}

func (r meteredReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	r.meter.Fetched(int64(n))
	return n, err
}
