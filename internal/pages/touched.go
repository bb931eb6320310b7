package pages

import "path"

// A manifest is written after the name.db that it describes. So if name.db has changed later, somebody may have
// put another in its place, and nothing but reading all of it can tell. That must come before the next
// manifest, which would hide the change. A crash in a checkpoint, or a copy of the directory, can look the same.

// lastManifest returns the path of the one in dir that changed last, and when.
func (p *Pool) lastManifest(dir string) (name string, changed int64) {
	for _, file := range []string{hashesName, hotName} {
		if at, err := p.fs.Changed(path.Join(dir, file)); err == nil && at > changed {
			name, changed = path.Join(dir, file), at
		}
	}
	return name, changed
}

// Touched reports whether dir/name.db has changed since its manifest was written, or since [Pool.Vouch].
func (p *Pool) Touched(dir, name string) bool {
	changed, err := p.fs.Changed(dataPath(dir, name))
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
