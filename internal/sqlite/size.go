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
	c.limited = limitedSize{size, uint64(c.c.rollbacks)}
	return c.configureWith(c.sizeLimit)
}

// A limitedSize is what LimitSize was given, and the connection's count of rollbacks when SQLite was last told.
type limitedSize struct {
	bytes     int64
	rollbacks uint64
}

// renew comes before a write. A rollback raises SQLite's limit to the size of the file, which may go on beyond its
// database with what a large write has staged.
func (l *limitedSize) renew(c *Conn) error {
	now := uint64(c.c.rollbacks)
	if l.rollbacks != now && c.sizeLimit != "" && c.main.source.Size() > l.bytes {
		if err := c.runAll(c.sizeLimit); err != nil {
			return err
		}
	}
	l.rollbacks = now
	return nil
}
