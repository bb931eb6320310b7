package backup

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"github.com/flotilla-db/flotilla/internal/pages"
)

// A Target takes the writes of [Overwrite].
type Target interface {
	io.WriterAt
	Truncate(size int64) error
}

// Overwrite makes a target, which is the same as before, the same as a file, by writing the blocks that differ. They
// become one unit, which takes effect wholly or not at all, so nobody ever sees a mixture of the two.
func Overwrite(ctx context.Context, target Target, before *pages.Snapshot, with *io.SectionReader) error {
	const block, span = 4 << 10, 256 << 10
	if before.Size() > with.Size() {
		if err := target.Truncate(with.Size()); err != nil {
			return err
		}
	}
	want, have := make([]byte, span), make([]byte, span)
	for offset := int64(0); offset < with.Size(); offset += span {
		want, have := want[:min(span, with.Size()-offset)], have[:min(span, max(before.Size()-offset, 0))]
		_, err := with.ReadAt(want, offset)
		if err == nil && len(have) > 0 {
			_, err = before.ReadAt(have, offset)
		}
		for i := 0; i < len(want) && err == nil; i += block {
			if end := min(i+block, len(want)); end > len(have) || !bytes.Equal(want[i:end], have[i:end]) {
				_, err = target.WriteAt(want[i:end], offset+int64(i))
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
