package faults

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/flotilla-db/flotilla/test/harness"
)

const (
	placeholder = "value-00000000"
	nameSchema  = "CREATE TABLE register AS SELECT '" + placeholder + "' AS value"
	// Clients move on to a new name after this many calls, which keeps Porcupine's search small.
	callsPerName = 40
)

// names is the part of the load that creates, uses and deletes the same few names at once.
type names struct {
	*trial
	template []byte

	mu    sync.Mutex
	made  int
	calls map[string][]nameCall
}

func (n *names) act(rng *rand.Rand) {
	n.mu.Lock()
	name := fmt.Sprint("brief-", n.made/callsPerName)
	n.made++
	n.mu.Unlock()
	verbs := []verb{create, create, remove, write, read, read}
	_ = n.call(n.anyNode(), name, verbs[rng.IntN(len(verbs))])
}

// call makes and records one call. It returns an error unless that got a definite answer.
func (n *names) call(c harness.Client, name string, v verb) (err error) {
	call := nameCall{span: span{call: n.now()}, verb: v}
	call.value = fmt.Sprintf("value-%08d", n.ids.Add(1))
	rejection := http.StatusNotFound
	switch v {
	case create:
		rejection = http.StatusConflict
		err = c.Create(name, bytes.Replace(n.template, []byte(placeholder), []byte(call.value), 1))
	case remove:
		err = c.Delete(name)
	case write:
		_, err = c.Exec(name, "UPDATE register SET value = '"+call.value+"'")
	case read:
		var results []harness.Rows
		if results, err = c.Exec(name, "SELECT max(value) FROM register"); err == nil {
			call.value, _ = results[0][0][0].(string)
		}
	}
	if call.rejected = harness.Status(err) == rejection; call.rejected {
		err = nil
	}
	call.end, call.outcome = n.now(), n.classify(name, err)
	n.count(string(v)+"-name", call.outcome)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls[name] = append(n.calls[name], call)
	return err
}

// allWhole waits until each name so far is free, or has a database with three replicas.
func (n *names) allWhole() {
	n.t.Helper()
	n.mu.Lock()
	used := (n.made + callsPerName - 1) / callsPerName
	n.mu.Unlock()
	each(n.trial, "so have the brief ones", used, func(i int) error {
		if err := n.whole(fmt.Sprint("brief-", i)); harness.Status(err) != http.StatusNotFound {
			return err
		}
		return nil
	})
}

// retire reads each name a last time, whatever state the faults left it in, and deletes it.
func (n *names) retire() {
	n.t.Helper()
	each(n.trial, "every brief name is retired", (n.made+callsPerName-1)/callsPerName,
		func(i int) error {
			name := fmt.Sprint("brief-", i)
			if err := n.call(n.liveNode(), name, read); err != nil {
				return err
			}
			return n.call(n.liveNode(), name, remove)
		})
}
