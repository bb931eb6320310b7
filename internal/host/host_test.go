package host_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/machine/porttest"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/transport"
)

// These tests cover what the simulator cannot: Host, with goroutines and sockets.

const group = 7

type node struct {
	name, addr string
	fs         disk.FS
	transport  *transport.Transport
	host       *host.Host
}

type cluster struct {
	t     *testing.T
	nodes []*node
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCluster(t *testing.T, size int, file []byte) *cluster {
	c := &cluster{t: t}
	for i := range size {
		c.nodes = append(c.nodes, &node{name: fmt.Sprint("n", i), addr: porttest.Reserve(t, "127.0.0.1")})
		c.start(c.nodes[i])
	}
	t.Cleanup(func() { c.stop(c.nodes...) })
	config := multiraft.Config{Name: "books"}
	for i, n := range c.nodes[:3] {
		config.Members = append(config.Members, multiraft.Member{
			Replica: uint64(i + 1), Node: n.name, Incarnation: n.host.Incarnation(),
		})
	}
	for i := 2; i >= 0; i-- {
		check(t, c.nodes[i].host.Found(t.Context(), group, config, bytes.NewReader(file), i == 0))
	}
	return c
}

func (c *cluster) start(n *node) {
	var err error
	if n.fs == nil {
		n.fs, err = disk.NewOS(c.t.TempDir())
		check(c.t, err)
	}
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.name)
	n.transport, err = transport.Listen(
		transport.Options{Name: n.name, Listen: n.addr, Logger: logger})
	check(c.t, err)
	n.addr = n.transport.Advertised()
	n.transport.SetCluster("test")
	for _, other := range c.nodes {
		n.transport.SetAddress(other.name, other.addr)
		other.transport.SetAddress(n.name, n.addr)
	}
	n.host, err = host.Open(host.Options{
		Name: n.name, FS: n.fs, Transport: n.transport, LogLimit: 32 << 20, Logger: logger,
	})
	check(c.t, err)
	n.host.Subscribe(multiraft.Events{Broken: func(_ uint64, err error) { c.t.Error(err) }})
	n.host.Start(func() {})
	if n.name != "n1" {
		n.host.BorrowLinks()
	}
}

// stop ends some nodes at once, since the last of a stop in turn has no peer to vouch for its files.
func (c *cluster) stop(nodes ...*node) {
	errs := make([]error, len(nodes))
	var stops sync.WaitGroup
	for i, n := range nodes {
		stops.Go(func() {
			errs[i] = n.host.Close()
			n.transport.Close()
		})
	}
	stops.Wait()
	check(c.t, errors.Join(errs...))
}

// retry calls try on each node in turn until it succeeds.
func (c *cluster) retry(what string, try func(*node) error) {
	c.t.Helper()
	var errs []error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		errs = errs[:0]
		for _, n := range c.nodes {
			err := try(n)
			if err == nil {
				return
			}
			errs = append(errs, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	c.t.Fatalf("%s: %v", what, errors.Join(errs...))
}

func (c *cluster) write(data []byte, offset int64) {
	c.t.Helper()
	c.retry("write", func(n *node) error {
		done := make(chan error, 1)
		n.host.Lead(group, nil, func(proposer *multiraft.Proposer, err error) {
			if err != nil {
				done <- err
				return
			}
			go func() {
				defer proposer.Release()
				if _, err := proposer.Head().WriteAt(data, offset); err != nil {
					done <- err
					return
				}
				proposer.Commit(proposer.Head().Seal(), func(err error) { done <- err })
			}()
		})
		return <-done
	})
}

// expect checks the group's content, and that the given nodes all have it.
func (c *cluster) expect(want []byte, holders ...*node) {
	c.t.Helper()
	ctx := context.Background()
	c.retry("export", func(n *node) error {
		snapshot, err := n.host.Export(ctx, group)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		got, err := io.ReadAll(io.NewSectionReader(snapshot, 0, snapshot.Size()))
		if err == nil && !bytes.Equal(got, want) {
			c.t.Fatal("the export differs from what was written")
		}
		return err
	})
	c.retry("compare", func(n *node) error {
		index, err := n.host.Mark(ctx, group)
		if err != nil {
			return err
		}
		sums := map[[32]byte]bool{}
		for _, holder := range holders {
			sum, err := holder.host.Digest(ctx, group, index)
			if err != nil {
				return err
			}
			sums[sum] = true
		}
		if len(sums) != 1 {
			c.t.Fatal("replicas differ")
		}
		return nil
	})
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func TestFileSurvivesRestartsAWipeAndAMove(t *testing.T) {
	want := randomBytes(3<<20 + 1)
	c := newCluster(t, 4, want)
	write := func(size, offset int) {
		data := randomBytes(size)
		c.write(data, int64(offset))
		copy(want[offset:], data)
	}
	write(100, 5000)
	write(2<<20+2, 77) // several pieces
	c.expect(want, c.nodes[:3]...)

	c.stop(c.nodes[0])
	for i := range 100 { // more than the leader keeps in memory
		write(10+i, 4096*i)
	}
	c.start(c.nodes[0])
	c.expect(want, c.nodes[:3]...)

	c.stop(c.nodes[1])
	c.nodes[1].fs = nil
	c.start(c.nodes[1])
	write(203, 9)
	c.expect(want, c.nodes[:3]...)

	c.retry("place", func(n *node) error {
		return n.host.Place(t.Context(), group, []string{"n1", "n2", "n3"})
	})
	c.retry("leave", func(*node) error {
		if _, ok := c.nodes[0].host.Status(group); ok {
			return errors.New("n0 still has its replica")
		}
		return nil
	})
	write(204, 1<<20)
	c.expect(want, c.nodes[1:]...)
}

func TestHandoverLeavesAnotherLeader(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.write([]byte("first"), 0)
	c.nodes[0].host.Handover(t.Context())
	c.write([]byte("second"), 0)
	if status, _ := c.nodes[0].host.Status(group); status.Leading {
		t.Error("the leaving node still leads")
	}
	c.expect([]byte("second"), c.nodes...)
}
