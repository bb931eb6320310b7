package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
)

// onMessage is a log that calls a function for each line.
type onMessage func(string)

func (f onMessage) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

// A node that retires writes no file, so its stop is not a clean one.
func TestNodeThatRetiresWhileItStopsSaysSo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	n := &node{Config: Config{
		Name: "n1", Data: t.TempDir(), HTTP: "127.0.0.1:0", Peer: "127.0.0.1:0",
		Join: []string{"127.0.0.1:1"}, Insecure: true, LogLimit: 8 << 20,
	}}
	n.Logger = slog.New(slog.NewTextHandler(onMessage(func(line string) {
		switch {
		case strings.Contains(line, "msg=listening"):
			cancel()
		case strings.Contains(line, "msg=stopping"):
			go n.host.Disown(t.Context(), n.Name, n.host.Incarnation())
		}
	}), nil))
	if err := n.run(ctx); !errors.Is(err, ErrRetiredInStop) {
		t.Fatalf("the stop ended with %v", err)
	}
}
