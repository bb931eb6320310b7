package files

import "testing"

func TestTheSearchForRotMayGoFasterOnALargeNode(t *testing.T) {
	const firm = 20 << 20
	small := scrubber{files: 240, begun: 10, bytes: 10 * firm}
	large := scrubber{files: 45_000, begun: 10, bytes: 10 * firm}
	if b := small.bounds(); b.Most > b.Least {
		t.Errorf("a node of 5 GB may take %v", b)
	}
	if b := large.bounds(); b.Least != scrubRate || b.Most*scrubWithin.Seconds() < 0.99*45_000*firm {
		t.Errorf("a node of 900 GB may take only %v", b)
	}
}
