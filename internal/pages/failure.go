package pages

import (
	"errors"
	"sync/atomic"
)

// A failure is an error that says nothing about the data, and what must work for it to be over.
type failure struct {
	err   error
	until int64 // a read of the block with this number, or one of these:
}

const (
	opening = -1 - iota
	never
)

// lastFailure remembers the last that is not over.
type lastFailure struct{ atomic.Pointer[failure] }

// note takes the outcome of opening a checkpoint, or of reading a block, and passes it on.
func (l *lastFailure) note(what int64, err error) error {
	switch last := l.Load(); {
	case last != nil && last.until == never, errors.Is(err, ErrDamaged):
	case err != nil:
		l.CompareAndSwap(last, &failure{err, what})
	case last != nil && last.until == what:
		l.CompareAndSwap(last, nil)
	}
	return err
}
