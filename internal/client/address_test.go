package client

import "testing"

func TestATokenLeavesTheMachineInTheClearOnlyOnRequest(t *testing.T) {
	for address, ok := range map[string]bool{
		"127.0.0.1:8080": true, "localhost:8080": true, "[::1]:8080": true,
		"http://db.example.com": true, "https://db.example.com": true,
		"db.example.com:8080": false, "192.0.2.1:8080": false,
	} {
		if _, err := New(address, Options{Token: "token"}); (err == nil) != ok {
			t.Errorf("%s with a token: %v", address, err)
		}
		if _, err := New(address, Options{}); err != nil {
			t.Errorf("%s without a token: %v", address, err)
		}
	}
}
