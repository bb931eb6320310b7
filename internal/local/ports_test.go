package local

import (
	"net"
	"path/filepath"
	"testing"
)

func TestNoOtherClusterTakesThePortsOfANodeThatIsDown(t *testing.T) {
	record := filepath.Join(t.TempDir(), "n1.ports")
	var down, other ports
	defer down.releasePorts()
	defer other.releasePorts()
	if err := down.claimPorts(record, 0); err != nil {
		t.Fatal(err)
	}
	for _, port := range []int{down.httpPort, down.peerPort} {
		if other.claim(port) == nil {
			t.Errorf("port %d was claimed twice", port)
		}
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			t.Fatalf("the node cannot return to its port: %v", err)
		}
		listener.Close()
	}
	if other.claimPorts(record, 0) == nil {
		t.Error("two clusters ran in one directory")
	}
}
