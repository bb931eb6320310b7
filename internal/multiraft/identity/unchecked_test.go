package identity

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

func (c *cell) fail(letters string) {
	for _, letter := range letters {
		c.nodes[string(letter)].down = true
	}
}

// Three of five fail and c returns. It may be a restored disk that has forgotten its refusal of a and b.
func TestAPairSaysThatItWaitsUntilAThirdIsAdmitted(t *testing.T) {
	for name, admit := range map[string]func(*cell){
		"a fourth returns, and both trust their disks": func(c *cell) {
			c.nodes["c"].TrustDisks()
			c.restart("d").TrustDisks()
		},
		"a fourth returns, and is confirmed": func(c *cell) { c.restart("d").Confirm() },
		"both others return": func(c *cell) {
			c.restart("d")
			c.restart("e")
		},
		"the third is confirmed": func(c *cell) { c.nodes["c"].Confirm() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, "abcde")
			a := c.nodes["a"]
			c.fail("cde")
			position, echo := a.promise(), a.AskEcho()
			c.run(2 * shortFor)
			c.restart("c")
			for passed := time.Duration(0); passed < 2*shortAfter; passed += loop.Tick {
				if c.run(loop.Tick); nodesOf(a.Awaited()) != "cde" || a.Counted() >= position || a.Echoed() >= echo {
					t.Fatalf("after %v it awaits %v, and has counted %d of %d", passed, a.Awaited(), a.Counted(), position)
				}
			}
			admit(c)
			if c.run(2 * askFor); a.Awaited() != nil || a.Counted() < position || a.Echoed() < echo {
				t.Errorf("it still awaits %v, and has counted %d of %d", a.Awaited(), a.Counted(), position)
			}
		})
	}
}

// The list that a declares needs one keeper, but the one in force needs two.
func TestAnUncheckedKeeperPutsNoShorterListInForce(t *testing.T) {
	c := newCell(t, "abcde")
	a := c.nodes["a"]
	c.fail("cde")
	c.run(shortAfter + time.Second)
	c.nodes["c"].down, c.nodes["c"].stalled = false, true // it echoes, but never syncs the new list
	for passed := time.Duration(0); len(a.Keepers()) > 2 && passed < 2*shortAfter; passed += loop.Tick {
		c.run(loop.Tick)
	}
	c.wantKeepers(a, "bc")
	third, position := c.restart("c"), a.promise()
	if c.run(shortAfter); third.Admitted() || a.Counted() >= position {
		t.Errorf("c is admitted: %v; a has counted %d of %d", third.Admitted(), a.Counted(), position)
	}
}
