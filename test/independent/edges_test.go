package independent

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// quietCluster starts five nodes with no load, and one database that holds the number 1.
func quietCluster(t *testing.T, db string) *client {
	return quietClusterIn(t, runDirectory(t), false, db)
}

func quietClusterIn(t *testing.T, dir string, images bool, db string) *client {
	rec, err := newRecord(filepath.Join(dir, "record.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(rec.close)
	cl := newClient(startCluster(t, program(t, dir), dir, images, rec))
	cl.cluster.await(db+" to be created", func() bool {
		return cl.admin("PUT", "/v1/databases/"+db, nil).Outcome == ok
	})
	if c, _ := cl.run(db, "", "CREATE TABLE t AS SELECT 1 AS x"); c.Outcome != ok {
		t.Fatal(c.Received)
	}
	return cl
}

// holders lists the nodes that have a replica of db, with its leader last.
func (cl *client) holders(db string) (nodes []*node) {
	cl.cluster.await(db+"'s three replicas", func() bool {
		type replica struct{ Node, Role string }
		var about struct{ Replicas []replica }
		json.Unmarshal([]byte(cl.admin("GET", "/v1/databases/"+db, nil).Received), &about)
		nodes = nil
		for _, role := range []string{"follower", "leader"} {
			for _, n := range cl.cluster.nodes() {
				if slices.Contains(about.Replicas, replica{n.name, role}) {
					nodes = append(nodes, n)
				}
			}
		}
		return len(nodes) == 3
	})
	return nodes
}

// TestRefusals asks for what the documents say is refused.
func TestRefusals(t *testing.T) {
	const db = "acme"
	cl := quietCluster(t, db)
	c, holder := cl.cluster, cl.holders(db)[0]

	for _, try := range []struct{ method, path, token, body, code string }{
		{"POST", "/v1/databases/acme/rescue", c.admin, `{"node":"` + holder.name + `"}`, "REFUSED"},
		{"DELETE", "/v1/nodes/" + holder.name, c.admin, "", "REFUSED"},
		{"PUT", "/v1/databases/acme", c.admin, "", "ALREADY_EXISTS"},
		{"PUT", "/v1/databases/Acme", c.admin, "", "BAD_REQUEST"},
		{"PUT", "/v1/databases/torn", c.admin, "SQLite format 3\x00" + strings.Repeat("x", 8176),
			"BAD_REQUEST"},
		{"GET", "/v1/databases/torn", c.admin, "", "NOT_FOUND"},
		{"POST", "/db/unmade/v3/pipeline", c.admin,
			`{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}`, "NOT_FOUND"},
		{"POST", "/db/acme/v3/pipeline", c.admin, strings.Repeat(" ", 32<<20+1), "TOO_LARGE"},
		{"GET", "/v1/databases", "", "", "UNAUTHORIZED"},
		{"GET", "/metrics", "", "", "UNAUTHORIZED"},
		{"GET", "/debug/pprof/", "", "", "UNAUTHORIZED"},
		{"GET", "/v1/databases/acme/export", c.issue(db), "", "FORBIDDEN"},
		{"DELETE", "/v1/databases/acme", c.issue(db), "", "FORBIDDEN"},
	} {
		got := &call{}
		cl.send(got, try.method, try.path, try.token, "", []byte(try.body))
		if got.Code != try.code &&
			(try.code != "TOO_LARGE" || got.Code != "BROKEN") { // while still sending
			t.Errorf("VIOLATION %s %s gets %.200s, not %s", try.method,
				try.path, got.Received, try.code)
		}
	}

	for _, sql := range []string{
		"ATTACH ':memory:' AS other", "VACUUM INTO '" + filepath.Join(c.dir, "escaped") + "'",
		"CREATE TEMP TABLE t (x)", "SELECT load_extension('x')", "PRAGMA writable_schema = ON",
		"PRAGMA schema_version = 1", "CREATE TABLE _flotilla_mine (x)",
	} {
		if got, _ := cl.run(db, "", sql); got.Outcome != refused || got.Code == "NOT_APPLIED" {
			t.Errorf("VIOLATION %s gets %s", sql, got.Received)
		}
	}
	if got, _ := cl.run("_root", "", "SELECT 1"); got.Outcome != refused {
		t.Errorf("VIOLATION a system database answers %s", got.Received)
	}

	brief := c.issue(db, "--ttl", "1s")
	time.Sleep(2 * time.Second)
	expired := &call{DB: db}
	cl.pipeline(expired, brief, "", "", execute("SELECT 1"), closeStream)
	if expired.Code != "UNAUTHORIZED" {
		t.Errorf("VIOLATION an expired token gets %s", expired.Received)
	}

	mustNotServe := func(why string, n *node, flags ...string) {
		ctx, cancel := context.WithTimeout(t.Context(), *patience)
		defer cancel()
		cmd := exec.CommandContext(ctx, c.binary, append([]string{"serve", "--data", n.data(),
			"--http", c.subnet + "99:21080", "--peer", c.subnet + "99:21070",
			"--join", holder.peer}, flags...)...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() <= 0 {
			t.Errorf("VIOLATION a node started %s: %s", why, out)
		}
	}
	n := c.nodes()[4]
	mustNotServe("on a directory in use", n, "--name", n.name, "--secret-file", c.secret)
	c.terminate(n)
	mustNotServe("on another's directory", n, "--name", "other", "--secret-file", c.secret)
	mustNotServe("without a secret", n, "--name", n.name)
}

// TestTwoDisksLost requires a database with one replica left to answer nothing until it is rescued.
func TestTwoDisksLost(t *testing.T) {
	const db = "acme"
	cl := quietCluster(t, db)
	c, holders := cl.cluster, cl.holders(db)
	identical := func() bool { return (&load{client: cl}).verify(db) }
	c.settle()
	c.await(db+" to verify", identical)
	survivor, lost := holders[0], holders[1:]
	c.kill(lost...)
	for _, n := range lost {
		c.wipe(n)
	}
	c.start(lost...)
	c.awaitPage("/healthz", lost...)

	var writes []string // which may be applied later, unless they were refused
	for i, end := 2, time.Now().Add(8*time.Second); time.Now().Before(end); i++ {
		read, _ := cl.run(db, "", "SELECT x FROM t")
		write, _ := cl.run(db, "", fmt.Sprintf("INSERT INTO t VALUES (%d)", i))
		if read.Outcome == ok || write.Outcome == ok || read.Code == "NOT_FOUND" {
			t.Fatalf("VIOLATION one replica answered %s and %s", read.Received, write.Received)
		}
		if write.Outcome == unknown {
			writes = append(writes, fmt.Sprint(i))
		}
	}
	if c.cli(survivor, "status").Run() == nil {
		t.Error("VIOLATION flotilla status sees no risk")
	}

	c.await(db+" to be rescued", func() bool {
		return c.cli(survivor, "db", "rescue", db, "--node", survivor.name,
			"--accept-data-loss").Run() == nil
	})
	var rows [][]value
	c.await(db+" to answer", func() bool {
		var read *call
		read, rows = cl.run(db, "",
			"SELECT x FROM t WHERE x NOT IN ("+strings.Join(writes, ", ")+")")
		return read.Outcome == ok
	})
	if len(rows) != 1 || number(rows[0][0]) != 1 {
		t.Errorf("VIOLATION the rescued database holds %v", rows)
	}
	c.settle()
	c.await(db+" to have three identical replicas", identical)
}

// TestLeaderCutFromItsFollowers leaves a leader its links to the other nodes. Its followers are a
// majority, so the database must go on at every node.
func TestLeaderCutFromItsFollowers(t *testing.T) {
	const db = "acme"
	for name, rest := range map[string]time.Duration{"awake": 0, "asleep": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			cl := quietCluster(t, db)
			c, holders := cl.cluster, cl.holders(db)
			writeEverywhere := func() {
				for _, n := range c.nodes() {
					c.await(db+" to take a write at "+n.name, func() bool {
						write, _ := cl.at(n).run(db, "", "UPDATE t SET x = x + 1")
						return write.Outcome == ok
					})
				}
			}
			writeEverywhere()
			time.Sleep(rest)
			c.net.cut(holders[2:], holders[:2])
			time.Sleep(2 * time.Second) // for the nodes to notice
			writeEverywhere()
		})
	}
}

// TestLeaderHalfHeard cuts a leader's links in one direction. The others must serve its database.
func TestLeaderHalfHeard(t *testing.T) {
	const db = "acme"
	cl := quietCluster(t, db)
	c := cl.cluster
	for name, cut := range map[string]func(leader, followers, others []*node){
		"mute to its followers": func(leader, followers, _ []*node) {
			c.net.mute(leader, followers)
		},
		"deaf to its followers": func(leader, followers, _ []*node) {
			c.net.mute(followers, leader)
		},
		"mute to all": func(leader, _, others []*node) { c.net.mute(leader, others) },
		"deaf to all": func(leader, _, others []*node) { c.net.mute(others, leader) },
	} {
		writeAt := func(nodes []*node) {
			for _, n := range nodes {
				c.await(db+" to take a write at "+n.name+", with its leader "+name, func() bool {
					write, _ := cl.at(n).run(db, "", "UPDATE t SET x = x + 1")
					return write.Outcome == ok
				})
			}
		}
		writeAt(c.nodes())
		holders := cl.holders(db)
		others := slices.DeleteFunc(c.nodes(), func(n *node) bool { return n == holders[2] })
		cut(holders[2:], holders[:2], others)
		time.Sleep(2 * time.Second) // for the nodes to notice
		writeAt(others)
		c.net.heal(true)
		c.settle()
	}
}
