package salvage

import (
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// mended returns the newest copy that is later than the best, and whose wrong pages are all right in
// other copies. If there is none, it returns the best.
func mended(best candidate, all []candidate) candidate {
	all = only(all, func(c candidate) bool {
		return c.Path != "" && (best.Path == "" || c.Group == best.Group)
	})
	if slices.ContainsFunc(all, func(c candidate) bool { return c.Group != all[0].Group }) {
		return best // more than one database has had the name
	}
	files := openAll(all)
	defer closeAll(files)
	flawed := only(all, func(c candidate) bool {
		return c.Flaws != nil && later(c, best) > 0 && c.Flaws.Mendable(files)
	})
	slices.SortStableFunc(flawed, later)
	sure := best.Index
	for _, c := range flawed {
		sure = max(sure, c.Flaws.Index)
	}
	for _, c := range slices.Backward(flawed) {
		if c.Flaws.Index < min(c.Index, sure) {
			continue // it may be older than its log says, and another is known to have more
		}
		if c.Checksum != Passed {
			c.Checksum, c.Integrity = Passed, Unchecked
		}
		// A replica whose file was out of use may have let later writes go, so it stays unverified.
		c.others, c.Problems = all, nil
		c.fault(fmt.Errorf("%s was damaged, and %d pages have been taken from other copies. It passes "+
			"its checksum now, but may lack the last writes", c.file(), len(c.Flaws.Blocks)))
		return c
	}
	return best
}

// mend takes the wrong pages of a copy of the candidate's file from the others.
func (c *candidate) mend(f disk.File) error {
	files := openAll(c.others)
	defer closeAll(files)
	flaws := c.Flaws
	c.Size, c.Flaws = flaws.Size, nil
	return flaws.Mend(f, files)
}

// openAll returns the files of those that can be opened.
func openAll(all []candidate) (files []disk.File) {
	for _, c := range all {
		if f, err := c.input.FS.Open(c.Path, disk.Existing); err == nil {
			files = append(files, f)
		}
	}
	return files
}

func closeAll(files []disk.File) {
	for _, f := range files {
		_ = f.Close() // it was only read
	}
}
