package main

import (
	"bytes"
	"fmt"
	"math/rand"
	"os"
	"strings"
	"time"
)

// docs/reference/guarantees.md lets a node wait for an operator only if it starts just as another machine or disk is lost: alone
// among three, or together with another among more.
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
	n.startedAt = now()
	if loss.node != nil && loss.node != n && now()-loss.at < int64(justAs) {
		loss.started[n] = true
	}
}

// goOnWithout wants every ledger to write through one node's fault. Nodes that had just started may need a confirmation.
func goOnWithout(r *rand.Rand, n *Node, fault string) {
	started, t0 := map[*Node]bool{}, now()
	for _, other := range members() {
		if other != n && t0-other.startedAt < int64(justAs) {
			started[other] = true
		}
	}
	late := awaitWrites(r, justAs)
	if len(late) > 0 {
		confirm(n, started)
		late = awaitWrites(r, 40*time.Second-justAs)
	}
	expect("D71", "", fmt.Sprintf("ledgers with no write in 40 s of %s %s", fault, n.name), strings.Join(late, " "), "")
	fmt.Printf("  D71: the wait for writes took %.1f s, and %d others had just started\n", secs(now()-t0), len(started))
}

// confirmIfAllowed does what status asks for, if the documents allow that wait.
func confirmIfAllowed() { confirm(loss.node, loss.started) }

func confirm(away *Node, started map[*Node]bool) {
	enough := 2
	if len(members()) == 3 {
		enough = 1
	}
	if away == nil || len(started) < enough {
		return
	}
	secret := []string{"--secret-file", work + "/secret", "--max-time", "30s"}
	via := anyNode()
	for via == away {
		via = anyNode()
	}
	t0 := now()
	text, _ := flotilla(via, append([]string{"status"}, secret...)...)
	os.WriteFile(fmt.Sprintf("%s/status-%.0f-%.0f-%s.txt", *out, secs(t0), secs(now()), via.name), []byte(text), 0o644)
	if strings.Contains(text, "node confirm") {
		text, code := flotilla(via, append([]string{"node", "confirm", "--all"}, secret...)...)
		note("confirm %s", away.name)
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
