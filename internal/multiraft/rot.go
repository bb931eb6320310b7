package multiraft

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// The log checks each entry's data apart from all else that it holds. If only such data has rotted,
// the node has forgotten no vote, no other group's entry and nothing that it has witnessed, and so
// keeps its identity. The one replica that cannot read its entries never votes or acknowledges again:
// it is set aside, and its group gives the node a new one, as a learner.

// metaRotted begins the key of the replica of a group that has rotted here. The node answers that it
// cannot be given that one again.
const metaRotted = "rotted/"

func rottedKey(group uint64) string { return metaRotted + strconv.FormatUint(group, 10) }

// rotAway takes a replica that cannot read its entries out of service.
func (g *group) rotAway(why error) {
	if g.rot != nil || g.state > broken {
		return
	}
	g.n.loop.Logger.Warn("the log is damaged in one database's entries; that replica will be rebuilt. "+
		"Check the disk", "database", g.config.Name, "why", why)
	g.n.logDamage++
	g.rot, g.n.rotted[g.id] = why, g.replica
	// This is durable no later than the end of its stream.
	g.n.wal.SetMeta(rottedKey(g.id), codec.AppendUints(nil, g.replica))
	if g.state != broken {
		g.breakDown()
	}
}

// setRottenAside waits until the node is admitted, since until then it moves no file.
func (n *node) setRottenAside() {
	for _, g := range n.broken {
		if g.rot != nil && g.state == broken && n.serving() {
			g.setAside(fmt.Sprintf("its entries in the node's log were damaged: %v", g.rot), nil)
		}
	}
}

// loadRot follows the loading of the replicas. A record is kept for as long as the copy is.
func (n *node) loadRot(log *raftlog.Log) error {
	for _, key := range log.MetaKeys() {
		id, ok := strings.CutPrefix(key, metaRotted)
		if !ok {
			continue
		}
		group, err := strconv.ParseUint(id, 10, 64)
		d := codec.NewDecoder(log.Meta(key))
		replica := d.Uint()
		if err != nil || d.Err() != nil {
			return fmt.Errorf("the log's record %s: %w", key, codec.ErrVersion)
		}
		kept := func(c datadir.Copy) bool { return c.Group == group && c.Replica == replica }
		if n.rotted[group] = replica; n.group(group) != nil || !slices.ContainsFunc(n.files.Aside.Copies(), kept) {
			n.forgetRot(group)
		}
	}
	for _, stream := range log.Streams() {
		if why := stream.Rot(); why != nil {
			n.groups[stream.Group()].rotAway(why)
		}
	}
	return nil
}

func (n *node) forgetRot(group uint64) {
	if _, ok := n.rotted[group]; ok {
		delete(n.rotted, group)
		n.wal.SetMeta(rottedKey(group), nil)
	}
}
