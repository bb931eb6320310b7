package client

import (
	"context"
	"net/http"
	"time"
)

// CreateToken has the cluster make a token for a scope.
func (c *Client) CreateToken(ctx context.Context, scope, subject string, ttl time.Duration) (
	t IssuedToken, err error) {
	body := map[string]string{"scope": scope, "subject": subject, "ttl": ttl.String()}
	err = c.call(ctx, http.MethodPost, "/v1/tokens", body, &t)
	return t, err
}
