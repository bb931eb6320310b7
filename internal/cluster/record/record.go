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

// recordJSON is the file. Its format is that of the topology, which the checksum covers, so that
// an unknown one can be told from rot.
type recordJSON struct {
	Node     string          `json:"node"`
	Checksum uint32          `json:"checksum"` // of Node and Topology
	Topology json.RawMessage `json:"topology"`
}

func (r *recordJSON) sum() uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(r.Node)), crc32.IEEETable, r.Topology)
}

// Read reads a data directory's record, and refuses the directory of another node. It
// returns nil if there is none, or a damaged one: the node then asks its peers. One that is intact
// and not understood is disk.ErrUnknownFormat.
func Read(fsys disk.FS, node string, log *slog.Logger) (*topology.Topology, error) {
	b, err := disk.ReadFile(fsys, File)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var r recordJSON
	err = json.Unmarshal(b, &r)
	switch {
	case err != nil || r.Checksum != r.sum() || r.Node == "":
		log.Warn("the record of the cluster is damaged; asking peers", "file", File)
		return nil, nil
	case r.Node != node:
		return nil, fmt.Errorf("the data directory belongs to node %q, not %q", r.Node, node)
	}
	t, err := topology.Decode(r.Topology)
	if err != nil {
		return nil, fmt.Errorf("%s is intact, but %w: %w", File, disk.ErrUnknownFormat, err)
	}
	return t, nil
}

// Write is durable when it returns. For the first founder that is the moment of founding:
// without the sync, a power loss would leave it blank and free to found again.
func Write(fsys disk.FS, node string, t *topology.Topology) error {
	r := recordJSON{Node: node, Topology: t.Encode()}
	r.Checksum = r.sum()
	b, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return disk.WriteFile(fsys, File, b)
}
