package client

import (
	"context"
	"net/http"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
)

// CreateToken has the cluster make a token for a scope.
func (c *Client) CreateToken(ctx context.Context, scope, subject string, limits auth.Limits, ttl time.Duration) (
	t IssuedToken, err error) {
	body := struct {
		Scope   string `json:"scope"`
		Subject string `json:"subject"`
		TTL     string `json:"ttl"`
		auth.Limits
	}{scope, subject, ttl.String(), limits}
	err = c.call(ctx, http.MethodPost, "/v1/tokens", body, &t)
	return t, err
}
