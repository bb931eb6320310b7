package client

import (
	"context"
	"net/http"
	"net/url"
)

// RevokeToken ends the one token that has an id.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/tokens/"+url.PathEscape(id), nil, nil)
}
