package files

import (
	"bytes"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// metaDamagedAt begins the key of a damaged file's directory. It has the log's base at the time of the damage.
// The base may move on later, and then the file's version is no longer that of the base.
const metaDamagedAt = "damaged-at/"

// A Ruin is what can be made of a file that may be damaged.
type Ruin struct{ Of *File }

func (r Ruin) key() string { return metaDamagedAt + r.Of.dir(r.Of.generation) }

func (r Ruin) baseAndVersion() []byte {
	return codec.AppendVersion(codec.AppendUints(nil, r.Of.log.Base()), r.Of.version)
}

func (r Ruin) note() { r.Of.s.log.SetMeta(r.key(), r.baseAndVersion()) }

func (r Ruin) forget() {
	if log := r.Of.s.log; log.Meta(r.key()) != nil {
		log.SetMeta(r.key(), nil)
	}
}

// Mendable returns the checkpoint of a damaged file, if the log still continues that.
func (r Ruin) Mendable() (at pages.Position, ok bool) {
	f := r.Of
	return f.logged(), f.state == damaged && f.quarantined && bytes.Equal(f.s.log.Meta(r.key()), r.baseAndVersion())
}

// Remains returns what opens the file's, off the loop.
func (r Ruin) Remains() func() *pages.Remains {
	pool, dir, logged := r.Of.s.pool, r.Of.dir(r.Of.generation), r.Of.logged()
	return func() *pages.Remains { return pool.Remains(dir, logged) }
}
