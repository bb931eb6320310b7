package witness

import (
	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// Disk is one incarnation of a node.
type Disk struct {
	Node        string
	Incarnation uint64
}

// A Mark records that an operator let a disk start without its check.
type Mark struct {
	// Standing names the boot that was let start, and the position that it started from.
	Standing
	// Shared says that another disk has kept what that boot went on to do.
	Shared bool
}

// A Declaration is what a disk tells of itself beside its standing. Any change moves the standing,
// and witnesses store the two together.
type Declaration struct {
	Keepers []Disk
	// Marks are its own, oldest first.
	Marks []Mark
	// Predecessors is how far the node's other disks have been seen to get.
	Predecessors Sightings
}

// Append encodes the declaration.
func (c Declaration) Append(b []byte) []byte {
	return c.Predecessors.Append(AppendMarks(AppendDisks(codec.AppendUints(b, format.Declaration), c.Keepers), c.Marks))
}

// DecodeDeclaration reads what Append wrote.
func DecodeDeclaration(d *codec.Decoder) Declaration {
	if old := *d; old.Uint() == format.DeclarationWithoutPredecessors {
		*d = old
		return Declaration{Keepers: DecodeDisks(d), Marks: DecodeMarks(d)}
	}
	d.ExpectFormat(format.Declaration)
	return Declaration{DecodeDisks(d), DecodeMarks(d), DecodeSightings(d)}
}

// AppendDisks encodes a list of them.
func AppendDisks(b []byte, disks []Disk) []byte {
	b = codec.AppendUints(b, uint64(len(disks)))
	for _, disk := range disks {
		b = codec.AppendUints(codec.AppendBytes(b, disk.Node), disk.Incarnation)
	}
	return b
}

// DecodeDisks reads what AppendDisks wrote.
func DecodeDisks(d *codec.Decoder) (disks []Disk) {
	for range d.Count() {
		disks = append(disks, Disk{d.Text(), d.Uint()})
	}
	return disks
}

// AppendMarks encodes a list of them.
func AppendMarks(b []byte, marks []Mark) []byte {
	b = codec.AppendUints(b, uint64(len(marks)))
	for _, m := range marks {
		b = codec.AppendUints(m.Append(b), codec.Bit(m.Shared))
	}
	return b
}

// DecodeMarks reads what AppendMarks wrote.
func DecodeMarks(d *codec.Decoder) (marks []Mark) {
	for range d.Count() {
		marks = append(marks, Mark{DecodeStanding(d), d.Bool()})
	}
	return marks
}
