package pages

import (
	"path"
	"time"
)

// Somebody may put another file in the place of name.db, and nothing but reading all of it can tell. But that changes
// its ctime, which nobody can set. So the manifest bears a mark of the ctime at which the file was last known to fit it,
// as the fraction of a second in its mtime. Whatever else touches either file spoils the mark: a crash in a checkpoint,
// a chown or a copy of the directory too. Release 0.1.0 made none.

const second = int64(time.Second)

// markOf is as coarse as the file system's times are. It differs from a ctime's own fraction, which one touch
// of both files would give the manifest.
func markOf(changed int64) int64 { return changed % second * 387_420_483 % second }

// fileTimes are when a manifest was written, and when its name.db last changed.
type fileTimes struct {
	manifest         string // empty if either is missing
	written, changed int64
}

func (p *Pool) times(dir, name string) fileTimes {
	if _, changed, err := p.fs.Times(dataPath(dir, name)); err == nil {
		for _, file := range []string{hotName, hashesName} {
			if written, _, err := p.fs.Times(path.Join(dir, file)); err == nil {
				return fileTimes{path.Join(dir, file), written, changed}
			}
		}
	}
	return fileTimes{}
}

func (t fileTimes) changedLater() bool { return t.changed/second > t.written/second }

func (t fileTimes) marked() bool { return !t.changedLater() && t.written%second == markOf(t.changed) }

// Touched reports whether dir/name.db may have changed since [Pool.Vouch].
func (p *Pool) Touched(dir, name string) bool { return !p.times(dir, name).marked() }

// Vouch records that dir/name.db is the file that its manifest describes. A failure only has it read again.
func (p *Pool) Vouch(dir, name string) {
	if t := p.times(dir, name); !t.marked() {
		_ = p.fs.SetWritten(t.manifest, max(t.written, t.changed)/second*second+markOf(t.changed))
	}
}

// trusted reports whether the store may vouch for its file after it has written to it. One that merely lacks its mark is
// left to the checks at a start and a stop, or the first checkpoints after an upgrade would each wait for a whole file.
func (s *Store) trusted() (bool, error) {
	if t := s.pool.times(s.dir, s.name); !t.changedLater() {
		return t.marked(), nil
	}
	err := s.pool.vet(s.dir, s.name, s.position(), s.closed.Load)
	return err == nil, err
}

// vet reads all of a file that is Touched. It gives up once stopped says so.
func (p *Pool) vet(dir, name string, at Position, stopped func() bool) error {
	if !p.Touched(dir, name) {
		return nil
	}
	for off := int64(0); !stopped(); {
		read, last, err := p.Scrub(dir, name, at, off)
		if err != nil {
			return err
		}
		if off += read; last {
			p.Vouch(dir, name)
			return nil
		}
	}
	return ErrClosed
}
