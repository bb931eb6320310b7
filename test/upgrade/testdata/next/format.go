package format

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
)

// FutureAllowed is set once the node knows its cluster to have the version Future.
var FutureAllowed atomic.Bool

var noted sync.Map

// Note tells the test, once, that something has happened.
func Note(what string) {
	if _, again := noted.LoadOrStore(what, true); !again {
		fmt.Fprintln(os.Stderr, what)
	}
}
