// Package outcome names the ways in which an administrative call can fail.
package outcome

import (
	"errors"
	"fmt"

	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
)

// Every error of an administrative call wraps one of these. Test with errors.Is.
var (
	// ErrNotFound is proof that there is no such database or node.
	ErrNotFound = errors.New("not found")
	// ErrExists is proof that a usable database has the name.
	ErrExists = errors.New("already exists")
	// ErrFounded is proof that a founder has a cluster, so that none was founded.
	ErrFounded = errors.New("the cluster exists already")
	// ErrInvalid reports a bad name, argument or file.
	ErrInvalid = errors.New("invalid")
	// ErrRefused reports a change that would endanger data, with the reason.
	ErrRefused = errors.New("refused")
	// ErrNotApplied is proof that the call changed nothing and never will.
	ErrNotApplied = systemsql.ErrNotApplied
	// ErrUnknown reports a call that is applied wholly or not at all.
	ErrUnknown = systemsql.ErrUnknown
)

// NoDatabase is ErrNotFound for a database.
func NoDatabase(name string) error { return fmt.Errorf("database %q %w", name, ErrNotFound) }
