package multiraft

import (
	"slices"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

// Receive answers each frame that has any of today's messages with a new one.
func (e *Engine) Receive(node string, frame *wire.Frame) {
	frame.Items = slices.DeleteFunc(frame.Items, func(it wire.Item) bool {
		_, isNew := it.Body.(wire.Future)
		if isNew {
			format.Note("received a new kind of message")
		}
		return isNew
	})
	if len(frame.Items) > 0 && node != e.name && format.FutureAllowed.Load() {
		e.peers.Get(node).Tell(wire.Item{Body: wire.Future{}})
	}
	e.receiveAsToday(node, frame)
}
