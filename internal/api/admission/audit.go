package admission

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/logging"
)

// A Holder is whom a token for administration names. The zero value is nobody.
type Holder struct {
	Subject, TokenID string
	Scope            auth.Scope // empty for an admin token
	Match            auth.Pattern
	Token            auth.Identity
}

func holderOf(c auth.Claims) Holder { return Holder{c.Subject, c.ID, c.Scope, c.Match, c.Identity} }

// Reaches refuses a database that the token's pattern does not have.
func (h Holder) Reaches(name string) *Problem {
	if h.Match.Has(name) {
		return nil
	}
	return Forbidden.Because("the token is only for the databases that match %s", h.Match)
}

// An Act is a request on its way through the audit log. It gets a line before it can take effect, which no
// crash can then lose, and another with its outcome.
type Act struct {
	log  *logging.Audit // may be nil
	rank logging.Rank
	// The outcome stands between these attributes.
	head, details []any
	begun         bool
}

// NewAct logs nothing yet.
func (g *Controller) NewAct(who Holder, from, action string) *Act {
	a := &Act{
		log: g.audit, rank: logging.Act,
		head:    []any{"subject", who.Subject, "token_id", who.TokenID, "from", from, "action", action},
		details: []any{"request", strconv.FormatUint(rand.Uint64(), 16)},
	}
	if who.Scope != "" {
		a.rank = logging.Routine
	}
	return a
}

// Annotate adds attributes that say what the act is about, or what it has made.
func (a *Act) Annotate(attributes ...any) { a.head = append(a.head, attributes...) }

// Detail adds attributes that say how it is to be done.
func (a *Act) Detail(attributes ...any) { a.details = append(a.details, attributes...) }

// AuditFull says why an act could not begin.
const AuditFull = "this node's audit log is full, because nothing reads its standard error; restart that reader, or use another node"

// Begin logs that the act is about to be done, and calls then as [logging.Audit.Then] does. If the log has no room
// it returns false instead, and the act must not be done.
func (a *Act) Begin(then func()) bool {
	if a.log == nil {
		then()
		return true
	}
	if !a.log.Log(a.rank, "audit_begun", slices.Concat(a.head, a.details)...) {
		return false
	}
	a.begun = true
	a.log.Then(then)
	return true
}

// End logs the outcome.
func (a *Act) End(outcome any) {
	rank := logging.Refusal
	if a.begun {
		rank = logging.Outcome
	}
	if a.log != nil {
		a.log.Log(rank, "audit", slices.Concat(a.head, []any{"outcome", outcome}, a.details)...)
	}
}

// sqlAct is nil unless a client makes the call with an admin token. The SQL is left out, as it may hold data.
func (g *Controller) sqlAct(x *Exchange) *Act {
	if x.Grant.admin == (Holder{}) || x.From == nil {
		return nil
	}
	a := g.NewAct(x.Grant.admin, x.From.String(), "sql")
	a.rank = logging.Routine
	a.Annotate("database", x.Grant.Database)
	return a
}

// submitAudited is apart from Submit so that only these calls move to the heap.
func (g *Controller) submitAudited(a *Act, name string, call database.Call, done func(database.Reply)) {
	if !a.Begin(func() { g.router.Submit(name, call, done) }) {
		done(database.Reply{Status: database.NotApplied, Message: AuditFull})
	}
}

func (g *Controller) auditSQL(x *Exchange, outcome int) {
	if x.act == nil {
		x.act = g.sqlAct(x) // it was answered here
	}
	if x.act != nil {
		x.act.End(outcomeNames[outcome])
		x.act = nil
	}
}
