package auth

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A Scope is a part of administration that a token can be limited to.
type Scope string

// The scopes. Which requests each allows is said where those are routed.
const (
	Metrics   Scope = "metrics"
	Observe   Scope = "observe"
	Provision Scope = "provision"
)

func (s Scope) known() bool { return s == Metrics || s == Observe || s == Provision }

// maxSubject keeps a token within maxTokenSize even if JSON takes six bytes for each.
const maxSubject = 80

// Scoped returns the claims for a scope, or for "admin", and a subject, as people type them.
func Scoped(scope, subject string) (Claims, error) {
	c := Claims{Scope: Scope(strings.ToLower(strings.TrimSpace(scope))), Subject: strings.TrimSpace(subject)}
	switch {
	case c.Scope == "admin":
		c.Admin, c.Scope = true, ""
	case !c.Scope.known():
		return Claims{}, fmt.Errorf("%.40q is none of the scopes metrics, observe, provision and admin", scope)
	}
	if len(c.Subject) > maxSubject || !utf8.ValidString(c.Subject) ||
		strings.ContainsFunc(c.Subject, unicode.IsControl) {
		return Claims{}, errors.New("a subject is one line of UTF-8, of at most 80 bytes")
	}
	return c, nil
}
