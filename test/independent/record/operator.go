package main

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// insist repeats a command at one of some nodes until it succeeds, for up to two minutes.
func insist(promise string, via []*Node, args ...string) bool {
	text, code := "", -1
	for end := time.Now().Add(2 * time.Minute); code != 0 && time.Now().Before(end); time.Sleep(ms(300)) {
		text, code = flotilla(via[rand.Intn(len(via))], slices.Concat(args, []string{"--timeout", "20s", "--max-time", "60s"})...)
		fmt.Printf("  %s: exit %d: %.400s\n", args[:2], code, strings.Join(strings.Fields(text), " "))
	}
	expect(promise, "", fmt.Sprint(args, ": ", text), fmt.Sprint(code), "0")
	return code == 0
}

// rescueAll records which ledgers have a new id afterwards, since only those may have been rescued.
func rescueAll(via []*Node, args ...string) bool {
	o := newOp("rescue", "")
	ok := insist("D49", via, args...)
	t1 := now()
	o.What = strings.Join(newIDs(), " ")
	record(o)
	fmt.Printf("  by %.1f s, these were rescued: %.200s\n", secs(t1), o.What)
	return ok
}

var ids = map[string]string{}

func newIDs() (names []string) {
	var page struct{ Databases []struct{ Name, ID string } }
	until(&Op{Kind: "list"}, func() bool {
		status, body := request(anyNode(), "GET", "/v1/databases?limit=10000", admin, nil, ms(8000))
		return status == 200 && json.Unmarshal(body, &page) == nil
	})
	for _, d := range page.Databases {
		if ids[d.Name] != d.ID {
			names, ids[d.Name] = append(names, d.Name), d.ID
		}
	}
	return names
}

// loseTwo loses two nodes, and returns their rescue. The second goes once every ledger has written without the first.
// So each acknowledged write is on a disk that is left, and the judge excuses no loss.
func loseTwo(r *rand.Rand, first *Node, others []*Node, fault string) (rescue func()) {
	second, rest := others[0], others[1:]
	if fault == "rescue-restored" {
		first.copyDisk()
		second.copyDisk()
		time.Sleep(ms(500))
	}
	first.kill()
	everyLedgerWrites(fork(r), "D71", "of kill "+first.name, 40*time.Second)
	time.Sleep(ms(2000 + r.Intn(pick(r, 1000, 12000))))
	note("  and %s too", second.name)
	second.kill()
	return func() {
		args := []string{"db", "rescue", "--all", "--accept-data-loss", "--keep-tokens", "--secret-file", work + "/secret"}
		if fault == "rescue-lost" {
			args = append(args, "--lost", first.name+","+second.name, "--lost-are-off")
		} else {
			for _, n := range []*Node{first, second} {
				sh("rm -rf %[2]s; if [ -d %[1]s.old ]; then cp -a %[1]s.old %[2]s; rm -rf %[1]s.old; fi", n.mnt, n.data)
				n.start()
			}
			time.Sleep(ms(r.Intn(1000)))
			ambush(r, second)
			time.Sleep(ms(3000))
		}
		if rescueAll(rest, args...) {
			everyLedgerWrites(fork(r), "D126", "after a rescue", 40*time.Second)
		}
		first.start()
		second.start()
		ambush(r, first)
		awaitHealthy("D51")
	}
}

// joinAndLeave adds a node, and returns its removal, which meets the copies that are on their way to it.
func joinAndLeave(m []*Node) (remove func()) {
	n := newNode(m[0].ip + ":7070," + m[1].ip + ":7070")
	n.leaving.Store(true)
	n.start()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(ms(20)) {
		if status, _ := request(n, "GET", "/readyz", "", nil, time.Second); status == 200 {
			break
		}
	}
	return func() {
		if insist("D69", m, "node", "remove", n.name) {
			select {
			case <-n.done:
				files, _ := filepath.Glob(n.data + "/db/*/ledger*.db")
				expect("D69", "", fmt.Sprint("the exit code of ", n.name, ", which was removed and has ", files), fmt.Sprint(n.code), "0")
			case <-time.After(time.Minute):
				expect("D69", "", n.name+" a minute after its removal", "running", "stopped")
			}
		}
		n.gone.Store(true)
		n.kill()
		sh("umount -l %s; rm %s", n.mnt, n.img)
	}
}

// recoverAll empties the stopped founders, and makes a new cluster from the bucket. Each ledger is read with its old token.
func recoverAll() {
	for _, n := range members() {
		sh("rm -rf %s", n.data)
	}
	found()
	if !awaitHealthy("D150") || !insist("D150", members(), "backup", "recover", "--lost-at", "unknown", "--from", bucketAt(s3Proxy)) {
		return
	}
	each(func(l *Ledger) {
		o := newOp("recovered", l.name)
		s := &Stream{op: o, token: l.token, once: true}
		res := s.run("each", time.Minute, reportSQL(0))[0]
		expect("D150", l.name, "a read after the recovery: "+res.Msg, res.Code, "OK")
		l.saw(o, res, s.t0, s.t1, 0)
		record(o)
	})
}
