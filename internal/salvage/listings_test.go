package salvage

import "testing"

func TestWhatTheDirectorySaysOfACopy(t *testing.T) {
	const ours, other, shard = 1, 2, 3
	listed := func(group uint64) map[string]uint64 { return map[string]uint64{"acme": group} }
	deleted := []uint64{ours}
	for name, c := range map[string]struct {
		older, newest Listing
		kind          Kind
		want          string
	}{
		"listed":                 {newest: Listing{Live: listed(ours)}, want: "sound"},
		"created since":          {want: "sound"},
		"listed before it knew":  {newest: Listing{Live: listed(ours)}, kind: Unpublished, want: "sound"},
		"never published":        {kind: Unpublished, want: "left out"},
		"deleted":                {newest: Listing{Deleted: deleted}, want: "left out"},
		"replaced":               {newest: Listing{Live: listed(other), Deleted: deleted}, want: "no file"},
		"replaced, or replacing": {newest: Listing{Live: listed(other)}, want: "no file"},
		"rescued, and deleted":   {newest: Listing{Rescued: deleted}, want: "left out"},
		"rescued":                {newest: Listing{Live: listed(other), Rescued: deleted}, want: "no file"},
		"abandoned":              {newest: Listing{Abandoned: deleted}, want: "unverified"},
		"a forgotten deletion":   {older: Listing{Deleted: deleted}, want: "unverified"},
	} {
		state := func(index uint64, l Listing) candidate {
			return candidate{Copy: Copy{Group: shard, Index: index, Checksum: Passed, Listing: l}}
		}
		l := readListings(map[uint64][]candidate{shard: {state(1, c.older), state(2, c.newest)}},
			[]uint64{shard})
		acme := candidate{Copy: Copy{Name: "acme", Path: "acme.db", Group: ours, Kind: c.kind}}
		got := "sound"
		switch best, exists := l.settle("acme", []candidate{acme}); {
		case !exists:
			got = "left out"
		case best.Path == "":
			got = "no file"
		case !best.Sound():
			got = "unverified"
		}
		if got != c.want || len(l.problems) > 0 {
			t.Errorf("%s: got %s, want %s; %q", name, got, c.want, l.problems)
		}
	}
}

func TestANodesOwnDirectoryKnowsOfADeletion(t *testing.T) {
	copies := []Copy{{Name: "gone", Group: 1, Kind: Committed}, {Name: "kept", Group: 2, Kind: Committed},
		{Name: "_dir", Kind: Committed, Index: 1, Checksum: Passed,
			Listing: Listing{Deleted: []uint64{1}}}}
	if markDeleted(copies); copies[0].Kind != Deleted || copies[1].Kind != Committed {
		t.Errorf("got %+v", copies)
	}
}

func TestTheFirstFileOfAFailedCreationIsNoDatabase(t *testing.T) {
	const failed, retried = 1, 2
	copies := name([]Copy{{Name: "acme", Group: failed, Kind: Unpublished, temp: "t"}})
	first := candidate{Copy: copies[0]}
	later := candidate{Copy: Copy{Name: "acme", Path: "acme.db", Group: retried, Kind: Committed}}
	for _, c := range []struct {
		listings
		all  []candidate
		want uint64 // the group that is chosen and sound, if any
	}{
		{listings{live: map[string][]uint64{"acme": {retried}}}, []candidate{first, later}, retried},
		{listings{}, []candidate{first, later}, retried},
		{listings{deleted: map[uint64]bool{retried: true}}, []candidate{first, later}, 0},
		{listings{}, []candidate{first}, 0},
		{listings{live: map[string][]uint64{"acme": {failed}}}, []candidate{first}, failed},
	} {
		best, _ := c.settle("acme", c.all)
		if best.Sound() != (c.want != 0) || best.Sound() && best.Group != c.want {
			t.Errorf("with %+v and %d copies, it chose %+v", c.listings, len(c.all), best.Copy)
		}
	}
}
