package main

import (
	"context"
	"os/signal"
	"syscall"

	"github.com/flotilla-db/flotilla/internal/node"
)

// withRestartSignal returns a context that SIGUSR1 ends, with the cause that has a node stop for a restart.
func withRestartSignal(parent context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(parent)
	signalled, _ := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	context.AfterFunc(signalled, func() { cancel(node.ErrRestartWanted) })
	return ctx
}
