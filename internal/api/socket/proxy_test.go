package socket

import (
	"os"
	"regexp"
	"testing"
	"time"
)

// Stock clients send no pings, so only the proxy can tell them that a machine has fallen silent.
func TestHAProxyEndsASocketSoonAfterItsPingsDo(t *testing.T) {
	config, err := os.ReadFile("../../../deploy/haproxy.cfg")
	found := regexp.MustCompile(`(?m)^ *timeout tunnel (\w+)$`).FindSubmatch(config)
	if found == nil {
		t.Fatalf("it has no timeout for sockets: %v", err)
	}
	if timeout, err := time.ParseDuration(string(found[1])); timeout < 2*defaultPingInterval || timeout > 4*defaultPingInterval {
		t.Errorf("it waits %v, and a node pings every %v: %v", timeout, defaultPingInterval, err)
	}
}
