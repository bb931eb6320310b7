package independent

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
)

// unmigrated is what the import of a file with tables must say, once the cluster has migrations.
const unmigrated = "?applied_through=none"

const (
	namePrefix   = "name-"
	blankMark    = "MARK-00000000000"
	callsPerName = 40 // few enough for Porcupine to try every order of the unknown ones
)

// names creates, uses and deletes the same few databases all at once. Each holds one mark, and no
// mark is used twice, so a deleted database that returns is recognised.
type names struct {
	*load
	seed  []byte
	calls atomic.Int64
}

func newNames(l *load) *names {
	schema := "CREATE TABLE mark (now, was); INSERT INTO mark VALUES ('" + blankMark + "', '')"
	return &names{load: l, seed: l.sqliteFile("name.seed", schema)}
}

func (n *names) all() (all []string) {
	for i := range n.calls.Load()/callsPerName + 1 {
		all = append(all, fmt.Sprint(namePrefix, i))
	}
	return all
}

func (n *names) step() {
	i := n.calls.Add(1)
	c := &call{DB: fmt.Sprint(namePrefix, i/callsPerName)}
	mark := fmt.Sprintf("MARK-%011d", i)
	time.Sleep(rand.N(300 * time.Millisecond)) // so that they collide
	switch rand.IntN(7) {
	case 0, 1:
		c.Kind, c.Put = "create", mark
		file := bytes.Replace(n.seed, []byte(blankMark), []byte(mark), 1)
		n.send(c, "PUT", "/v1/databases/"+c.DB+unmigrated, n.cluster.admin, "", file)
		n.rec.add(c)
	case 2:
		c.Kind = "delete"
		n.send(c, "DELETE", "/v1/databases/"+c.DB, n.cluster.admin, "", nil)
		n.rec.add(c)
	case 3, 4:
		c.Kind, c.Put = "swap", mark
		n.ask(c, "UPDATE mark SET was = now, now = '"+mark+"' RETURNING was")
	default:
		n.look(c.DB)
	}
}

func (n *names) look(name string) *call {
	return n.ask(&call{DB: name, Kind: "look"}, "SELECT now FROM mark")
}

func (n *names) ask(c *call, sql string) *call {
	if a := n.pipeline(c, n.cluster.admin, "", "", execute(sql), closeStream); len(a.rows) == 1 {
		c.Got = a.rows[0][0].Value
	}
	n.rec.add(c)
	return c
}

type nameCall struct {
	call
	shared bool // a delete that overlaps another, so that both may succeed
}

// nameModel's state is the mark, or "" while there is no such database. A call of unknown outcome
// never ends, so it can be put last if it did nothing.
var nameModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		mark, c := state.(string), input.(nameCall)
		exists, unsure := mark != "", c.Outcome == unknown
		switch {
		case c.Code == "NOT_FOUND":
			return !exists, mark
		case c.Code == "ALREADY_EXISTS":
			return exists, mark
		case c.Kind == "create" && !exists:
			return true, c.Put
		case c.Kind == "delete":
			return exists || unsure || c.shared, ""
		case c.Kind == "swap" && exists:
			return unsure || c.Got == mark, c.Put
		case c.Kind == "look":
			return exists && c.Got == mark, mark
		}
		return unsure, mark
	},
}

// implies reports whether both calls got 404, and inner ran within outer. Wherever inner fits in an
// order, outer fits beside it. Left in, dozens of such calls would make the search endless.
func implies(inner, outer call) bool {
	return inner.Code == "NOT_FOUND" && outer.Code == "NOT_FOUND" &&
		outer.Start < inner.Start && inner.End < outer.End
}

func checkName(name string, calls []call) []string {
	var history []porcupine.Operation
	end := func(c call) time.Duration {
		if c.Outcome == unknown {
			return math.MaxInt64
		}
		return c.End
	}
	for i, c := range calls {
		informs := c.Outcome == ok || c.Code == "NOT_FOUND" || c.Code == "ALREADY_EXISTS"
		if !informs && (c.Outcome == refused || c.Kind == "look") {
			continue
		}
		if slices.ContainsFunc(calls, func(d call) bool { return implies(d, c) }) {
			continue
		}
		in := nameCall{call: c}
		for j, d := range calls {
			if i != j && d.Kind == "delete" && d.Outcome != refused &&
				d.Start <= end(c) && c.Start <= end(d) {
				in.shared = true
			}
		}
		history = append(history,
			porcupine.Operation{Input: in, Call: int64(c.Start), Return: int64(end(c))})
	}
	got := porcupine.CheckOperationsTimeout(nameModel, history, time.Minute)
	if got != porcupine.Ok {
		return []string{fmt.Sprintf("names: %s: no order of its calls explains them (%s)",
			name, got)}
	}
	return nil
}
