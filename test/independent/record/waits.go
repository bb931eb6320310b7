package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// docs/reference/guarantees.md lets a node wait for an operator only if it starts just as another machine or disk is lost: alone
// among three, or together with another among more. Every machine returns here, so only an emptied disk can cause that.
// Any other wait counts as a failure, and no confirmation excuses a wrong answer.

// justAs is how long the others may take to go on without a lost disk: the documented 10 s, and some slack.
const justAs = 15 * time.Second

// loss is that of the last disk to be emptied, until the cluster is healthy again. Only the nemesis uses it.
var loss struct {
	node    *Node
	at      int64
	started map[*Node]bool // the others that started about then, or were down then
}

func (n *Node) empty() {
	sh("rm -rf %s", n.data)
	loss.node, loss.at, loss.started = n, now(), map[*Node]bool{}
	for _, other := range members() {
		if other != n && !other.running() {
			loss.started[other] = true
		}
	}
}

func (n *Node) noteStart() {
	if loss.node != nil && loss.node != n && now()-loss.at < int64(justAs) {
		loss.started[n] = true
	}
}

// anyStarting reports whether a node has yet to say that it is ready. A fault just then may have it wait for that to end.
func anyStarting() bool {
	return slices.ContainsFunc(members(), func(n *Node) bool {
		status, _ := request(n, "GET", "/readyz", "", nil, time.Second)
		return status != 200
	})
}

// confirmIfAllowed does what status asks for, if the documents allow that wait.
func confirmIfAllowed() {
	enough := 2
	if len(members()) == 3 {
		enough = 1
	}
	if loss.node == nil || len(loss.started) < enough {
		return
	}
	secret := []string{"--secret-file", work + "/secret", "--timeout", "5s", "--max-time", "20s"}
	via := anyNode()
	if text, _ := flotilla(via, append([]string{"status"}, secret...)...); strings.Contains(text, "node confirm") {
		text, code := flotilla(via, append([]string{"node", "confirm", "--all"}, secret...)...)
		note("confirm %s", loss.node.name)
		fmt.Printf("  exit %d: %s\n", code, strings.TrimSpace(text))
	}
}

// awaitFirstLine keeps a signal from a process that cannot catch it yet, which is a known issue.
func (n *Node) awaitFirstLine() {
	for ; n.running(); time.Sleep(ms(10)) {
		if log, _ := os.ReadFile(*out + "/" + n.name + ".log"); bytes.LastIndex(log, []byte("msg=")) > bytes.LastIndex(log, []byte("---- ")) {
			return
		}
	}
}
