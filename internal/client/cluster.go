package client

import (
	"context"
	"net/http"

	"github.com/flotilla-db/flotilla/internal/cluster"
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
