package local

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
)

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// ports are a node's two, and its claims to them. A node that is down listens nowhere, so another
// cluster would find its port free, take it, and be sent this one's load. A claim is a UDP socket
// with the port's number: it is not in the node's way, and ends with the process that holds it.
type ports struct {
	httpPort, peerPort int
	claims             []io.Closer
}

// claimPorts takes the ports that the file records, since peers remember them, or else records
// new ones. An httpPort other than 0 is used instead, and is not recorded.
func (p *ports) claimPorts(path string, httpPort int) error {
	var recorded int
	if text, err := os.ReadFile(path); err == nil {
		if _, err := fmt.Sscan(string(text), &recorded, &p.peerPort); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	p.httpPort = cmp.Or(httpPort, recorded)
	if err := errors.Join(p.claimOrChoose(&p.httpPort), p.claimOrChoose(&p.peerPort)); err != nil {
		return err
	}
	if httpPort == 0 {
		recorded = p.httpPort
	}
	return os.WriteFile(path, fmt.Appendln(nil, recorded, p.peerPort), 0o644)
}

// claimOrChoose chooses a port if it is given 0. That is one below the range for outgoing
// connections, which could otherwise take the port of a node while it is down.
func (p *ports) claimOrChoose(port *int) (err error) {
	if *port != 0 {
		return p.claim(*port)
	}
	for range 1000 {
		*port = 10_000 + rand.IntN(20_000)
		if err = p.claim(*port); err == nil {
			break
		}
	}
	return err
}

// claim also fails if anything listens there, which would answer /readyz in the node's place.
func (p *ports) claim(port int) error {
	claim, err := net.ListenPacket("udp", loopback(port))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return errors.Join(err, claim.Close())
	}
	p.claims = append(p.claims, claim)
	return listener.Close()
}

func (p *ports) releasePorts() {
	for _, claim := range p.claims {
		claim.Close()
	}
	p.claims = nil
}
