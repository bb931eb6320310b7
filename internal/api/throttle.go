package api

import (
	"net/http"
	"time"
)

// Go has no priorities: the round that sends a node's pings and commits its writes waits behind
// every goroutine that is ready to run. So only a few administrative calls may be ready at once.
// See journal/decisions/administrative-crowds.md.
const (
	turnsAtOnce = 4
	// A call that has taken turnLength is waiting, for an election or a disk, and lets the next one
	// in. So calls about a database that is stuck hold the others up only for that long.
	turnLength = 100 * time.Millisecond
	// A deletion mostly waits for syncs, which many share. So a node with few clients takes as many more as it does creations.
	quietDeletions = 28
)

// throttle makes the calls of one endpoint take turns, in order of arrival. None is refused: each
// waits for as long as its client does, so MaxConnections bounds the queue.
func throttle(serve http.HandlerFunc) http.HandlerFunc { return throttleUnlessQuiet(serve, 0, nil) }

// throttleUnlessQuiet is throttle with some more turns, which begin only while the node is quiet.
func throttleUnlessQuiet(serve http.HandlerFunc, more int, quiet func() bool) http.HandlerFunc {
	always, whileQuiet := make(chan struct{}, turnsAtOnce), make(chan struct{}, more)
	take := func(r *http.Request) (turns chan struct{}) {
		for extra := whileQuiet; ; extra = nil {
			select {
			case always <- struct{}{}:
				return always
			case extra <- struct{}{}:
				if quiet() {
					return extra
				}
				<-extra
			case <-r.Context().Done():
				panic(http.ErrAbortHandler) // or a client that still listens would read a 200
			}
		}
	}
	return func(w http.ResponseWriter, r *http.Request) {
		turns := take(r)
		endTurn := func() { <-turns }
		overstay := time.AfterFunc(turnLength, endTurn)
		defer func() {
			if overstay.Stop() {
				endTurn()
			}
		}()
		serve(w, r)
	}
}
