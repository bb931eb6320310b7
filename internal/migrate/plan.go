package migrate

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A Listing is the state of all migrations.
type Listing struct {
	Migrations []Status `json:"migrations"` // in order, less the withdrawn
	Withdrawn  []string `json:"withdrawn"`
	Held       []string `json:"held"` // the names of databases that get no migration
	// NotesPasts says that the list of databases marks all that another tool may have migrated.
	NotesPasts bool `json:"notes_pasts,omitempty"`
	// Carried is for a client to fill in: the migrations that databases have had, whether or not they are listed.
	Carried []string `json:"-"`
}

func (l Listing) index(name string) int {
	return slices.IndexFunc(l.Migrations, func(s Status) bool { return s.Name == name })
}

// Lists reports whether a migration of this name is in force.
func (l Listing) Lists(name string) bool { return l.index(name) >= 0 }

// Status returns that of a migration. One that it does not list has only its name.
func (l Listing) Status(name string) Status {
	if i := l.index(name); i >= 0 {
		return l.Migrations[i]
	}
	return Status{Name: name}
}

// Has reports whether the cluster has a migration with this SQL, whatever its line ends.
func (l Listing) Has(m Migration) bool {
	i := l.index(m.Name)
	return i >= 0 && slices.Contains(m.spellings(), l.Migrations[i].Checksum)
}

// accepted reports whether this or another cluster may have taken a file, under laxer rules.
func (l Listing) accepted(m Migration) bool { return l.Has(m) || slices.Contains(l.Carried, m.Name) }

// A name starts with a number, or with one of Flyway's versions, such as V1_2__.
var numbering = regexp.MustCompile(`^(?:([0-9]+)|V([0-9]+(?:[._][0-9]+)*)(?:__|$))`)

// version returns the numbers that a migration's name starts with, without leading zeros.
func version(name string) []string {
	match := numbering.FindStringSubmatch(name)
	if match == nil {
		return nil
	}
	numbers := strings.FieldsFunc(match[1]+match[2], func(r rune) bool { return r == '.' || r == '_' })
	for i, n := range numbers {
		numbers[i] = strings.TrimLeft(n, "0")
	}
	return numbers
}

// Compare orders migrations' names by their numbers. A name without one comes first.
func Compare(a, b string) int {
	return slices.CompareFunc(version(a), version(b), func(x, y string) int {
		return cmp.Or(len(x)-len(y), strings.Compare(x, y))
	})
}

// Plan returns the submissions after which every database gets files in their order, or why none
// can achieve that. The cluster may have earlier and later migrations than files.
func (l Listing) Plan(files []Migration) ([]Submission, error) {
	for _, file := range files {
		if slices.Contains(l.Withdrawn, file.Name) {
			return nil, errWithdrawn(file.Name)
		}
		if err := file.Check(); err != nil && !l.accepted(file) {
			return nil, err
		}
		if err := l.checkNotRenamed(file, files); err != nil {
			return nil, err
		}
	}
	after := ""
	for len(files) > 0 && l.Has(files[0]) {
		if l.index(files[0].Name) < l.index(after) {
			return nil, fmt.Errorf(
				"%s sorts before %s, but the cluster has them the other way round",
				after, files[0].Name)
		}
		after, files = files[0].Name, files[1:]
	}
	if len(files) == 0 {
		return nil, nil
	}
	if last := files[len(files)-1]; last.Blank() && !l.accepted(last) {
		return nil, fmt.Errorf("%s is empty, and could not be written once databases have had it; finish it, or put in a comment", last.Name)
	}
	if err := checkSettled(l.Migrations, after); err != nil {
		return nil, err
	}
	l.Migrations = l.Migrations[:keptBy(l.Migrations, after)]
	if err := l.checkAppend(files, after); err != nil {
		return nil, err
	}
	plan := make([]Submission, len(files))
	for i, file := range files {
		plan[i], after = Submission{file, after}, file.Name
	}
	return plan, nil
}

// checkNotRenamed refuses a new file with the SQL of a migration that has run, and whose file is gone.
func (l Listing) checkNotRenamed(file Migration, files []Migration) error {
	if l.Lists(file.Name) || !holdsSQL(file.SQL) {
		return nil
	}
	sums := file.spellings()
	for _, s := range l.Migrations {
		if s.Done > 0 && slices.Contains(sums, s.Checksum) &&
			!slices.ContainsFunc(files, func(m Migration) bool { return m.Name == s.Name }) {
			return fmt.Errorf("%s is %s under another name, and would run a second time; give it that name "+
				"again, or keep both files if it is to run twice", file.Name, s.Name)
		}
	}
	return nil
}

// Unreleased returns the files that the cluster has, and keeps from most databases.
func (l Listing) Unreleased(files []Migration) (again []Submission) {
	for _, file := range files {
		if s := l.Status(file.Name); l.Has(file) && (s.State == StatePaused || s.Only > 0) {
			again = append(again, Submission{Migration: file})
		}
	}
	return again
}

// checkAppend reports why files, which sort just behind after, cannot go to the end of l.
func (l Listing) checkAppend(files []Migration, after string) error {
	if len(l.Migrations) == 0 {
		return nil
	}
	first, latest := files[0].Name, l.Migrations[len(l.Migrations)-1].Name
	known := func(m Migration) bool { return l.Lists(m.Name) }
	switch {
	case known(files[0]):
		return fmt.Errorf("the cluster has %s with other SQL; put the change in a new file, or "+
			"see --withdraw", first)
	case Compare(first, latest) <= 0 || slices.ContainsFunc(files, known):
		return fmt.Errorf("%s is new, but does not sort after %s, which the cluster has already; "+
			"give it a higher number", first, latest)
	case after != "" && after != latest:
		return fmt.Errorf("%s would follow %s, for which there is no file; add that, or see "+
			"--withdraw", first, latest)
	}
	return nil
}
