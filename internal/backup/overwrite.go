package backup

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"github.com/flotilla-db/flotilla/internal/pages"
)

// Overwrite makes a head the same as a file, by writing the blocks that differ. They become one delta, which
// takes effect wholly or not at all, so nobody ever sees a mixture of the two.
func Overwrite(ctx context.Context, head *pages.Head, with *io.SectionReader) error {
	const block, span = 4 << 10, 256 << 10
	before := head.Pin().ForCopying() // which reads in long runs, and leaves the cache alone
	defer before.Close()
	if head.Size() > with.Size() {
		if err := head.Truncate(with.Size()); err != nil {
			return err
		}
	}
	want, have := make([]byte, span), make([]byte, span)
	for offset := int64(0); offset < with.Size(); offset += span {
		want, have := want[:min(span, with.Size()-offset)], have[:min(span, head.Size()-offset)]
		_, err := with.ReadAt(want, offset)
		if err == nil && len(have) > 0 {
			_, err = before.ReadAt(have, offset)
		}
		for i := 0; i < len(want) && err == nil; i += block {
			if end := min(i+block, len(want)); end > len(have) || !bytes.Equal(want[i:end], have[i:end]) {
				_, err = head.WriteAt(want[i:end], offset+int64(i))
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
