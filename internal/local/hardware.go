package local

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/local/volume"
	"github.com/flotilla-db/flotilla/internal/units"
)

// Hardware is what each node is given. A zero field is no limit.
type Hardware struct {
	Memory   int64 // bytes, page cache included
	Disk     volume.Limits
	DiskSize int64 // 0: no disk of its own, so it shares this machine's
}

// Reference is a small cloud machine with the default volume, on a good day.
var Reference = Hardware{
	Memory: 3 << 30,
	Disk: volume.Limits{
		Operations: 3000, Bytes: 125 << 20,
		ReadLatency: 700 * time.Microsecond, WriteLatency: time.Millisecond,
	},
}

// OwnDisk reports whether each node has a modelled disk.
func (h Hardware) OwnDisk() bool { return h.DiskSize > 0 }

// Conditions returns what must be said beside a figure measured on it, with the data under dir.
func (h Hardware) Conditions(dir string) (notes []string) {
	if h.Memory != 0 {
		notes = append(notes, fmt.Sprintf("%d MiB of memory each", h.Memory>>20))
	}
	var limits []string
	limit := func(set bool, format string, value any) {
		if set {
			limits = append(limits, fmt.Sprintf(format, value))
		}
	}
	limit(h.Disk.Operations > 0, "%d operations/s", h.Disk.Operations)
	limit(h.Disk.Bytes > 0, "%v/s", units.Bytes(h.Disk.Bytes))
	limit(h.Disk.ReadLatency > 0, "%v a read", h.Disk.ReadLatency)
	limit(h.Disk.WriteLatency > 0, "%v a write", h.Disk.WriteLatency)
	if h.OwnDisk() {
		limit(true, "%v", units.Bytes(h.DiskSize))
		notes = append(notes, "modelled disks of "+strings.Join(limits, ", "))
	} else if inMemory(dir) {
		notes = append(notes, "data in memory, so syncs are free")
	}
	return notes
}

// HardwareFlags are a command line's choice of Hardware.
type HardwareFlags struct {
	given     Hardware
	reference bool
}

// Bind adds the flags to a command line.
func (c *HardwareFlags) Bind(f *pflag.FlagSet) {
	h := &c.given
	// Shows what a fast disk hides: month end once stalled for 40 s at these limits, and no run
	// without them had shown it. Off because it needs root, and keeps the disks in memory. Turn it
	// on for any figure that is to hold in a cloud. See journal/decisions/reference-nodes.md.
	f.BoolVar(&c.reference, "reference", false,
		"reference nodes: --memory 3GiB --disk-operations 3000 --disk-bytes 125MiB "+
			"--disk-read-latency 0.7ms --disk-write-latency 1ms, unless those are given")
	f.Var((*units.Bytes)(&h.Memory), "memory", "limit each node's memory, page cache included")
	f.IntVar(&h.Disk.Operations, "disk-operations", 0,
		"give each node a disk that does so many reads and writes a second, together")
	f.Var((*units.Bytes)(&h.Disk.Bytes), "disk-bytes", "and reads and writes so much a second")
	f.DurationVar(&h.Disk.ReadLatency, "disk-read-latency", 0, "and takes so long for a read")
	f.DurationVar(&h.Disk.WriteLatency, "disk-write-latency", 0, "and so long for a write")
	f.Var((*units.Bytes)(&h.DiskSize), "disk-size",
		"and holds so much, in this machine's memory (default: the node's rows and 10GiB)")
}

// Hardware returns the choice, for nodes that each start with so many bytes of data.
func (c *HardwareFlags) Hardware(data int64) (Hardware, error) {
	h, d := c.given, &c.given.Disk
	if d.Operations < 0 || d.ReadLatency < 0 || d.WriteLatency < 0 {
		return h, errors.New("a disk's operations and latencies cannot be negative")
	}
	if r := Reference; c.reference {
		h.Memory = cmp.Or(h.Memory, r.Memory)
		h.Disk = volume.Limits{
			Operations: cmp.Or(d.Operations, r.Disk.Operations),
			Bytes:      cmp.Or(d.Bytes, r.Disk.Bytes),

			ReadLatency:  cmp.Or(d.ReadLatency, r.Disk.ReadLatency),
			WriteLatency: cmp.Or(d.WriteLatency, r.Disk.WriteLatency),
		}
	}
	if h.Disk != (volume.Limits{}) {
		// For a log, the space that a node keeps free, and the rows that twenty minutes add.
		const room = 10 << 30
		h.DiskSize = cmp.Or(h.DiskSize, (data+room)>>20<<20)
	}
	return h, nil
}
