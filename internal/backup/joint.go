package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// A log that starts where a chain has got to names the state that it was made to. One that overlaps the chain is
// joined by its indexes alone, and a cluster that is cloned or rolled back gives those to other changes.

// ErrOtherHistory means that a log's changes were made to another state than the one that its chain has got to.
var ErrOtherHistory = errors.New("continues another history than the objects before it")

// CheckJoint fails with [ErrOtherHistory] if a chain's i-th object overlaps those before it, and had another state
// where they end.
func (c Chain) CheckJoint(ctx context.Context, a *Archive, i int) error {
	o, head := c[i], c[:i].End()
	if o.From.Index >= head.Index {
		return nil
	}
	if !o.Packed() {
		sections, err := a.readFooter(ctx, o.Key, o.Size)
		if err != nil {
			return err
		}
		o.section = &sections[slices.IndexFunc(sections, func(s section) bool { return s.To.Index > head.Index })]
		o.Size = o.section.Size
	}
	had := o.section.From
	err := a.readLog(ctx, o, 0, func(run io.Reader) error {
		for c, err := range commit.Decode(run) {
			if err != nil || c.Index > head.Index {
				return err
			}
			had = a.Point(c.Position)
		}
		return nil
	})
	if err == nil && had.Content != head.Content {
		err = fmt.Errorf("%s %w, at index %d", o.Key, ErrOtherHistory, head.Index)
	}
	return err
}

// falseJoint returns the first object of a chain whose joint is not known to be sound, and why, or a nil error.
func falseJoint(ctx context.Context, a *Archive, c Chain) (Object, error) {
	for i := 1; i < len(c); i++ {
		if err := c.CheckJoint(ctx, a, i); err != nil {
			return c[i], err
		}
	}
	return Object{}, nil
}
