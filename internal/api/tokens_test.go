package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
)

func TestAnIssuedTokenCarriesItsDatabasesEpoch(t *testing.T) {
	secret, sign := newSecret(t)
	f := start(t, Options{
		Secret: secret,
		Router: routerFunc(func(_ string, c database.Call) database.Reply {
			return database.Reply{Body: fmt.Append(nil, c.Epoch, c.ReadOnly)}
		}),
	})
	const request = "POST /v1/databases/acme/tokens"
	issue := func(body string) answer {
		return f.do(request, strings.NewReader(body),
			"Authorization", "Bearer "+sign(auth.Claims{Admin: true}))
	}
	for body, ttl := range map[string]time.Duration{
		``: 24 * time.Hour, `{"ttl":"2d"}`: 48 * time.Hour, `{"ttl":600,"read_only":true}`: 600e9,
	} {
		a := issue(body)
		f.expect(a, 201, "")
		var issued struct{ Token, ID string }
		check(t, json.Unmarshal([]byte(a.body), &issued))
		c, err := auth.NewVerifier(secret).Verify(issued.Token)
		left := time.Until(time.UnixMicro(c.ExpiresAt))
		if err != nil || c.ID == "" || c.ID != issued.ID || (left-ttl).Abs() > time.Minute {
			t.Errorf("%s: %+v, %v", body, c, err)
		}
		f.expect(f.do("POST /db/acme/v2/pipeline", nil, "Authorization", "Bearer "+issued.Token),
			200, fmt.Sprint(77, strings.Contains(body, "true")))
	}
	for _, body := range []string{`{"readonly":true}`, `{"ttl":"-1h"}`, `{"ttl":"9999999d"}`} {
		f.expect(issue(body), 400, "")
	}
	f.expect(f.do(request, nil, "Authorization", "Bearer "+sign(auth.Claims{Database: "acme"})),
		403, "admin token")
	insecure := start(t, Options{})
	insecure.expect(insecure.do(request, nil), 409, "insecure")
}
