package sqlite

import "os"

// pageMode selects what journal/one-copy.md compares with lending: "copy" reads every page anew in each
// turn, "stock" leaves them in SQLite's own cache, and "keep" in slots that are prefetched.
var pageMode = os.Getenv("FLOTILLA_PAGES")

// A keeper lends copies, so SQLite keeps the pages that turns have in common and the File shares nothing.
type keeper struct {
	File
	pages [64]*[lentPageSize + 64]byte
}

func (k *keeper) Lend(slot int, no int64) *[lentPageSize]byte {
	if k.pages[slot] == nil {
		k.pages[slot] = new([lentPageSize + 64]byte)
	}
	page := (*[lentPageSize]byte)(k.pages[slot][:])
	if _, err := k.ReadAt(page[:], no*lentPageSize); err != nil {
		return nil
	}
	return page
}

func (k *keeper) Adopt(slot int, no int64) error {
	_, err := k.WriteAt(k.pages[slot][:lentPageSize], no*lentPageSize)
	return err
}

func (k *keeper) Unshare(int) *[lentPageSize]byte { return nil }
func (k *keeper) Return(uint64)                   {}
func (k *keeper) Wanted(uint64) uint64            { return 0 }
