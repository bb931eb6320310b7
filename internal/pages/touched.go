package pages

import "path"

// A manifest is written after the name.db that it describes. So if name.db has changed later, somebody may have
// put another in its place, and nothing but reading all of it can tell. That must come before the next
// manifest, which would hide the change. A crash in a checkpoint, a chown or a copy of the directory, can look the same.

// lastManifest returns the path of the one in dir that was written last, and when.
func (p *Pool) lastManifest(dir string) (name string, written int64) {
	for _, file := range []string{hashesName, hotName} {
		if at, _, err := p.fs.Times(path.Join(dir, file)); err == nil && at > written {
			name, written = path.Join(dir, file), at
		}
	}
	return name, written
}

// Touched reports whether dir/name.db has changed since its manifest was written, or since [Pool.Vouch].
func (p *Pool) Touched(dir, name string) bool {
	_, changed, err := p.fs.Times(dataPath(dir, name))
	manifest, written := p.lastManifest(dir)
	return err == nil && manifest != "" && changed > written
}

// Vouch records that the file in dir is the one that its manifest describes. A failure only has it read again.
func (p *Pool) Vouch(dir string) {
	if manifest, _ := p.lastManifest(dir); manifest != "" {
		_ = p.fs.Touch(manifest)
	}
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
			p.Vouch(dir)
			return nil
		}
	}
	return ErrClosed
}
