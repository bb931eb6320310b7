package resend

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// Dir holds an empty file for each note. After a power loss, a client hears of its broken socket only
// once the nodes are back, so the notes must outlast them.
const Dir = "unanswered"

const fileFormat = "%s %s %s %s %d"

func (n note) path() string {
	return path.Join(Dir, fmt.Sprintf(fileFormat, n.Database, n.Digest, n.ID.Node, n.ID.Process, n.ID.Number))
}

func parseNote(name string) (n note, ok bool) {
	_, err := fmt.Sscanf(name, fileFormat, &n.Database, &n.Digest, &n.ID.Node, &n.ID.Process, &n.ID.Number)
	return n, err == nil
}

// Makes reports whether a name in [Dir] is a note's.
func Makes(name string) bool {
	_, ok := parseNote(name)
	return ok
}

// load takes up the notes that an earlier process has left.
func (g *Guard) load() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	names, err := g.fs.List(Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if n, ok := parseNote(name); ok {
			g.remember(n)
		}
	}
	return err
}

func (n note) save(fsys disk.FS) error {
	if err := fsys.MkdirAll(Dir); err != nil {
		return err
	}
	f, err := fsys.Open(n.path(), disk.Create)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), disk.SyncDirs(fsys, Dir))
}
