package auth

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A Scope is a kind of work that a token can be limited to.
type Scope string

// The scopes. Which requests each allows is said where those are routed.
const (
	Metrics   Scope = "metrics"
	Observe   Scope = "observe"
	Provision Scope = "provision"
	// SQL runs it on many databases, as each one's own token would.
	SQL Scope = "sql"
	// Feed reads the changes of many databases, and the exports that those start from.
	Feed Scope = "feed"
)

func (s Scope) known() bool { return s == Metrics || s == Observe || s == Provision || s.IsService() }

// IsService reports whether the scope is for the data of the databases in a [Pattern]. Those need format.Fourth.
func (s Scope) IsService() bool { return s == SQL || s == Feed }

// Limits narrow a scope.
type Limits struct {
	Match    *string `json:"match,omitempty"` // nil for all databases, so that an unset variable does not mean that
	ReadOnly bool    `json:"read_only,omitempty"`
	NoDDL    bool    `json:"no_ddl,omitempty"`
}

// Within returns a scope's claims with limits.
func (c Claims) Within(l Limits) (_ Claims, err error) {
	c.ReadOnly, c.NoDDL = l.ReadOnly, l.NoDDL
	if l.Match != nil {
		c.Match, err = ParsePattern(*l.Match)
	}
	if err == nil && !c.wellFormed() {
		err = errors.New("only the scopes sql and feed take a pattern, and only sql can be read-only or without DDL")
	}
	return c, err
}

// maxSubject keeps a token within maxTokenSize even if JSON takes six bytes for each.
const maxSubject = 80

// Scoped returns the claims for a scope, or for "admin", and a subject, as people type them.
func Scoped(scope, subject string) (Claims, error) {
	c := Claims{Scope: Scope(strings.ToLower(strings.TrimSpace(scope))), Subject: strings.TrimSpace(subject)}
	switch {
	case c.Scope == "admin":
		c.Admin, c.Scope = true, ""
	case !c.Scope.known():
		return Claims{}, fmt.Errorf("%.40q is none of the scopes metrics, observe, provision, sql, feed and admin", scope)
	}
	if len(c.Subject) > maxSubject || !utf8.ValidString(c.Subject) ||
		strings.ContainsFunc(c.Subject, unicode.IsControl) {
		return Claims{}, errors.New("a subject is one line of UTF-8, of at most 80 bytes")
	}
	return c, nil
}
