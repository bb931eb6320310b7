// Package witness owns the evidence by which a node learns that it has forgotten something.
//
// Raft is safe only if a node remembers all that it has synced. A disk restored from a copy breaks
// that, and looks perfectly healthy from inside; only others can tell. So nodes witness each other:
//
//  1. Every frame carries its sender's standing: which disk it runs on, and how much that has synced.
//  2. The receiver stores it, and quotes it in its own frames.
//  3. A node looks up each quoted standing in its history. If it is not there, the node has
//     forgotten something, and retires.
//  4. A witness listens to a new boot only once that boot has vouched for the stored standing.
//     Otherwise the new boot would overwrite the evidence against it.
//
// A node that starts on an empty directory has forgotten nothing: it is another incarnation, with
// replicas of its own. Incarnations have no order and say nothing about each other, so the real
// disk can always come back.
package witness

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

const (
	// maxHistory bounds the boots that a node remembers. Only those that synced something count.
	maxHistory = 1024
	// maxIncarnations bounds those that a witness remembers of a node, besides any that it needs.
	maxIncarnations = 64
)

// Standing is a point in the life of a node's log.
type Standing struct {
	// Incarnation is drawn at random when a log is begun.
	Incarnation uint64
	// Boot is the boot that synced Position. It is random, because a counter that was rolled back
	// would grow back.
	Boot uint64
	// Position counts the synced batches that held a promise to some group.
	Position uint64
}

// Append encodes the standing.
func (s Standing) Append(b []byte) []byte {
	return codec.AppendUints(b, s.Incarnation, s.Boot, s.Position)
}

// DecodeStanding reads what Append wrote.
func DecodeStanding(d *codec.Decoder) Standing { return Standing{d.Uint(), d.Uint(), d.Uint()} }

// History is an incarnation's own memory of its life. A boot that syncs nothing is not in it.
type History struct {
	Standing
	// earlier holds where each earlier boot ended, oldest first. Those that ended at or before
	// the position pruned are no longer there.
	earlier []Standing
	pruned  uint64
}

// Knows reports whether a witness's memory of this incarnation agrees with its own.
//
// One that is too old to check is no objection. A crash loop prunes the history of every node
// alike, and a single witness that slept through it must not retire them all.
func (h *History) Knows(s Standing) bool {
	reaches := func(end Standing) bool { return end.Boot == s.Boot && end.Position >= s.Position }
	return s.Position <= h.pruned || reaches(h.Standing) || slices.ContainsFunc(h.earlier, reaches)
}

// PartedFrom reports whether the log has gone on from before a standing that it does not know. A snapshot
// that has only just been restored has not.
func (h *History) PartedFrom(s Standing) bool {
	ended := slices.ContainsFunc(h.earlier, func(end Standing) bool { return end.Boot == s.Boot })
	return !h.Knows(s) && (ended || h.Position >= s.Position)
}

// Next returns the standing that a boot's next batch has, which is beyond the position after. If that is
// its first, the last boot is counted among the earlier ones, and first says that they must be stored
// with it. The caller sets Standing once the batch is durable.
func (h *History) Next(boot, after uint64) (next Standing, first bool) {
	if first = h.Boot != boot; first && h.Position > 0 {
		if len(h.earlier) == maxHistory {
			h.pruned, h.earlier = h.earlier[0].Position, h.earlier[1:]
		}
		h.earlier = append(h.earlier, h.Standing)
	}
	return Standing{h.Incarnation, boot, max(h.Position, after) + 1}, first
}

// EncodeEarlier encodes the earlier boots.
func (h *History) EncodeEarlier() []byte {
	b := codec.AppendUints(nil, format.Witness, h.pruned)
	for _, end := range h.earlier {
		b = codec.AppendUints(b, end.Boot, end.Position)
	}
	return b
}

// DecodeHistory reads an encoded standing, and the earlier boots that were stored with it.
func DecodeHistory(standing, earlier []byte) (History, error) {
	last, rest := codec.NewDecoder(standing), codec.NewDecoder(earlier)
	rest.ExpectFormat(format.Witness)
	h := History{Standing: DecodeStanding(&last), pruned: rest.Uint()}
	for len(rest.Rest()) > 0 {
		h.earlier = append(h.earlier, Standing{h.Incarnation, rest.Uint(), rest.Uint()})
	}
	if rest.Err() != nil || last.Err() != nil {
		return History{}, codec.ErrVersion
	}
	return h, nil
}

// Record is what a witness remembers of one other node.
type Record struct {
	// seen has the last standing of each incarnation, the one heard last first.
	seen []Standing
	// disowned are the incarnations that an operator has named as lost.
	disowned []uint64
}

// Current returns the standing of the incarnation that was heard last, or zero.
func (r *Record) Current() Standing {
	if len(r.seen) == 0 {
		return Standing{}
	}
	return r.seen[0]
}

// Of returns the standing of any incarnation.
func (r *Record) Of(incarnation uint64) Standing {
	for _, s := range r.seen {
		if s.Incarnation == incarnation {
			return s
		}
	}
	return Standing{Incarnation: incarnation}
}

// Incarnations returns those that have been seen, the latest first.
func (r *Record) Incarnations() (all []uint64) {
	for _, s := range r.seen {
		all = append(all, s.Incarnation)
	}
	return all
}

// MayHaveDropped reports whether the record may once have had an incarnation that it lacks.
func (r *Record) MayHaveDropped(incarnation uint64) bool {
	return len(r.seen) >= maxIncarnations && !slices.Contains(r.Incarnations(), incarnation)
}

// Note takes a standing from a boot that is believed, and reports whether it was news. The evidence
// about an incarnation is kept for as long as it is needed.
func (r *Record) Note(s Standing, needed func(incarnation uint64) bool) bool {
	stored := r.Of(s.Incarnation)
	if stored.Position >= s.Position {
		s = stored // the frame was late
	}
	switch current := r.Current(); {
	case s == current:
		return false
	case s.Incarnation == current.Incarnation:
		r.seen[0] = s
		return true
	}
	kept := []Standing{s}
	for _, old := range r.seen {
		if old != stored && (len(kept) < maxIncarnations || needed(old.Incarnation)) {
			kept = append(kept, old)
		}
	}
	r.seen = kept
	return true
}

// Disown records that an incarnation must never be listened to again.
func (r *Record) Disown(incarnation uint64) {
	if !r.Disowns(incarnation) {
		r.disowned = append(r.disowned, incarnation)
	}
}

// Disowns reports whether one has been.
func (r *Record) Disowns(incarnation uint64) bool { return slices.Contains(r.disowned, incarnation) }

// Disowned returns all that have. The caller must not change the slice.
func (r *Record) Disowned() []uint64 { return r.disowned }

// Encode returns the record as it is stored.
func (r *Record) Encode() []byte {
	b := codec.AppendUints(nil, format.Witness, uint64(len(r.seen)))
	for _, s := range r.seen {
		b = s.Append(b)
	}
	return codec.AppendUints(b, r.disowned...)
}

// DecodeRecord reads what Encode wrote.
func DecodeRecord(b []byte) (r Record, err error) {
	d := codec.NewDecoder(b)
	d.ExpectFormat(format.Witness)
	for range d.Count() {
		r.seen = append(r.seen, DecodeStanding(&d))
	}
	for len(d.Rest()) > 0 {
		r.disowned = append(r.disowned, d.Uint())
	}
	if d.Err() != nil {
		return Record{}, codec.ErrVersion
	}
	return r, nil
}
