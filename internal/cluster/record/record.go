// Package record owns what a node keeps on disk about its cluster: whose directory this is, and the
// last topology that it saw. With it a restart needs no other node, and the whole cluster can start
// cold. Rot neither changes what it says nor keeps the node from starting.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// File is its name in the data directory.
const File = "cluster.json"

// Record is what the file says.
type Record struct {
	Node string
	// Secret is the fingerprint of the cluster's secret, or empty if it is insecure.
	Secret string
	// Topology is nil if the node has no cluster, as far as it knows.
	Topology *topology.Topology
	// Presumed says that the node was blank, and was taken for the member of its name without the root's word.
	Presumed bool
}

// Cluster returns the cluster's id, or "".
func (r Record) Cluster() string {
	if r.Topology == nil {
		return ""
	}
	return r.Topology.Cluster
}

// recordJSON is the file. Its format is that of the topology, which the checksum covers, so that
// an unknown one can be told from rot.
type recordJSON struct {
	Node     string          `json:"node"`
	Secret   string          `json:"secret_fingerprint,omitempty"`
	Checksum uint32          `json:"checksum"` // of the node, the secret and the topology
	Topology json.RawMessage `json:"topology"`
	Presumed bool            `json:"presumed,omitempty"`
}

func (r *recordJSON) sum() uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(r.Node+r.Secret)), crc32.IEEETable, r.Topology)
}

// Read reads a data directory's record, and refuses the directory of another node. It
// returns an empty one if there is none, or a damaged one: the node then asks its peers. One that is
// intact and not understood is disk.ErrUnknownFormat.
func Read(fsys disk.FS, node string, log *slog.Logger) (Record, error) {
	b, err := disk.ReadFile(fsys, File)
	if errors.Is(err, fs.ErrNotExist) {
		return Record{}, nil
	}
	if disk.BadSector(err, func() error { _, err := disk.ReadFile(fsys, File); return err }) {
		b = nil
	} else if err != nil {
		return Record{}, err
	}
	var r recordJSON
	err = json.Unmarshal(b, &r)
	switch {
	case err != nil || r.Checksum != r.sum() || r.Node == "":
		log.Warn("the record of the cluster is damaged; asking peers", "file", File)
		return Record{}, nil
	case r.Node != node:
		return Record{}, fmt.Errorf("the data directory belongs to node %q, not %q", r.Node, node)
	}
	t, err := topology.Decode(r.Topology)
	if err != nil {
		return Record{}, fmt.Errorf("%s is intact, but %w: %w", File, disk.ErrUnknownFormat, err)
	}
	return Record{r.Node, r.Secret, withChanges(fsys, t), r.Presumed}, nil
}

// Write is durable when it returns. For the first founder that is the moment of founding:
// without the sync, a power loss would leave it blank and free to found again.
func Write(fsys disk.FS, record Record) error {
	r := recordJSON{Node: record.Node, Secret: record.Secret, Topology: record.Topology.Encode(), Presumed: record.Presumed}
	r.Checksum = r.sum()
	b, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return disk.WriteFile(fsys, File, b)
}
