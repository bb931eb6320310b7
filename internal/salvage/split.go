package salvage

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A replica without a usable file still logs and acknowledges. So a write may be left only in its log, and the
// file that the write changes only on another disk. A salvage keeps such a log's changes, and a choice applies
// them to another replica's copy, if both have the entry at which that ends.

const changesFolder = "changes"

// A file of changes is a gob of a changesHeader, and then of each change in turn.
type changesHeader struct {
	// Terms are those of the log's entries, from Base on.
	Base  uint64
	Terms []uint64
}

type change struct {
	Index uint64
	First []byte
	Rest  [][]byte
}

// keepChanges gives the copies of a replica such a file, if its log is whole. Its errors are those of the output.
func (s *salvager) keepChanges(r replica, copies []Copy) error {
	var holder Copy
	f, err := s.out.create(&holder)
	if err != nil {
		return err
	}
	defer f.Close() // it is synced by then
	header := changesHeader{Base: r.stream.Base().Index}
	for index := header.Base; index <= r.stream.Last(); index++ {
		term, _ := r.stream.Term(index)
		header.Terms = append(header.Terms, term)
	}
	buffered := bufio.NewWriter(io.NewOffsetWriter(f, 0))
	encoder := gob.NewEncoder(buffered)
	log, _ := s.replayOf(r, nil)
	for err = encoder.Encode(header); err == nil; {
		delta, unreadable := log.next(r.stream.Last())
		if unreadable != nil {
			return nil
		} else if delta.First == nil {
			break
		}
		err = encoder.Encode(change{log.fed, delta.First, delta.Rest})
		for i := range copies {
			if log.fed <= copies[i].Index {
				copies[i].Changed = log.fed
			}
		}
	}
	for i := range copies {
		if c := copies[i]; c.Changed > 0 && (c.Checksum == Failed || r.base.Damaged) {
			copies[i].tempChanges = holder.temp
		}
	}
	return cmp.Or(err, buffered.Flush(), f.Sync()) // as for the copies
}

// joinSplit makes sound, in files of the output, those of one name's copies whose changes continue a sound one.
func joinSplit(out *output, all []candidate) error {
	for i, c := range all {
		donors := only(all, func(d candidate) bool {
			return d.Group == c.Group && d.Rescues == c.Rescues && d.Sound() && !d.Forked && d.Path != ""
		})
		if c.Changes == "" || c.Forked || len(donors) == 0 || later(c, slices.MaxFunc(donors, later)) <= 0 {
			continue
		}
		for _, donor := range donors {
			f, err := out.create(&c.Copy)
			if err != nil {
				return err
			}
			made, err := c.continueFrom(donor, f)
			if err = errors.Join(err, f.Close()); err != nil {
				all[i].fault(err)
				continue
			}
			c.joined, c.Size, c.Sum, c.Path = out.fs, made.Size, made.Sum, cmp.Or(c.Path, c.Changes)
			c.Problems, c.Flaws, c.Checksum, c.Integrity = nil, nil, Passed, Unchecked
			if c.Kind == Quarantined {
				c.Kind = Committed
			}
			all[i] = c
			break
		}
	}
	return nil
}

var errMisfit = errors.New("its log does not continue another replica's file")

// continueFrom fills f with a sound copy, and the candidate's changes since. It returns the result's version.
func (c candidate) continueFrom(donor candidate, f disk.File) (none pages.Version, _ error) {
	changes, err := c.input.FS.Open(c.Changes, disk.Existing)
	if err != nil {
		return none, err
	}
	defer changes.Close() // it is only read
	decoder := gob.NewDecoder(io.NewSectionReader(changes, 0, math.MaxInt64))
	var header changesHeader
	if err := decoder.Decode(&header); err != nil {
		return none, err
	} else if at := donor.Index - header.Base; at >= uint64(len(header.Terms)) || header.Terms[at] != donor.Term {
		return none, errMisfit
	}
	if err := cmp.Or(donor.copyTo(f), f.Truncate(donor.Size)); err != nil {
		return none, err
	}
	start, err := pages.Measure(f)
	patcher, reached := pages.NewPatcher(f, pages.Position{Index: donor.Index, Version: start}), donor.Index
	for err == nil && reached < c.Changed { // so a file that was cut short is an error
		var next change
		if err = decoder.Decode(&next); err == nil && next.Index > reached {
			reached, err = next.Index, patcher.Add(next.Index, next.First, next.Rest...)
		}
	}
	want, unflushed := patcher.Flush()
	found, unread := pages.Measure(f)
	if err = cmp.Or(err, unflushed, unread); err == nil && found != want {
		err = errMisfit
	}
	return found, err
}
