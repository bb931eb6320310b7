package security

import (
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// One node has missed the revocation, another has lost it with its disk, and the third is down.
func TestADiskThatForgotARevocationIsNoWitness(t *testing.T) {
	for name, forget := range map[string]func(n *harness.Node, old string){
		"restored": (*harness.Node).Restore,
		"emptied":  func(n *harness.Node, _ string) { n.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Nodes: 3, Secure: true})
			absent, forgetful, witness, leaked := c.Nodes[0], c.Nodes[1], c.Nodes[2], issueAdmin(t, c)
			old := forgetful.Copy()
			absent.Kill()
			c.Eventually("the revocation", func() error {
				return witness.Admin("DELETE", "/v1/tokens/"+leaked.ID, nil, nil)
			})
			harness.Kill(forgetful, witness)
			forget(forgetful, old)
			absent.Start()
			forgetful.Start()
			for _, n := range c.Nodes[:2] {
				c.Eventually("the two hear each other", func() error { return n.Admin("GET", "/v1/nodes", nil, nil) })
				expectNothingServed(t, n, leaked.Token)
			}
		})
	}
}
