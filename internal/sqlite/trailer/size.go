package trailer

import (
	"encoding/binary"
	"io"
)

// DatabaseSize returns how much of a file SQLite reads. The rest is an export's trailer, or the pages of a large write
// that has not taken effect. If the header does not say, SQLite goes by the size of the file, and stated is false.
func DatabaseSize(file io.ReaderAt, size int64) (_ int64, stated bool) {
	const pageSizeAt, counterAt, pagesAt, validForAt = 16, 24, 28, 92
	var header [100]byte
	if _, err := file.ReadAt(header[:], 0); err != nil || string(header[:pageSizeAt]) != "SQLite format 3\x00" {
		return size, false
	}
	be := binary.BigEndian
	pageSize := int64(be.Uint16(header[pageSizeAt:]))
	if pageSize == 1 {
		pageSize = MaxSize
	}
	used := pageSize * int64(be.Uint32(header[pagesAt:]))
	if used == 0 || used > size || be.Uint32(header[counterAt:]) != be.Uint32(header[validForAt:]) {
		return size, false
	}
	return used, true
}

// Cut truncates a file to its DatabaseSize.
func Cut(file interface {
	io.ReaderAt
	Size() (int64, error)
	Truncate(int64) error
}) error {
	size, err := file.Size()
	if used, _ := DatabaseSize(file, size); err == nil && used < size {
		return file.Truncate(used)
	}
	return err
}
