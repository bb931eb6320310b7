// Package witness owns the evidence by which a node learns that it has forgotten something.
//
// Raft is safe only if a node remembers all that it has synced. A disk restored from a copy breaks
// that, and looks perfectly healthy from inside; only others can tell. So nodes witness each other:
//
//  1. Every frame carries its sender's standing: which boot this is, and how much it has synced.
//  2. The receiver stores it, and quotes it in its own frames.
//  3. A node looks up each quoted standing in its history. If it is not there, the node has
//     forgotten something, and retires.
//  4. A witness listens to a new boot only once that boot has vouched for the stored standing.
//     Otherwise the new boot would overwrite the evidence against it.
package witness

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// Standing is a point in the life of a node's log.
type Standing struct {
	// Incarnation grows whenever the node starts again from nothing.
	Incarnation uint64
	// Boot is random, because a counter that was rolled back would grow back.
	Boot uint64
	// Position counts the synced batches that held anything about a group.
	Position uint64
}

// Append encodes the standing.
func (s Standing) Append(b []byte) []byte {
	return codec.AppendUints(b, s.Incarnation, s.Boot, s.Position)
}

// DecodeStanding reads what Append wrote.
func DecodeStanding(d *codec.Decoder) Standing { return Standing{d.Uint(), d.Uint(), d.Uint()} }

// Update returns what a witness that has stored s should store once the node has claimed a standing
// and vouched for another. The node may be listened to only if it is believed.
func (s Standing) Update(claimed, vouched Standing) (next Standing, believed bool) {
	switch {
	case claimed.Incarnation == s.Incarnation && claimed.Boot == s.Boot:
		s.Position = max(s.Position, claimed.Position)
		return s, true
	case claimed.Incarnation > s.Incarnation, claimed.Incarnation == s.Incarnation && vouched == s:
		return claimed, true
	}
	// A late frame of an earlier boot, or a new boot that has yet to hear what is remembered.
	return s, false
}

const (
	// maxHistory bounds the boots remembered. A witness that was away for more of them objects,
	// which costs a needless rebuild.
	maxHistory = 1024
	format     = 1
)

// History is a node's own memory of its life.
type History struct {
	Standing
	// earlier holds where each earlier boot of this incarnation ended, oldest first.
	earlier []Standing
}

// Knows reports whether a peer's memory of this node agrees with its own.
func (h *History) Knows(s Standing) bool {
	if s.Incarnation != h.Incarnation {
		return s.Incarnation < h.Incarnation
	}
	reaches := func(end Standing) bool { return end.Boot == s.Boot && end.Position >= s.Position }
	return reaches(h.Standing) || slices.ContainsFunc(h.earlier, reaches)
}

// EncodeEarlier encodes the earlier boots. They change only in Resume.
func (h *History) EncodeEarlier() []byte {
	b := codec.AppendUints(nil, format)
	for _, end := range h.earlier {
		b = end.Append(b)
	}
	return b
}

// Resume reads what the last boot stored, and counts that boot among the earlier ones. The caller
// then draws a new Boot.
func (h *History) Resume(standing, earlier []byte) error {
	last, rest := codec.NewDecoder(standing), codec.NewDecoder(earlier)
	rest.ExpectFormat(format)
	for len(rest.Rest()) > 0 {
		h.earlier = append(h.earlier, DecodeStanding(&rest))
	}
	h.Standing = DecodeStanding(&last)
	if rest.Err() != nil || last.Err() != nil {
		return codec.ErrVersion
	}
	h.earlier = append(h.earlier, h.Standing)
	h.earlier = h.earlier[max(0, len(h.earlier)-maxHistory):]
	return nil
}
