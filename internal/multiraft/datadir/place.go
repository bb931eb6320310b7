package datadir

// Place returns the directory of the copy's set, and the copy's own within that.
func (c Copy) Place() (set, dir string) { return setDir(c.set), c.dir }
