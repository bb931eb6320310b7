package client

import (
	"context"
	"net/http"
	"net/url"
)

// Revoked answers a revocation.
type Revoked struct {
	Name string `json:"name,omitempty"`
	ID   string `json:"id,omitempty"`
	// Warning is set if the backup does not have it yet.
	Warning string `json:"warning,omitempty"`
}

// RevokeToken ends the one token that has an id.
func (c *Client) RevokeToken(ctx context.Context, id string) (done Revoked, err error) {
	err = c.call(ctx, http.MethodDelete, "/v1/tokens/"+url.PathEscape(id), nil, &done)
	return done, err
}
