package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/format"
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
		return 0, nil, fmt.Errorf(`a token with such an id, as in its claim "jti" and with any digits after its dash, is %w`, cluster.ErrNotFound)
	}
	return http.StatusOK, map[string]string{"id": id}, s.o.Cluster.RevokeToken(r.Context(), id)
}

type databaseToken struct {
	TTL      lifetime `json:"ttl"`
	ReadOnly bool     `json:"read_only"`
	Subject  string   `json:"subject"`
}

// issueToken makes a token that is bound to a database as it is now.
func (s *Server) issueToken(r *http.Request) (int, any, error) {
	if s.o.Secret == nil {
		return 0, nil, errInsecure
	}
	wish := databaseToken{TTL: lifetime(auth.DefaultTTL)}
	err := decodeWish(r, &wish)
	if err != nil {
		return 0, nil, fmt.Errorf(`%w; send {"ttl": "24h", "read_only": false}`, err)
	}
	holder, err := auth.Scoped("admin", wish.Subject) // which has the rules of subjects
	if err != nil {
		return 0, nil, fmt.Errorf("%w body: %w", cluster.ErrInvalid, err)
	}
	claims := auth.Claims{Database: r.PathValue("database"), ReadOnly: wish.ReadOnly, Subject: holder.Subject}
	if claims.Epoch, err = s.o.Cluster.TokenEpoch(r.Context(), claims.Database); err != nil {
		return 0, nil, err
	}
	return s.sign(r, claims, wish.TTL)
}

type scopedToken struct {
	Scope   string   `json:"scope"`
	Subject string   `json:"subject"`
	TTL     lifetime `json:"ttl"`
	auth.Limits
}

// createToken makes a token for a scope.
func (s *Server) createToken(r *http.Request) (int, any, error) {
	if s.o.Secret == nil {
		return 0, nil, errInsecure
	}
	wish := scopedToken{TTL: lifetime(auth.DefaultTTL)}
	if err := decodeWish(r, &wish); err != nil {
		return 0, nil, err
	}
	claims, err := auth.Scoped(wish.Scope, wish.Subject)
	if err == nil {
		claims, err = claims.Within(wish.Limits)
	}
	if claims.Scope.IsService() {
		claims.Subject = cmp.Or(claims.Subject, string(claims.Scope))
	}
	if err == nil && claims.Subject == "" {
		err = errors.New("a subject must say who will hold the token")
	}
	if err != nil {
		return 0, nil, fmt.Errorf(`%w body: %v; send {"scope": "metrics", "subject": "prometheus", "ttl": "90d"}`,
			cluster.ErrInvalid, err)
	}
	if claims.Scope.IsService() && !s.o.Cluster.Allows(format.Fourth) {
		return 0, nil, fmt.Errorf("%w: the scope %s needs `flotilla cluster upgrade` first", cluster.ErrRefused, claims.Scope)
	}
	defer annotate(r, "scope", cmp.Or(claims.Scope, "admin"), "for", claims.Subject)
	return s.sign(r, claims, wish.TTL)
}

// decodeWish is decode for a token. It refuses a limit that is null, as a variable that is not set would make it, since the
// token would then have none.
func decodeWish(r *http.Request, wish any) error {
	var body json.RawMessage
	if err := decode(r, &body); err != nil || body == nil {
		return err
	}
	var limits struct {
		Match    json.RawMessage `json:"match"`
		ReadOnly json.RawMessage `json:"read_only"`
		NoDDL    json.RawMessage `json:"no_ddl"`
	}
	if err := errors.Join(json.Unmarshal(body, &limits), json.Unmarshal(body, wish)); err != nil {
		return fmt.Errorf("%w request body: %w", cluster.ErrInvalid, err)
	}
	if slices.Contains([]string{string(limits.Match), string(limits.ReadOnly), string(limits.NoDDL)}, "null") {
		return fmt.Errorf("%w request body: match, read_only and no_ddl cannot be null; leave out a limit that the token is not to have",
			cluster.ErrInvalid)
	}
	return nil
}

func (s *Server) sign(r *http.Request, claims auth.Claims, ttl lifetime) (int, any, error) {
	if err := standing(r); err != nil { // the epoch may have been long in coming
		return 0, nil, err
	}
	claims.Cluster = s.o.Cluster.Issuer()
	token, err := s.o.Secret.Issue(claims, time.Duration(ttl))
	if err != nil {
		return 0, nil, fmt.Errorf("%w body: %w", cluster.ErrInvalid, err)
	}
	id := auth.IDOf(token)
	annotate(r, "made", id)
	return http.StatusCreated, map[string]string{"token": token, "id": id}, nil
}

// A lifetime is a duration that JSON gives as for parseTTL.
type lifetime time.Duration

func (l *lifetime) UnmarshalJSON(text []byte) error {
	ttl, err := parseTTL(strings.Trim(string(text), `"`))
	*l = lifetime(ttl)
	return err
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
