package node

import (
	"net"
	"net/netip"
	"strings"
	"testing"
)

func founder() Config {
	return Config{
		Name: "n1", Data: "data", HTTP: ":8080", Peer: ":7070", Insecure: true,
		Init: []string{"n1=10.0.0.1:7070", "n2=10.0.0.2:7070"},
	}
}

func TestComplaintsNameTheFlag(t *testing.T) {
	joins := func(c *Config) { c.Init, c.Join = nil, []string{"10.0.0.2:7070"} }
	for i, c := range []struct {
		change func(*Config)
		flag   string // empty if all is well
	}{
		{func(*Config) {}, ""},
		{func(c *Config) { c.Name = "n/1" }, "--name"},
		{func(c *Config) { c.Data = "" }, "--data"},
		{func(c *Config) { c.Insecure = false }, "--secret-file"},
		{func(c *Config) { c.SecretFile = "secret" }, "--secret-file"},
		{func(c *Config) { c.TLSCert = "cert.pem" }, "--tls-key"},
		{func(c *Config) { c.TLSCert, c.TLSKey, c.PlainHTTP = "c", "k", true }, "--plain-http"},
		{func(c *Config) { c.HTTP = "8080" }, "--http"},
		{func(c *Config) { c.Name = "n3" }, "--join"},
		{func(c *Config) { c.Join = []string{"10.0.0.2:7070"} }, "--join"},
		{func(c *Config) { c.Init[1] = "n1=10.0.0.2:7070" }, "--init"},
		{func(c *Config) { c.Init[1] = "n2=0.0.0.0:7070" }, "--init"},
		{joins, "--advertise-peer"},
		{func(c *Config) { joins(c); c.AdvertisePeer = "10.0.0.1:7070" }, ""},
	} {
		config := founder()
		c.change(&config)
		err := config.Validate()
		if (err == nil) != (c.flag == "") || err != nil && !strings.Contains(err.Error(), c.flag) {
			t.Errorf("case %d: got %v, want a word on %q", i, err, c.flag)
		}
	}
}

func TestClientsAreNeverSentToAWildcard(t *testing.T) {
	c := founder()
	for listening, want := range map[string]string{
		"[::]:8080": "10.0.0.1:8080", "0.0.0.0:80": "10.0.0.1:80", "10.1.1.1:80": "10.1.1.1:80",
	} {
		if got := c.httpAddress(listening, c.peerAddress()); got != want {
			t.Errorf("listening on %s, it advertises %s", listening, got)
		}
	}
}

func TestTokensAreTakenInTheClearOnlyOnLoopbackOrOnRequest(t *testing.T) {
	for address, want := range map[string]bool{
		"127.0.0.1:80": false, "127.9.9.9:80": false, "[::1]:80": false,
		"0.0.0.0:80": true, "[::]:80": true, "10.0.0.1:80": true,
	} {
		listening := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))
		if got := new(Config).exposesTokens(listening); got != want {
			t.Errorf("on %s, exposed is %v", address, got)
		}
		for _, c := range []Config{{Insecure: true}, {TLSCert: "cert.pem"}, {PlainHTTP: true}} {
			if c.exposesTokens(listening) {
				t.Errorf("%+v is refused on %s", c, address)
			}
		}
	}
}
