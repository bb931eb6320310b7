//go:build amd64 || arm64

package disk

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

// The waits leave and enter the runtime by hand, so they run here beside a busy collector.
func TestDirectWritesAndSyncsWhileCollecting(t *testing.T) {
	fs, err := NewOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	f, err := fs.Open("log", Create|Direct)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	const writers, size = 8, 3 * Alignment
	var wg sync.WaitGroup
	for i := range int64(writers) {
		wg.Go(func() {
			for round := range 20 {
				want, got := Aligned(size), Aligned(size)
				copy(want, bytes.Repeat([]byte{byte(i), byte(round)}, size/2))
				n, err := f.WriteAt(want, i*size)
				runtime.GC()
				err = errors.Join(err, f.WriteBack(i*size, size), f.Sync())
				_, readErr := f.ReadAt(got, i*size)
				if n != size || err != nil || readErr != nil || !bytes.Equal(got, want) {
					t.Errorf("wrote %d bytes that did not come back: %v, %v", n, err, readErr)
				}
			}
		})
	}
	wg.Wait()
}

func TestWaitsReportErrors(t *testing.T) {
	_, err := pwriteDirect(-1, Aligned(Alignment), 0)
	for _, err := range []error{err, fdatasync(-1), syncFileRange(-1, 0, 1, 0)} {
		if err != syscall.EBADF {
			t.Errorf("got %v, want EBADF", err)
		}
	}
}
