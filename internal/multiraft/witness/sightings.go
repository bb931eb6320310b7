package witness

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// Sightings has the furthest standing that any witness has reported of some boots of one node. Those of
// two boots of one incarnation are both kept: after a restore, the higher need not include the lower.
type Sightings []Standing

func (s Sightings) index(at Standing) int {
	return slices.IndexFunc(s, func(o Standing) bool { return o.Incarnation == at.Incarnation && o.Boot == at.Boot })
}

// Gains reports whether Add would change the list. One that is as long as a [Record] takes no further boot.
func (s Sightings) Gains(at Standing) bool {
	if i := s.index(at); i >= 0 {
		return at.Position > s[i].Position
	}
	return at.Position > 0 && len(s) < maxIncarnations
}

// Add takes a standing, and reports whether it was news.
func (s *Sightings) Add(at Standing) bool {
	if !s.Gains(at) {
		return false
	}
	if i := s.index(at); i >= 0 {
		(*s)[i] = at
	} else {
		*s = append(*s, at)
	}
	return true
}

// Append encodes the list.
func (s Sightings) Append(b []byte) []byte {
	b = codec.AppendUints(b, uint64(len(s)))
	for _, at := range s {
		b = at.Append(b)
	}
	return b
}

// DecodeSightings reads what Append wrote.
func DecodeSightings(d *codec.Decoder) (s Sightings) {
	for range d.Count() {
		s = append(s, DecodeStanding(d))
	}
	return s
}
