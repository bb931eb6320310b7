package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/test/harness"
)

// An ending is a way in which tokens end.
type ending struct {
	name string
	ttl  time.Duration // an hour if zero
	// make returns the tokens that can end so. If it is nil, they are an admin's, a service's and the database's own.
	make func(*trial) []holder
	end  func(*trial)
	// byEpoch says that only the database's leader can tell, so other nodes let a request begin.
	byEpoch bool
}

// The last two are for good, and would end other rows' tokens too.
var endings = []ending{
	{name: "expired", ttl: 2 * time.Second, end: func(r *trial) { time.Sleep(time.Until(r.made.Add(r.ttl + time.Second))) }},
	{name: "revoked by its id", end: func(r *trial) { r.revoke(func(id string) string { return id }) }},
	{name: "revoked by the first half of its id", end: func(r *trial) { r.revoke(func(id string) string { return id[:26] }) }},
	{
		name: "made by a cluster whose revocations are unknown",
		make: func(r *trial) []holder {
			r.amend(func(t *topology.Topology) { t.Revoked = t.Revoked.Of("former") })
			r.issuer = "former"
			return r.everyone()
		},
		end: func(r *trial) { r.amend(func(t *topology.Topology) { t.Revoked.Clusters = nil }) },
	},
	{
		name: "revoked with all of its database's", make: (*trial).tenant, byEpoch: true,
		end: func(r *trial) { r.order(http.MethodPost, "/v1/databases/"+r.database+"/revoke", "") },
	},
	{
		name: "its database was deleted and made again", make: (*trial).tenant, byEpoch: true,
		end: func(r *trial) {
			r.order(http.MethodDelete, "/v1/databases/"+r.database, "NOT_FOUND")
			r.create(r.database)
		},
	},
	{
		name: "older than the floor of all epochs", make: (*trial).tenant, byEpoch: true,
		end: func(r *trial) { r.amend(func(t *topology.Topology) { t.Floor = r.epoch + 1 }) },
	},
	{
		name: "revoked as an earlier release's",
		make: func(r *trial) []holder {
			claims := jwt.MapClaims{"admin": true, "jti": strings.Repeat("A", 26), "exp": time.Now().Add(r.ttl).Unix()}
			token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(r.secret.Key("token"))
			must(r.t, err)
			return []holder{{token, true}}
		},
		end: func(r *trial) { r.revoke(func(string) string { return auth.EarlierAdmin }) },
	},
	{name: "revoked, and dropped from the list", end: func(r *trial) {
		r.amend(func(t *topology.Topology) { t.Revoked.Through = time.Now().Add(2 * r.ttl).Unix() })
	}},
}

// Each ending meets each way in, at each node: the uses that began while the token was good, and new ones.
func TestEveryRouteRefusesATokenThatHasEndedInAnyWay(t *testing.T) {
	routes, err := os.ReadFile("../api/testdata/routes.txt") // api.TestEveryRouteIsListed keeps it whole
	must(t, err)
	ways := waysIn(strings.Split(strings.TrimSpace(string(routes)), "\n"))
	c := startTrio(t)
	for i, e := range endings {
		t.Run(e.name, func(t *testing.T) {
			c.t = t
			r := &trial{trio: c, ending: e, database: fmt.Sprint("firm", i)}
			eventually(t, func() error { return r.run(ways) })
		})
	}
}

// A trial puts one ending against every way in.
type trial struct {
	*trio
	ending
	ctx              context.Context // ends its connections
	database, issuer string
	epoch            int64
	holders          []holder
	made             time.Time // their tokens
}

type holder struct {
	token string
	admin bool
}

func (r *trial) tenant() []holder {
	return []holder{{r.sign(auth.Claims{Database: r.database, Epoch: r.epoch, Cluster: r.issuer}, r.ttl), false}}
}

func (r *trial) everyone() []holder {
	service := auth.Claims{Scope: auth.SQL, Match: "firm*,new-*", NoDDL: true, Cluster: r.issuer}
	return append(r.tenant(),
		holder{r.sign(auth.Claims{Admin: true, Cluster: r.issuer}, r.ttl), true}, holder{r.sign(service, r.ttl), false})
}

func (r *trial) revoke(part func(id string) string) {
	for _, h := range r.holders {
		r.order(http.MethodDelete, "/v1/tokens/"+part(auth.IDOf(h.token)), "")
	}
}

// run fails the test for each use that is not refused. It returns an error if a slow machine has left no verdict: a
// token expired before all its uses had begun, or a database had no leader to judge it.
func (r *trial) run(ways []way) (undecided error) {
	r.epoch, r.ttl = r.create(r.database), cmp.Or(r.ttl, time.Hour)
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Patience)
	defer cancel()
	r.ctx = ctx
	signed := time.Now()
	if r.make == nil {
		r.make = (*trial).everyone
	}
	r.holders = r.make(r)
	r.made = time.Now()
	var uses []*use
	for _, w := range ways {
		for _, n := range r.nodes {
			for _, h := range r.holders {
				u := &use{way: w, trial: r, node: n, holder: h}
				err := w.begin(u)
				switch {
				case err == nil:
					uses = append(uses, u)
				case time.Since(signed) >= r.ttl:
					r.ttl *= 2
					fallthrough
				case errors.Is(err, errBusy):
					return fmt.Errorf("%v: %w", u, err)
				default:
					r.t.Fatalf("%v does not take a good token: %v", u, err)
				}
			}
		}
	}
	r.end(r)
	for _, u := range uses {
		if err := u.goOn(); r.byEpoch && errors.Is(err, errBusy) {
			undecided = fmt.Errorf("%v: %w", u, err)
		} else if err != nil {
			r.t.Errorf("%v: %v", u, err)
		}
	}
	return undecided
}
