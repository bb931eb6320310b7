package cluster

import (
	"github.com/flotilla-db/flotilla/internal/cluster/bootstrap"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
	"github.com/flotilla-db/flotilla/internal/cluster/setaside"
	"github.com/flotilla-db/flotilla/internal/cluster/status"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
)

// What clients of the API send and get. Each type belongs to the part that makes it.
type (
	Ref           = tenants.Ref
	DatabasePage  = tenants.DatabasePage
	DatabaseEntry = tenants.DatabaseEntry
	Database      = tenants.Database
	Replica       = tenants.Replica
	Verification  = tenants.Verification

	Founded  = bootstrap.Founded
	Upgraded = members.Upgraded

	Node         = status.Node
	Cell         = status.Cell
	Overview     = status.Overview
	NodeOverview = status.NodeOverview

	RescueOutcome  = rescue.Result
	RescuePage     = rescue.Page
	SetAsideCopy   = setaside.Copy
	SetAsideCopies = setaside.List
)

// The states of a [Node].
const (
	NodeUp       = status.NodeUp
	NodeDown     = status.NodeDown
	NodeDraining = status.NodeDraining
	NodeDrained  = status.NodeDrained
)

// Every error of an administrative call wraps one of these; package outcome says what each proves.
var (
	ErrNotFound   = outcome.ErrNotFound
	ErrExists     = outcome.ErrExists
	ErrFounded    = outcome.ErrFounded
	ErrInvalid    = outcome.ErrInvalid
	ErrRefused    = outcome.ErrRefused
	ErrNotApplied = outcome.ErrNotApplied
	ErrUnknown    = outcome.ErrUnknown
)

// ErrRestarting is [rescue.ErrRestarting].
var ErrRestarting = rescue.ErrRestarting

// ErrRemoved ends [Cluster.Run] on a node that an operator has removed.
var ErrRemoved = members.ErrRemoved

// ErrJoinAnew is [members.ErrJoinAnew].
var ErrJoinAnew = members.ErrJoinAnew

// ValidName is [topology.ValidName].
func ValidName(name string) bool { return topology.ValidName(name) }

// ParseRef is [tenants.ParseRef].
func ParseRef(name, query string) (Ref, error) { return tenants.ParseRef(name, query) }
