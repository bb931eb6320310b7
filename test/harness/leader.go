package harness

import "fmt"

// LeaderOf waits until the first node knows of a database's leader.
func (c *Cluster) LeaderOf(database string) (leader *Node) {
	c.t.Helper()
	c.Eventually(database+" has a leader", func() error {
		d, err := c.Nodes[0].Describe(database)
		if err != nil || d.Leader == "" {
			return fmt.Errorf("%+v, %v", d, err)
		}
		leader = c.Node(d.Leader)
		return nil
	})
	return leader
}
