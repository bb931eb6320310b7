package api

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
)

var errInsecure = fmt.Errorf("%w: an insecure cluster has no tokens, and asks for none", cluster.ErrRefused)

// revokeToken ends one token. Admin tokens are made without the cluster, which so cannot know whether
// a well-formed id is any token's.
func (s *Server) revokeToken(r *http.Request) (int, any, error) {
	if s.o.Secret == nil {
		return 0, nil, errInsecure
	}
	id, ok := auth.ParseID(r.PathValue("id"))
	if !ok { // it may be a token, and is not repeated
		return 0, nil, fmt.Errorf(`a token with such an id, as in its claim "jti", is %w`, cluster.ErrNotFound)
	}
	return http.StatusOK, map[string]string{"id": id}, s.o.Cluster.RevokeToken(r.Context(), id)
}

// issueToken makes a token that is bound to a database as it is now.
func (s *Server) issueToken(r *http.Request) (int, any, error) {
	if s.o.Secret == nil {
		return 0, nil, errInsecure
	}
	var wish struct {
		TTL      json.RawMessage `json:"ttl"`
		ReadOnly bool            `json:"read_only"`
	}
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields() // a misspelt read_only must not yield a token that writes
	err := decoder.Decode(&wish)
	if err == io.EOF {
		err = nil
	}
	ttl := auth.DefaultTTL
	if err == nil && wish.TTL != nil {
		ttl, err = parseTTL(strings.Trim(string(wish.TTL), `"`))
	}
	if err != nil {
		return 0, nil, fmt.Errorf(`%w body: %v; send {"ttl": "24h", "read_only": false}`,
			cluster.ErrInvalid, err)
	}
	claims := auth.Claims{Database: r.PathValue("database"), ReadOnly: wish.ReadOnly}
	if claims.Epoch, err = s.o.Cluster.TokenEpoch(r.Context(), claims.Database); err != nil {
		return 0, nil, err
	}
	token, err := s.o.Secret.Sign(claims, ttl)
	return http.StatusCreated, map[string]string{"token": token, "id": auth.IDOf(token)}, err
}

// parseTTL reads a duration such as 90m, 24h or 30d, or a number of seconds.
func parseTTL(text string) (time.Duration, error) {
	if _, err := strconv.Atoi(text); err == nil {
		text += "s"
	}
	ttl, err := time.ParseDuration(text)
	if long, longErr := model.ParseDuration(text); longErr == nil {
		ttl, err = time.Duration(long), nil
	}
	if err != nil || ttl <= 0 {
		return 0, fmt.Errorf("%.40q is not a lifetime", text)
	}
	return ttl, nil
}
