package record

import (
	"encoding/json"

	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/disk"
)

// ChangesFile has what has changed in the topology since File was written. Only large clusters have one.
const ChangesFile = "cluster-changes.json"

const (
	// A topology of up to fewEntries nodes and shards is always written whole, and a larger one once
	// one in changedShare has changed.
	fewEntries, changedShare = 64, 8
)

// A Writer keeps a directory's record up to date. It is not safe for concurrent use.
type Writer struct {
	whole *topology.Topology // what it last wrote to File, if it knows that to be there
}

// Write is durable when it returns.
func (w *Writer) Write(fsys disk.FS, r Record) error {
	if entries := len(r.Topology.Nodes) + len(r.Topology.Shards); w.whole != nil && entries > fewEntries {
		c := r.Topology.After(w.whole.Version)
		// What concerns the whole cluster goes into File, where every build looks for it.
		minor := r.Topology.ClusterVersion == w.whole.ClusterVersion && r.Topology.Root.Group == w.whole.Root.Group &&
			r.Topology.Floor == w.whole.Floor
		if _, err := w.whole.With(c); err == nil && minor && changedShare*(len(c.Nodes)+len(c.Shards)) < entries {
			b, _ := json.Marshal(c) // it holds nothing that can fail
			return disk.WriteFile(fsys, ChangesFile, b)
		}
	}
	w.whole = nil
	if err := Write(fsys, r); err != nil {
		return err
	}
	if !r.Presumed { // which only File can take back
		w.whole = r.Topology
	}
	return nil
}

// withChanges adds ChangesFile to the topology from File, unless it is older or damaged. Without it the
// node is as one that was restored from a copy: it learns the rest from its peers.
func withChanges(fsys disk.FS, t *topology.Topology) *topology.Topology {
	var c topology.Changes
	if b, err := disk.ReadFile(fsys, ChangesFile); err == nil && json.Unmarshal(b, &c) == nil && c.Version > t.Version {
		if next, err := t.With(&c); err == nil && next.Floor == t.Floor {
			return next
		}
	}
	return t
}
