package flotilla

import (
	"hash/maphash"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A program may repeat its work with the same keyed context, and may also go on to other work with that. Only what the
// two send tells them apart.

// A trace is what a transaction with a key has begun with. Each part is a signature, or zero.
type trace struct {
	firstCall, firstWrite uint64
	work                  *run // the outermost, within which nothing is a repeat
}

var signatureSeed = maphash.MakeSeed()

// signature leaves times out, since a repeat takes them anew.
func signature(steps []step) uint64 {
	var b []byte
	for _, s := range steps {
		b = hrana.AppendString(b, s.sql)
		for _, arg := range s.args {
			if _, err := time.Parse(timeLayout, arg.Text()); err != nil {
				b = hrana.AppendValue(b, arg)
			}
		}
	}
	return maphash.Bytes(signatureSeed, b) | 1
}

// note takes the steps of a call.
func (t *trace) note(steps []step) {
	if t.firstCall == 0 && len(steps) > 0 {
		t.firstCall = signature(steps)
	}
	if t.firstWrite == 0 && writes(steps) {
		t.firstWrite = signature(steps)
	}
}

// repeats reports whether a transaction seems to do again what an earlier one did, as far as that came.
func (t trace) repeats(earlier trace) bool {
	isOtherWork := t.work == nil || t.work != earlier.work
	return isOtherWork && t.firstCall == earlier.firstCall && (earlier.firstWrite == 0 || t.firstWrite == earlier.firstWrite)
}

func (r *run) outermost() *run {
	for r != nil && r.outer != nil {
		r = r.outer
	}
	return r
}
