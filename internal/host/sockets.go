package host

import (
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/machine"
	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// Up to so many CPUs, the rounds serve the client port and the links too. That spares a switch of threads
// at every step of a call. With more, the one goroutine would be what the node is short of.
const portCPUs, linkCPUs = 2, 4

// sockets are the services whose turns the rounds take. Apart from reading, the loop owns them.
type sockets struct {
	services []*poll.Service
	reading  atomic.Bool
}

// Serve has the rounds take the client port's turns, if that pays on this node, until the host stops or the
// service is reclaimed.
func (h *Host) Serve(s *poll.Service) {
	if machine.CPUs() <= portCPUs {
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
