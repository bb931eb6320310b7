package systemsql

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// Retry repeats an idempotent attempt while it fails with ErrNotApplied or ErrUnknown, until ctx
// ends. Once any attempt's outcome is unknown, so is that of the whole, unless a later one answers.
func Retry(ctx context.Context, attempt func() error) error {
	var unknown error
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		err := attempt()
		switch {
		case errors.Is(err, ErrUnknown):
			unknown = err
		case !errors.Is(err, ErrNotApplied):
			return err
		}
		select {
		case <-time.After(pause/2 + rand.N(pause)):
		case <-ctx.Done():
			if unknown != nil {
				return unknown
			}
			return err
		}
	}
}

// Harmless turns the failure of a step that changes nothing a client can see, such as a read, into
// ErrNotApplied.
func Harmless(err error) error {
	if err == nil || errors.Is(err, ErrNotApplied) {
		return err
	}
	return fmt.Errorf("%w: %v", ErrNotApplied, err)
}
