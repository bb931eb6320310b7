package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/shutdown"
)

// Init founds the cluster of which the node is a founder. [Exists] holds if there is one already.
func (c *Client) Init(ctx context.Context) (f cluster.Founded, err error) {
	err = c.call(ctx, http.MethodPost, "/v1/cluster/init", nil, &f)
	return f, err
}

// Upgrade raises the cluster's version to the newest that every node reads.
func (c *Client) Upgrade(ctx context.Context) (u cluster.Upgraded, err error) {
	err = c.promptly(ctx, exchange{method: http.MethodPost, path: "/v1/cluster/upgrade"}, nil, &u)
	return u, err
}

// Stop stops all nodes at once, and returns how the stop of each has ended.
func (c *Client) Stop(ctx context.Context) ([]shutdown.Outcome, error) {
	var reply struct{ Nodes []shutdown.Outcome }
	err := c.promptly(ctx, exchange{method: http.MethodPost, path: "/v1/cluster/stop", lengthy: true}, nil, &reply)
	if _, cut := errors.AsType[*json.SyntaxError](err); cut { // the answer has no length, so only its text shows that
		err = uncertainError{errors.New("the node's answer ended before the outcome of the stop")}
	}
	return reply.Nodes, err
}
