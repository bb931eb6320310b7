package auth

import (
	"math"
	"math/rand/v2"
)

// leastEpoch lies above the epochs of earlier releases, which were readings of clocks.
const leastEpoch = 1 << 60

// NextEpoch returns an epoch above old. A database's tokens carry its epoch, and are good only while
// it has that very one.
//
// The step is random, because old may be too low: a rescue can lose revocations, and another cluster
// can have the same secret. One of the forgotten epochs then returns once in 2·10¹² times. Each step is
// a share of the room that is left, so it is still above 2³² after a name's first 40 million.
func NextEpoch(old int64) int64 {
	old = max(old, leastEpoch)
	return old + 1 + rand.Int64N(1+(math.MaxInt64-old)>>22)
}
