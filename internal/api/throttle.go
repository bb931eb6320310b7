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
)

// throttle makes the calls of one endpoint take turns, in order of arrival. None is refused: each
// waits for as long as its client does, so MaxConnections bounds the queue.
func throttle(serve http.HandlerFunc) http.HandlerFunc {
	turns := make(chan struct{}, turnsAtOnce)
	endTurn := func() { <-turns }
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case turns <- struct{}{}:
		case <-r.Context().Done():
			panic(http.ErrAbortHandler) // or a client that still listens would read a 200
		}
		overstay := time.AfterFunc(turnLength, endTurn)
		defer func() {
			if overstay.Stop() {
				endTurn()
			}
		}()
		serve(w, r)
	}
}
