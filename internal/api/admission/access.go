package admission

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/format"
)

// Grant is what a token allows on one database. The leader, which knows of revocations, has the
// last word on every call.
type Grant struct {
	Database string
	readOnly bool
	noDDL    bool
	service  bool  // the scope sql
	epoch    int64 // 0 unless it is the database's own token
	token    auth.Identity
	issuer   string // see [auth.Claims.Issuer]
	admin    Holder // of an admin token
	subject  string
}

// Unbilled returns the grant for an operator's look at a database. It only reads, and is in nobody's usage
// unless a tenant's or a service's token has made it.
func (g Grant) Unbilled() Grant {
	g.readOnly = true
	return g
}

const tokenCommands = "`flotilla db token NAME`, or for administration `flotilla token --admin`"

// Bearer returns the token in the value of an Authorization header, or "".
func Bearer(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// CheckName refuses what cannot be the name of a tenant's database, and so of all system ones.
func CheckName(name string) *Problem {
	if cluster.ValidName(name) {
		return nil
	}
	return BadRequest.Because(
		"%.70q is not a database name: names match [a-z0-9][a-z0-9_-]{0,62}", name)
}

// Secure reports whether the controller asks for tokens.
func (g *Controller) Secure() bool { return g.verifier != nil }

// Authorize checks a token for SQL on a database. It reveals nothing about which databases exist.
func (g *Controller) Authorize(name, token string) (Grant, *Problem) {
	if p := CheckName(name); p != nil {
		return Grant{}, p
	}
	claims, p := g.verify(token)
	switch {
	case p != nil:
		return Grant{}, p
	case claims.Admin:
		return Grant{Database: name, token: claims.Identity, issuer: claims.Issuer(), admin: holderOf(claims), subject: claims.Subject}, nil
	case claims.Scope == auth.SQL:
		if p := g.admitService(claims, name); p != nil {
			return Grant{}, p
		}
		return Grant{
			Database: name, readOnly: claims.ReadOnly, noDDL: claims.NoDDL, service: true,
			token: claims.Identity, issuer: claims.Issuer(), subject: claims.Subject,
		}, nil
	case claims.Scope != "":
		return Grant{}, Forbidden.Because(
			"the scope %s runs no SQL; use the scope sql, or make a token with `flotilla db token %s`", claims.Scope, name)
	case claims.Database != name:
		return Grant{}, Forbidden.Because(
			"the token is for another database; make one with `flotilla db token %s`", name)
	}
	return Grant{
		Database: name, readOnly: claims.ReadOnly, epoch: claims.Epoch,
		token: claims.Identity, issuer: claims.Issuer(), subject: claims.Subject,
	}, nil
}

// AuthorizeLook is Authorize for a request that runs no SQL, and is also open to those who follow the database's feed.
func (g *Controller) AuthorizeLook(name, token string) (Grant, *Problem) {
	claims, p := g.verify(token)
	if p != nil || claims.Scope != auth.Feed {
		return g.Authorize(name, token)
	}
	grant := Grant{Database: name, readOnly: true, service: true, token: claims.Identity, issuer: claims.Issuer()}
	return grant, cmp.Or(CheckName(name), g.admitService(claims, name))
}

// admitService checks a service's token against a database.
func (g *Controller) admitService(claims auth.Claims, name string) *Problem {
	if !g.cluster.Allows(format.Fourth) { // before which no leader can be told of the token's limits
		return NotApplied.Because("this node has yet to hear of `flotilla cluster upgrade`, which the scope %s needs", claims.Scope)
	}
	return holderOf(claims).Reaches(name)
}

// AuthorizeAdmin checks a token for a request that is open to admin tokens and to some scopes. It names
// the holder of any good token but a database's, whose epoch it cannot check. The node may have missed its revocation.
// For an act it asks other nodes each time, since all of a machine's clocks may have stood still.
func (g *Controller) AuthorizeAdmin(token string, scopes []auth.Scope, act bool) (Holder, auth.Awareness, *Problem) {
	claims, p := g.verify(token)
	switch {
	case p != nil || !g.Secure():
		return Holder{}, auth.Current, p
	case !claims.Admin && !slices.Contains(scopes, claims.Scope):
		needs := "this needs an admin token, from `flotilla token --admin`"
		for _, scope := range scopes {
			needs += ", or the scope " + string(scope)
		}
		if claims.Database != "" {
			g.metrics.badTokens.Inc()
			claims = auth.Claims{}
		}
		return holderOf(claims), auth.Current, Forbidden.Because("%s", needs)
	}
	aware := g.learnRevocations(act)
	claims, p = g.verify(token)
	return holderOf(claims), aware, p
}

// Verify checks a token by what this node knows, and asks no other.
func (g *Controller) Verify(token string) *Problem {
	_, p := g.verify(token)
	return p
}

// learningLife is how long a node that has asked its cell may be unaware of a revocation.
const learningLife = 5 * time.Second

type learning struct {
	mu    sync.Mutex
	began time.Time // the last asking
	aware auth.Awareness
}

// learnRevocations makes up for a restart, a pause or a partition. No leader checks an administrative
// request again, as it does SQL.
func (g *Controller) learnRevocations(afresh bool) auth.Awareness {
	l, arrived := &g.learning, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.began.Before(arrived) && (afresh || l.aware != auth.Current || auth.HasPassed(l.began.Add(learningLife))) {
		l.began = time.Now()
		l.aware = g.cluster.LearnRevocations(context.Background())
	}
	return l.aware
}

func (g *Controller) verify(token string) (auth.Claims, *Problem) {
	if !g.Secure() {
		return auth.Claims{Admin: true}, nil
	}
	if token == "" {
		g.metrics.badTokens.Inc()
		return auth.Claims{}, Unauthorized.Because(
			"no token was sent; make one with %s, and send it as a Bearer token", tokenCommands)
	}
	claims, err := g.verifier.Verify(token)
	if err == nil {
		err = g.judge(claims.Identity, claims.Issuer())
	}
	if err != nil {
		g.metrics.badTokens.Inc()
		return auth.Claims{}, Unauthorized.Because("%v; make a new one with %s", err, tokenCommands)
	}
	return claims, nil
}

// judge includes the issuer each time, since a node that was blank may have joined a cluster meanwhile.
func (g *Controller) judge(token auth.Identity, issuer string) error {
	if err := g.revocations.JudgeIssuer(token, issuer); err != nil {
		return err
	}
	return g.revocations.Judge(token)
}

// SignsKeyed reports whether a call with a key of its client's may name that client. An earlier leader would take the
// name for a part of the call, and a repeat without it for another.
func (g *Controller) SignsKeyed() bool { return g.cluster.Allows(format.Fifth) }
