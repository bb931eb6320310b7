package auth

import (
	"fmt"
	"path"
	"regexp"
	"strings"
)

// A Pattern is a set of databases: names with commas between them, in which * stands for any characters
// and ? for one. The empty one has all.
type Pattern string

var patternSyntax = regexp.MustCompile(`^[a-z0-9_*?-]+(,[a-z0-9_*?-]+)*$`)

const maxPattern = 200

// ParsePattern reads one that is not empty, as people type it.
func ParsePattern(text string) (Pattern, error) {
	parts := strings.Split(strings.ToLower(text), ",")
	for i := range parts {
		parts[i] = strings.TrimSpace(parts[i])
	}
	if p := Pattern(strings.Join(parts, ",")); p != "" && p.wellFormed() {
		return p, nil
	}
	return "", fmt.Errorf("%.40q is no pattern: give up to %d bytes of names, such as acme-*,beta-?? "+
		"where * is any characters and ? is one", text, maxPattern)
}

func (p Pattern) wellFormed() bool {
	return p == "" || len(p) <= maxPattern && patternSyntax.MatchString(string(p))
}

// Has reports whether a database is in the set.
func (p Pattern) Has(name string) bool {
	if p == "" {
		return true
	}
	for part := range strings.SplitSeq(string(p), ",") {
		if matched, _ := path.Match(part, name); matched { // the syntax leaves it nothing to fail on
			return true
		}
	}
	return false
}
