package datadir

import (
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Base is what the log keeps about a replica besides its entries and its vote. It is the Data of
// the stream's raftlog.Base, whose Index is where the file stands.
type Base struct {
	Replica uint64
	// Generation names the copy of the file that the entries after the base apply to.
	Generation uint32
	// A Damaged file has failed its hashes. An Unpublished one is still under its temporary name.
	Damaged, Unpublished bool
	// A Forgone file counts as Damaged, but is whole, and stands at the base.
	Forgone bool
	Version pages.Version
	// Changed is the last entry up to the base that changed the file, or zero if none is known to have.
	Changed uint64
	// Unfolded is zero if the file is plain, and else about the bytes that it has beside name.db.
	Unfolded int64
	// Config may be from an entry after the base.
	Config membership.Config
}

const (
	baseDamaged = 1 << iota
	baseUnpublished
	baseForgone
	baseUnknown
)

// Encode returns the record.
func (b Base) Encode() []byte {
	flags := baseDamaged*codec.Bit(b.Damaged) | baseUnpublished*codec.Bit(b.Unpublished) |
		baseForgone*codec.Bit(b.Forgone)
	record := codec.AppendUints(nil, format.Base, b.Replica, uint64(b.Generation), flags,
		uint64(b.Unfolded), b.Changed)
	return b.Config.Append(codec.AppendVersion(record, b.Version))
}

// DecodeBase reads what Encode wrote.
func DecodeBase(record []byte) (Base, error) {
	d := codec.NewDecoder(record)
	version := d.Uint()
	if version != format.Base && version != format.BaseWithoutChange {
		return Base{}, codec.ErrVersion
	}
	b := Base{Replica: d.Uint(), Generation: uint32(d.Uint())}
	flags := d.Uint()
	b.Damaged, b.Unpublished = flags&baseDamaged != 0, flags&baseUnpublished != 0
	b.Forgone = flags&baseForgone != 0
	if b.Unfolded = d.Int(); version == format.Base {
		b.Changed = d.Uint()
	}
	b.Version, b.Config = d.Version(), membership.Decode(&d)
	if d.Err() != nil || len(d.Rest()) > 0 || flags >= baseUnknown {
		return Base{}, codec.ErrVersion // the log has vouched for these bytes
	}
	return b, nil
}
