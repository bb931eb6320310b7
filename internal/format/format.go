// Package format numbers everything that Flotilla stores or sends. The code that encodes a format
// lives with its owner, and takes its number from here.
//
// A build reads every stored format that a released one wrote. To change a format, give it a new
// number and a new [Version], and write it only once the cluster has that version.
package format

// The data directory.
const (
	// LogSuffix ends the name of each segment of the shared log, and stands for the layout of its batches.
	LogSuffix = ".v2"
	// Log is the rules by which a log is written. It is in a record that a build from before 3 refuses,
	// since that would make promises without keepers.
	Log = 3
	// LogOutline is the log's cache for quick starts. A build ignores any but its own.
	LogOutline = 1
	// Base is the record of a replica's file in the log. BaseWithoutChange lacks the file's last change.
	Base              = 3
	BaseWithoutChange = 2
	// Witness is the records of a node's own boots, and of how far it has seen its peers get.
	Witness = 2
	// Declaration is a disk's keepers, marks and predecessors, which are sent too.
	Declaration                    = 2
	DeclarationWithoutPredecessors = 1
	// Hearsay is how far other disks have been seen to get, as the answer to a start tells it and the starting
	// disk stores it. It needs Fourth.
	Hearsay = 1
	// HearsayWithBoots is how a disk stores that from Fifth on.
	HearsayWithBoots = 2
	// Manifest is the last byte of the tag that begins a replica's files hot and hashes.
	Manifest = 4
	// Place is the file that says where a node was last admitted to its archive. It needs Fourth.
	Place = 1
)

// What a group replicates, which is both stored and sent.
const (
	// Entry is the header of an ordinary log entry, and Delta the changes to pages that it carries.
	Entry = 1
	Delta = 2
	// EntryWithReceipts is Entry for the last piece of a unit that has some.
	EntryWithReceipts = 2
	// StagedDelta is a step of a unit that is too large for one delta.
	StagedDelta = 3
	// Membership is a group's configuration. It is MembershipWithTerms if it records terms,
	// MembershipWithOrigin if it has a serial or an origin, and MembershipWithSuspension if it has ever had one.
	Membership               = 4
	MembershipWithTerms      = 5
	MembershipWithOrigin     = 6
	MembershipWithSuspension = 7
	// MembershipWithSwap is a joint one, which needs Third.
	MembershipWithSwap = 8
	// KeyRow and KeySummary begin the two kinds of row in a database's table of idempotency keys.
	// UndatedKeyRow is what KeyRow was before it had the time of day, and ErasedKeyRow what an
	// export leaves of any. OwnedKeyRow is KeyRow with the token that may have its result, and needs Fourth.
	KeyRow        = 3
	OwnedKeyRow   = 5
	UndatedKeyRow = 1
	ErasedKeyRow  = 4
	KeySummary    = 2
	// Feed is the rows of a database's change feed, and its cursors. It needs Fourth.
	Feed = 1
	// Topology is that document. It also stands for cluster.json and the tables of the directory,
	// which have no number of their own.
	Topology = 4
)

// Messages between nodes.
const (
	// Link is the greeting and the framing of a connection between peers.
	Link = 2
	// Frame is what one engine sends another in a round.
	Frame = 12
	// Call is a forwarded call and its reply.
	Call = 3
	// ControlPrefix begins the path of each call of the control plane. A node that does not know
	// it answers 404.
	ControlPrefix = "/cluster/v1/"
)

// What clients and operators hold.
const (
	// Baton names a Hrana stream between two requests.
	Baton = 2
	// ExportManifest is the list of a directory of exported files.
	ExportManifest = 1
	// Archive is a backup: its keys, names and objects, and the encoding of a commit.Run. The points of
	// the first lack their last change, and a build adds today's objects to an archive of either.
	Archive = 2
	// Beat is an archive's sign of life, and its table in the root. It needs Fourth.
	Beat = 1
	// Coverage is an archive's record of how far it is whole, with the nodes' heads and regroupings. It needs Fifth.
	Coverage = 1
)
