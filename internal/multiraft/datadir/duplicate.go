package datadir

import (
	"errors"
	"path"
	"time"

	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// Unconfirmed is the reason of a copy that was made as a precaution. It ends only with its database,
// or on an operator's order.
const Unconfirmed = "its group went on without its last writes, which were acknowledged " +
	"only if a node has since started on a restored volume"

// unfinished is where a set has a duplicate until that is whole.
const unfinished = "unfinished"

// Duplicate is [Dir.Keep] for a replica that stays in service. Its directory must not change meanwhile.
// The copy gets another generation, so that no start takes it back in the place of the replica's file.
func (d *Dir) Duplicate(s *raftlog.Extract, generation uint32, now time.Time) (Copy, error) {
	defer s.Close()
	base, err := DecodeBase(s.Base.Data)
	if err != nil {
		return Copy{}, err
	}
	set, err := d.nextSet()
	if err != nil {
		return Copy{}, err
	}
	from := Replica(s.Group, base.Replica, base.Generation)
	base.Generation = generation
	s.Base.Data = base.Encode()
	if err := d.duplicate(set, from, s, base, now); err != nil {
		return Copy{}, errors.Join(err, d.fs.RemoveAll(setDir(set)))
	}
	copies, err := d.copiesIn(set)
	if err != nil {
		return Copy{}, err
	}
	return copies[0], nil
}

// duplicate takes the long step first: a start removes a set that has neither a log nor a copy.
func (d *Dir) duplicate(set int, from string, s *raftlog.Extract, base Base, now time.Time) error {
	temp, to := path.Join(setDir(set), unfinished), Replica(s.Group, base.Replica, base.Generation)
	if err := d.begin(set, Unconfirmed, now); err != nil {
		return err
	}
	if err := d.pool.Duplicate(from, temp); err != nil {
		return err
	}
	if err := s.WriteTo(d.fs, path.Join(setDir(set), Log)); err != nil {
		return err
	}
	if err := d.fs.Rename(temp, path.Join(setDir(set), to)); err != nil {
		return err
	}
	// The entries are overwritten next, and a power loss must not then take the copy.
	if err := d.syncDirs(path.Join(setDir(set), Replicas), setDir(set)); err != nil {
		return err
	}
	return d.name(set, s.Group, base)
}
