package cluster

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

const recordFile = "cluster.json"

// Record is what a node keeps about its cluster: whose directory this is, and the last topology
// that it saw. With it a restart needs no other node, and the whole cluster can start cold.
type Record struct{ topology *topology.Topology }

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

// ReadRecord reads a data directory's record, and refuses the directory of another node. It
// returns nil if there is none, or a damaged one: the node then asks its peers.
func ReadRecord(fsys disk.FS, node string, log *slog.Logger) (*Record, error) {
	b, err := disk.ReadFile(fsys, recordFile)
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
		log.Warn("the record of the cluster is damaged; asking peers", "file", recordFile)
		return nil, nil
	case r.Node != node:
		return nil, fmt.Errorf("the data directory belongs to node %q, not %q", r.Node, node)
	}
	t, err := topology.Decode(r.Topology)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", recordFile, err)
	}
	return &Record{t}, nil
}

// writeRecord is durable when it returns. For the first founder that is the moment of founding:
// without the sync, a power loss would leave it blank and free to found again.
func writeRecord(fsys disk.FS, node string, t *topology.Topology) error {
	r := recordJSON{Node: node, Topology: t.Encode()}
	r.Checksum = r.sum()
	b, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return disk.WriteFile(fsys, recordFile, b)
}
