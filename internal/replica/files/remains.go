package files

import (
	"bytes"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// metaDamagedAt begins the key of a damaged file's directory. It has the log's base at the time of the damage.
// The base may move on later, and then the file's version is no longer that of the base.
const metaDamagedAt = "damaged-at/"

func (f *File) baseAndVersion() []byte {
	return codec.AppendVersion(codec.AppendUints(nil, f.log.Base()), f.version)
}

func (f *File) noteDamage() { f.s.log.SetMeta(metaDamagedAt+f.dir(f.generation), f.baseAndVersion()) }

// retire makes the generation obsolete.
func (f *File) retire() {
	if key := metaDamagedAt + f.dir(f.generation); f.s.log.Meta(key) != nil {
		f.s.log.SetMeta(key, nil)
	}
	f.setUnfolded(0)
	f.become(obsolete)
}

// Mendable returns the checkpoint of a damaged file, if the log still continues that.
func (f *File) Mendable() (at pages.Position, ok bool) {
	return f.logged(), f.state == damaged && f.quarantined &&
		bytes.Equal(f.s.log.Meta(metaDamagedAt+f.dir(f.generation)), f.baseAndVersion())
}

// Remains returns what opens the file's, off the loop.
func (f *File) Remains() func() *pages.Remains {
	pool, dir, logged := f.s.pool, f.dir(f.generation), f.logged()
	return func() *pages.Remains { return pool.Remains(dir, logged) }
}
