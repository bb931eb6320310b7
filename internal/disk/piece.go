package disk

import "errors"

// A Piece is bytes that are to be written to a file, and synced.
type Piece struct {
	File   File
	Data   []byte
	Offset int64
}

// ErrUnwritten is how a [Syncer] gives a Piece back. The file's own methods will say what is wrong.
var ErrUnwritten = errors.New("the write must be repeated")

// A Lender is a File that a [Syncer] may write to and sync without calling its methods. A wrapper is
// none unless it says so, and so sees every call.
type Lender interface {
	// Lend returns the descriptor, for one write of a size and one sync.
	Lend(size int) (fd uintptr, ok bool)
}

// Lend is [Lender.Lend] for any file.
func Lend(f File, size int) (fd uintptr, ok bool) {
	if lender, ok := f.(Lender); ok {
		return lender.Lend(size)
	}
	return 0, false
}

func (f *osFile) Lend(int) (uintptr, bool) { return f.fd, !f.exact }

func (f *watchedFile) Lend(size int) (uintptr, bool) { return Lend(f.File, size) }

// Whoever borrows a descriptor must act on the failure of its sync.
func (f alarmedFile) Lend(size int) (uintptr, bool) { return Lend(f.File, size) }

func (f countedFile) Lend(size int) (fd uintptr, ok bool) {
	if fd, ok = Lend(f.File, size); ok {
		f.counts.written.Add(uint64(size))
		f.counts.syncs.Add(1)
	}
	return fd, ok
}
