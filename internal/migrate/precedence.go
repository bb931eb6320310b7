package migrate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
)

// A database gets a file only if the cluster can account for its whole ledger: each name there is in force, ahead
// of that file, or else withdrawn. Nothing is guessed from numbers or times. See journal/decisions/unknown-past.md.

const (
	// unknownPast starts the refusal of a database that has had migrations which the cluster does not know.
	unknownPast = "it has had migrations that the cluster does not know"
	// namesShown keeps that refusal short.
	namesShown = 3
)

// UnknownPast reports whether the database has run nothing, and waits for names of its record to be retired.
func (f Failure) UnknownPast() bool { return strings.HasPrefix(f.Message, unknownPast) }

// checkDue refuses a migration of c that a ledger lacks, if it might run a second time, out of order or after a gap.
func (c *catalog) checkDue(next script, ledger map[string]string) error {
	var unknown []string
	place := c.index(next.name)
	for _, name := range sortedNames(ledger) {
		switch i := c.index(name); {
		case i > place:
			return refusal(fmt.Sprintf("it has had the later %s already; give this file a higher number, or make its change "+
				"by hand if it needs it, and then use --skip", name))
		case i >= 0:
		case next.is(ledger[name]) && len(next.statements()) > 0:
			return refusal(fmt.Sprintf("it has had the same SQL as %s; use --skip, or add a comment to the file if it is to run twice", name))
		case !slices.Contains(c.withdrawn, name):
			unknown = append(unknown, name)
		}
	}
	if len(unknown) > 0 {
		return errUnknownPast(unknown)
	}
	if place > 0 || len(ledger) == 0 {
		return nil
	}
	// All that it has had is withdrawn, so this file starts afresh.
	if last := cmp.Or(next.follows, c.lastBeforeFirst()); last != "" && last != NoMigration && ledger[last] == "" {
		return refusal(fmt.Sprintf("this file replaces migrations up to %s, which the database has not had; make the changes that it "+
			"lacks by hand, and then use --skip. If the file is to follow an earlier one, name that in a line '%s NAME'", last, followsMark))
	}
	return nil
}

func errUnknownPast(names []string) error {
	list := strings.Join(names[:min(len(names), namesShown)], ", ")
	if len(names) > namesShown {
		list += fmt.Sprintf(" and %d more", len(names)-namesShown)
	}
	return refusal(fmt.Sprintf("%s: %.400s. Put their files back under those names. Or, if no file that it lacks repeats one of them "+
		"or belongs ahead of it, declare them retired with 'flotilla migrate --retire NAME,...'", unknownPast, list))
}

// sortedNames returns those of a ledger in the order of their numbers.
func sortedNames(ledger map[string]string) []string {
	names := slices.AppendSeq([]string{}, maps.Keys(ledger))
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(Compare(a, b), strings.Compare(a, b)) })
	return names
}

// followsMark is the comment by which a file that starts afresh names the last of those that it replaces.
const followsMark = "-- flotilla:follows"

var followsLine = regexp.MustCompile(`(?im)^\x{FEFF}?[ \t]*--[ \t]*flotilla[ \t]*:[ \t]*follows[ \t]+(\S+)`)

func followed(sql string) string {
	match := followsLine.FindStringSubmatch(sql)
	if match == nil {
		return ""
	} else if strings.EqualFold(match[1], NoMigration) {
		return NoMigration
	}
	return NameOf(match[1])
}

// lastBeforeFirst returns the withdrawn migration that came just before the first in force, if any did. A name that
// was retired only after that one's submission goes by its number.
func (c *catalog) lastBeforeFirst() (last string) {
	first := c.history[0]
	earlier := ""
	for _, name := range c.withdrawn {
		if c.withdrawnIDs[name] < first.id {
			earlier = name
		} else if Compare(name, first.name) < 0 && Compare(name, last) >= 0 {
			last = name
		}
	}
	return cmp.Or(earlier, last)
}

// with returns c as it would be with a folder's files.
func (c *catalog) with(files []Migration) *catalog {
	next := &catalog{history: slices.Clone(c.history), withdrawn: c.withdrawn, withdrawnIDs: c.withdrawnIDs}
	for _, file := range files {
		if i := next.index(file.Name); i < 0 {
			next.history = append(next.history, record{id: math.MaxInt64, script: file.read(parse)})
		} else if !next.history[i].is(file.checksum()) {
			next.history[i].script = file.read(parse) // a correction
		}
	}
	return next
}
