package salvage

import (
	"path"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// ReportName is the file in which a salvage describes its output, as JSON. It is written last.
const ReportName = "report.json"

// A Report says what a salvage found.
type Report struct {
	Copies []Copy `json:"copies"`
	// Problems concern a whole log or directory. Copies may lack replicas because of them.
	Problems []string `json:"problems,omitempty"`
	// Holds are those of the newest state of the root database. They are nil if that is not known.
	Holds *Holds `json:"holds"`
	// Withdrawn are the migrations that it has withdrawn.
	Withdrawn []string `json:"withdrawn,omitempty"`
	// Deleted are the names of which a choice has left out a copy, since its database was deleted.
	Deleted []string `json:"deleted,omitempty"`
}

// Complete reports whether everything was salvaged, and is sound.
func (r *Report) Complete() bool {
	return len(r.Problems) == 0 &&
		!slices.ContainsFunc(r.Copies, func(c Copy) bool { return !c.Sound() })
}

// Names returns the databases that belong at the top of the output, whether or not they got there.
func (r *Report) Names() (names []string) {
	for _, c := range r.Copies {
		dir := path.Dir(c.Path)
		inService := c.SetAside == "" && (c.Kind == Committed || c.Kind == Quarantined)
		if !c.isSystem() && (inService || c.Path != "" && (dir == "." || dir == unverifiedFolder)) {
			names = append(names, c.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// A Copy is one state of one replica.
type Copy struct {
	// Path is its file in the output. It is empty if none could be made.
	Path string `json:"path"`
	Name string `json:"name"`
	Kind Kind   `json:"kind"`
	// Presumed marks an Unpublished copy that is taken for Committed, since its node has no other.
	Presumed bool `json:"presumed,omitempty"`
	// Staged marks an AsFound copy that was being received, and so has its directory's name for its own.
	Staged bool `json:"staged,omitempty"`
	// SetAside is the folder of the node's that held it, unless it was in service.
	SetAside string `json:"set_aside,omitempty"`
	// Forked says that it was set aside because its history may differ from its database's.
	Forked bool `json:"forked,omitempty"`
	// Source is the replica's directory on the node.
	Source string `json:"source"`
	// Group tells a database from an earlier one with its name.
	Group uint64 `json:"group,string"`
	// Origin is the group that a rescue has made this one from, if any.
	Origin uint64 `json:"origin,string,omitempty"`
	// Rescues is how often the replica knows its group to have been rescued in place, by an earlier release.
	Rescues uint64 `json:"rescues,omitempty"`
	// Index and Term are those of the last entry that it holds. A file without a log has no Term,
	// and the Index of its last checkpoint.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// LastIndex and LastTerm are those of the last entry in the replica's log, by which Raft tells
	// who knows more. Where a second copy stands for the rest of the log, they are Index and Term.
	LastIndex uint64 `json:"last_index"`
	LastTerm  uint64 `json:"last_term"`
	// Membership is zero for a file without a log.
	Membership Membership `json:"membership,omitzero"`
	// Size is the database's, in bytes. An empty one has none, whatever its file has.
	Size int64 `json:"size"`
	// Sum is that of its file's pages, so that a choice notices what has befallen it since. Release 0.1.0 gave none.
	Sum uint64 `json:"sum,string,omitempty"`
	// Checksum says whether the file is what the log, or else the page hashes, say it should be.
	Checksum  Verdict `json:"checksum"`
	Integrity Verdict `json:"integrity"`
	// Flaws are the pages that make it fail its checksum, if they are known. Those of a file that was
	// found damaged may be none.
	Flaws *pages.Flaws `json:"flaws,omitempty"`
	// Changes is a file in the output with those in its log, if its own file was of no use. Changed is the last
	// of them up to Index.
	Changes string `json:"changes,omitempty"`
	Changed uint64 `json:"changed,omitempty"`
	// PastKnown says that the directory lists its group, and not as one that another tool may have migrated.
	PastKnown bool `json:"past_known,omitempty"`
	// Suspension is its database's, and SuspensionVersion is higher for a later one.
	Suspension        membership.Suspension `json:"suspension,omitempty"`
	SuspensionVersion uint32                `json:"suspension_version,omitempty"`
	// Problems are the reasons not to trust it.
	Problems []string `json:"problems,omitempty"`

	// Holds are those in a copy of the root database, if they could be read.
	Holds *Holds `json:"holds,omitempty"`
	// Withdrawn are the migrations that such a copy has withdrawn.
	Withdrawn []string `json:"withdrawn,omitempty"`
	// Shards are the groups of the directory's parts, in a copy of the root database.
	Shards []uint64 `json:"shards,omitempty"`
	// NotesPasts is what [Options.NotesPasts] says of such a copy.
	NotesPasts bool `json:"notes_pasts,omitempty"`
	// Listing is what a part of the directory says.
	Listing Listing `json:"listing,omitzero"`

	temp        string        // its file until it has a Path
	version     pages.Version // of that, as a replay left it
	tempChanges string        // its Changes until they have that path
}

// Sound reports whether the copy is exactly the database as of its Index.
func (c *Copy) Sound() bool { return len(c.Problems) == 0 }

// intact reports whether the copy is a state that its database once had, or was about to.
func (c *Copy) intact() bool {
	return c.Index > 0 && c.Checksum == Passed && c.Integrity != Failed && c.Kind != Quarantined
}

func (c *Copy) fault(err error) {
	if err != nil {
		c.Problems = append(c.Problems, err.Error())
	}
}

// A Verdict is the outcome of a check.
type Verdict string

const (
	Unchecked Verdict = "unchecked"
	Passed    Verdict = "ok"
	Failed    Verdict = "failed"
)

// A Kind says which state of a replica a copy is. All but Committed are names of folders.
type Kind string

const (
	// Committed has all that the replica's log knows to be committed.
	Committed Kind = "committed"
	// Unconfirmed also has the whole writes that follow in the log. A replica learns of a commit
	// after the client does, so these may have been acknowledged. They may also have failed.
	Unconfirmed Kind = "unconfirmed"
	// Deleted is a database whose deletion was committed.
	Deleted Kind = "deleted"
	// Unpublished is the first file of a database whose creation was not known to have succeeded,
	// where another has its name.
	Unpublished Kind = "unpublished"
	// Quarantined is a replica that the node had found damaged.
	Quarantined Kind = "quarantined"
	// AsFound is a file as it lay on the disk, without anything from a log.
	AsFound Kind = "as-found"
)

const (
	systemFolder     = "system"     // Flotilla's own databases, which cannot be imported
	unverifiedFolder = "unverified" // those with problems, unless their kind says as much
	suffix           = ".db"
)

func (c *Copy) isSystem() bool { return strings.HasPrefix(c.Name, "_") }

func (c *Copy) isShard() bool { return c.isSystem() && c.Name != rootName }

// folder leaves the top of the output to what can be imported without a second thought.
func (c *Copy) folder() string {
	folder := c.SetAside
	if c.isSystem() {
		folder = path.Join(folder, systemFolder)
	}
	if !c.Sound() && c.Kind != Quarantined && c.Kind != AsFound {
		folder = path.Join(folder, unverifiedFolder)
	}
	if c.Kind != Committed {
		folder = path.Join(folder, string(c.Kind))
	}
	return folder
}
