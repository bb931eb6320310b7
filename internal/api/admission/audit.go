package admission

import "github.com/flotilla-db/flotilla/internal/auth"

// A Holder is whom a token names, for the audit log. The zero value is nobody.
type Holder struct{ Subject, TokenID string }

func holderOf(c auth.Claims) Holder { return Holder{c.Subject, c.ID} }

// Audit logs one act: who did it, from which address, and further attributes that say what came of it.
func (g *Controller) Audit(who Holder, from, action string, attributes ...any) {
	head := []any{"subject", who.Subject, "token_id", who.TokenID, "from", from, "action", action}
	g.log.Info("audit", append(head, attributes...)...)
}

// auditSQL logs a call that a client made with an admin token. The SQL is left out, as it may hold data.
func (g *Controller) auditSQL(x *Exchange, outcome int) {
	if x.Grant.admin != (Holder{}) && x.From != nil {
		g.Audit(x.Grant.admin, x.From.String(), "sql", "database", x.Grant.Database,
			"outcome", outcomeNames[outcome])
	}
}
