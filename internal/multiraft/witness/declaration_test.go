package witness

import (
	"reflect"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

func TestDeclarationsOfBothFormatsAreRead(t *testing.T) {
	old := Declaration{Keepers: []Disk{{"a", 7}}, Marks: []Mark{{Standing{1, 2, 3}, true}}}
	now := Declaration{Predecessors: Sightings{{4, 5, 6}}}
	d := codec.NewDecoder(now.Append([]byte{1, 1, 1, 'a', 7, 1, 1, 2, 3, 1}))
	for _, want := range []Declaration{old, now} {
		if got := DecodeDeclaration(&d); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if d.Err() != nil {
		t.Error(d.Err())
	}
}

func TestSightingsKeepTheFurthestOfEachBoot(t *testing.T) {
	var s Sightings
	for _, at := range []Standing{{1, 1, 5}, {1, 2, 9}, {1, 1, 7}, {1, 2, 8}, {2, 0, 0}} {
		s.Add(at)
	}
	if want := (Sightings{{1, 1, 7}, {1, 2, 9}}); !slices.Equal(s, want) {
		t.Errorf("got %v, want %v", s, want)
	}
}
