package faults

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/test/harness"
)

// finish requires that the cluster recovers fully, then stops it and judges the whole trial.
func (tr *trial) finish() {
	tr.t.Helper()
	tr.WaitReady()
	tr.allWritable()
	tr.work()
	tr.judge()
}

// quiesce stops the load, and waits until all replicas have all that it wrote.
func (tr *trial) quiesce() {
	tr.t.Helper()
	tr.stopLoad()
	tr.names.retire()
	tr.eachLedger("all are level and identical", func(l *ledger) error {
		if err := l.read(tr.liveNode()); err != nil {
			return err
		}
		return tr.liveNode().Healthy(l.name)
	})
}

func (tr *trial) judge() {
	tr.t.Helper()
	tr.quiesce()
	harness.Stop(tr.Nodes...)

	files := map[string][]string{}
	for _, n := range tr.Nodes {
		for name, paths := range n.Replicas() {
			if files[name] = append(files[name], paths...); len(paths) > 1 {
				tr.violation("%s has several files for one database: %v", n, paths)
			}
		}
	}
	for _, l := range tr.ledgers {
		ids, err := readReplicas(files[l.name])
		if err == nil {
			err = checkLedger(l.calls, ids)
		}
		if err != nil {
			tr.violation("%s: %v", l.name, err)
		}
	}
	for name, calls := range tr.names.calls {
		if err := checkName(calls); err != nil {
			tr.violation("%s: %v", name, err)
		}
	}
	tr.summarize()
}

// readReplicas compares a database's files, and reads its entries with the stock sqlite3 program.
func readReplicas(paths []string) (ids []int64, err error) {
	if len(paths) < 3 {
		return nil, fmt.Errorf("only these replicas are on disk: %v", paths)
	}
	var first []byte
	for i, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			first = file
		} else if !bytes.Equal(file, first) {
			return nil, fmt.Errorf("%s differs from %s", path, paths[0])
		}
	}
	out, err := exec.Command("sqlite3", "-readonly", paths[0],
		"PRAGMA integrity_check", readSQL, "SELECT id FROM entries ORDER BY place").CombinedOutput()
	lines := strings.Fields(string(out))
	if err != nil || len(lines) < 2 || lines[0] != "ok" {
		return nil, fmt.Errorf("sqlite3 %s: %v: %.500s", paths[0], err, out)
	}
	var state ledgerState
	for _, line := range lines[2:] {
		id, err := strconv.ParseInt(line, 10, 64)
		if err != nil {
			return nil, err
		}
		ids, state = append(ids, id), state.after(id)
	}
	if want := fmt.Sprintf("%d|%d|1", state.length, state.chain); lines[1] != want {
		return nil, fmt.Errorf("%s is not atomic: %s, not %s", paths[0], lines[1], want)
	}
	return ids, nil
}

// summarize says what the trial covered.
func (tr *trial) summarize() {
	tr.t.Helper()
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(tr.counts)) {
		parts = append(parts, fmt.Sprint(kind, " ", tr.counts[kind]))
	}
	tr.note("checked: %s", strings.Join(parts, ", "))
}
