package elastic

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// A loner is a node with a command line of the test's own.
type loner struct {
	harness.Client
	name, peer string
	process    *os.Process
	log        string
}

func (f *fleet) loner(name string) *loner { return &loner{name: name, peer: f.FreeAddress()} }

func (l *loner) start(t *testing.T, f *fleet, dir string, founders ...string) {
	address := f.FreeAddress()
	l.Client = harness.Client{URL: "http://" + address, Token: f.Token}
	l.log = filepath.Join(t.TempDir(), "log")
	log, err := os.Create(l.log)
	f.must(err)
	defer log.Close()
	cmd := harness.Command(t, "serve", "--name", l.name, "--data", dir, "--http", address,
		"--peer", l.peer, "--secret-file", f.SecretFile, "--init", strings.Join(founders, ","))
	cmd.Stderr = log
	f.must(cmd.Start())
	l.process = cmd.Process
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
}

func (l *loner) String() string { return l.name + "=" + l.peer }

// await returns the first of some texts that the node logs.
func (l *loner) await(f *fleet, texts ...string) (first string) {
	f.Eventually(fmt.Sprint(l.name, " logs one of ", texts), func() error {
		log, _ := os.ReadFile(l.log)
		for _, first = range texts {
			if strings.Contains(string(log), first) {
				return nil
			}
		}
		return errors.New(string(log))
	})
	return first
}

const entered = "member of the cluster"

func TestFoundersDoNotJoinAStrangeCluster(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Secure: true}, 0)
	f.Nodes[0].Kill() // so that nobody objects to a second node of its name
	n2, n3 := "n2="+f.Nodes[1].Peer, "n3="+f.Nodes[2].Peer
	other, namesake := f.loner("b1"), f.loner("n1")
	other.start(t, f, t.TempDir(), other.String(), f.loner("b2").String(), "b3="+f.Nodes[2].Peer)
	namesake.start(t, f, t.TempDir(), namesake.String(), n2, n3)
	for _, l := range []*loner{other, namesake} {
		if l.await(f, entered, "does not know this node") == entered {
			t.Errorf("%s has joined", l)
		}
	}
	var list struct{ Nodes []struct{ Name string } }
	if f.must(f.Nodes[1].Admin(http.MethodGet, "/v1/nodes", nil, &list)); len(list.Nodes) != 3 {
		t.Errorf("the nodes are %v", list.Nodes)
	}
}

func TestAFounderOnADeadMembersAddressIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Secure: true}, 0)
	f.Nodes[2].Kill()
	l := &loner{name: "n3", peer: f.Nodes[2].Peer}
	l.start(t, f, t.TempDir(), f.loner("n1").String(), f.loner("n2").String(), l.String())
	if l.await(f, entered, "does not know this node") == entered {
		t.Errorf("%s has joined", l)
	}
}

func TestNodesThatAllMovedMeetThoughTheirFirstGreetingsAreLost(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Secure: true}, 1)
	var moved []*loner
	var founders []string
	for i, n := range f.Nodes {
		moved = append(moved, f.loner(n.Name))
		founders = append(founders, moved[i].String())
	}
	harness.Stop(f.Nodes...)
	for i, l := range moved {
		l.start(t, f, f.Nodes[i].Dir, founders...)
		l.await(f, entered)
		f.must(l.process.Signal(syscall.SIGSTOP))
	}
	for _, l := range moved {
		f.must(l.process.Signal(syscall.SIGCONT))
	}
	for _, l := range moved {
		f.Eventually(l.name+" finds the database", func() error { return l.Healthy(f.databases[0]) })
	}

	// A founder with an empty disk is still let in.
	moved[0].process.Kill()
	moved[0].process.Wait()
	moved[0].start(t, f, t.TempDir(), founders...)
	moved[0].await(f, entered)
}

// Each founder's --init is as things were when that one moved, so no two are the same.
func TestAnEmptiedFounderReturnsAfterTheFoundersHaveMovedOneByOne(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Secure: true}, 0)
	var founders []string
	for _, n := range f.Nodes {
		founders = append(founders, n.Name+"="+n.Peer)
	}
	var moved []*loner
	var lists [][]string
	for i, n := range f.Nodes[:2] {
		l := f.loner(n.Name)
		founders[i] = l.String()
		moved, lists = append(moved, l), append(lists, slices.Clone(founders))
		harness.Stop(n)
		l.start(t, f, n.Dir, founders...)
		f.Eventually("its new address is listed", func() error {
			var list struct{ Nodes []struct{ Peer string } }
			err := f.Nodes[2].Admin(http.MethodGet, "/v1/nodes", nil, &list)
			if err == nil && !strings.Contains(fmt.Sprint(list), "{"+l.peer+"}") {
				err = fmt.Errorf("the nodes are at %v", list.Nodes)
			}
			return err
		})
	}
	// A disk that is lost while another of three nodes is still starting would take an operator.
	f.Eventually("all three vote", func() error {
		return f.command(f.Nodes[2], "status --token "+f.Token, 0)
	})
	moved[0].process.Kill()
	moved[0].process.Wait()
	moved[0].start(t, f, t.TempDir(), lists[0]...)
	if moved[0].await(f, entered, "does not know this node") != entered {
		t.Error("its own cluster does not know it")
	}
}
