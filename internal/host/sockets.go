package host

import (
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// sockets are the services whose turns the rounds take. Apart from reading, the loop owns them.
type sockets struct {
	services []*poll.Service
	reading  atomic.Bool
}

// Serve has the rounds take the turns of the client port or the links, until the host stops or the service is
// reclaimed. That spares a switch of threads at every step of a call. A node with many CPUs does not.
func (h *Host) Serve(s *poll.Service) {
	if !machine.ManyCPUs() {
		h.borrow(s)
	}
}

func (h *Host) borrow(s *poll.Service) {
	h.post(func() {
		if h.engine.Err() == nil {
			h.sockets.services = append(h.sockets.services, s)
			s.Lend(func() { h.alarm.raise(forSockets) }, h.FlushSoon)
		}
	})
}

func (h *Host) readSockets() {
	s := &h.sockets
	h.alarm.take(forSockets)
	s.reading.Store(true)
	s.services = slices.DeleteFunc(s.services, func(service *poll.Service) bool { return !service.Turn() })
	s.reading.Store(false)
}

func (s *sockets) appendSets(sources []poll.Source) []poll.Source {
	for _, service := range s.services {
		sources = append(sources, service.Set)
	}
	return sources
}

func (s *sockets) write() {
	for _, service := range s.services {
		service.Output()
	}
}

func (s *sockets) giveBack() {
	for _, service := range s.services {
		service.Reclaim()
	}
}
