package sqlite

import (
	"fmt"
	"math"
)

// LimitSize makes writes fail with SQLITE_FULL that would grow the database beyond size bytes.
func (c *Conn) LimitSize(size int64) error {
	if c.StartClock(0); c.pageSize == 0 {
		err := c.Query("PRAGMA page_size", nil, func(row *Stmt) { c.pageSize = row.Column(0).Int })
		if err != nil {
			return err
		}
	}
	pages := min(max(size/c.pageSize, 1), math.MaxInt32)
	c.sizeLimit = fmt.Sprintf("PRAGMA max_page_count = %d", pages)
	c.limited = limitedSize{size, c.main.source.Size(), uint64(c.c.rollbacks)}
	return c.configureWith(c.sizeLimit)
}

// A limitedSize is what LimitSize was given, and the file's size and the count of rollbacks when SQLite was last told.
type limitedSize struct {
	bytes, file int64
	rollbacks   uint64
}

func (l *limitedSize) isCurrent(c *Conn) bool {
	return c.sizeLimit == "" || l.rollbacks == uint64(c.c.rollbacks) && l.file <= l.bytes
}

// renew comes before a write. SQLite takes no limit below the database's size, which may have shrunk since. And a
// rollback raises it to the size of the file, which may go on beyond its database with what a large write has staged.
func (l *limitedSize) renew(c *Conn) error {
	if l.isCurrent(c) {
		return nil
	}
	rollbacks, file := uint64(c.c.rollbacks), c.main.source.Size()
	if l.rollbacks != rollbacks && file > l.bytes || l.file > max(file, l.bytes) {
		if err := c.runAll(c.sizeLimit); err != nil {
			return err
		}
	}
	l.file, l.rollbacks = file, rollbacks
	return nil
}
