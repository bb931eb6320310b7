package sim

import "github.com/flotilla-db/flotilla/internal/pages"

// rehearse stands in for SQLite. It reads a file's last block, and takes each pair of blocks for the leaves of a tree.
func rehearse(file *pages.Rehearsal) {
	const leaf = 8 << 10
	_, _ = file.ReadAt(make([]byte, 1), max(file.Size()-1, 0)) // the store notes any error
	for off := int64(0); off < file.Size(); off += leaf {
		file.Expect([]int64{off}, leaf)
	}
}
