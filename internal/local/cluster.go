// Package local owns a cluster of `flotilla serve` processes on this machine: it starts them on
// loopback, gives them CPUs, memory and disks, does to them what can be done from outside, and
// leaves none running. It knows a node only by its command line, its signals, its public API and
// where its log is.
package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/client"
)

// Options describe a cluster. One that is started again in the same Dir has its old data and ports.
type Options struct {
	Binary    string // empty: this program
	Dir       string
	Nodes     int
	Port      int         // node i serves HTTP on Port+i; 0: any free port
	CPUs      []int       // each node in turn runs on CPUsEach of them, while there are any
	CPUsEach  int         // 0: one
	Secure    bool        // a secret, tokens and HTTPS
	Zones     int         // the nodes are dealt out to so many; 0: they have none
	Hardware  Hardware    // of each node
	OpenFiles uint64      // for each node; 0: as for this process
	Delayable bool        // allows Node.DelaySyncs
	Args      []string    // more flags for serve
	OnCrash   func(error) // called if a node exits unasked
}

// Conditions returns what must be said beside a figure measured on such a cluster.
func (o Options) Conditions() []string {
	notes := []string{fmt.Sprintf("%d nodes on one CPU each", o.Nodes)}
	if o.CPUsEach > 1 {
		notes[0] = fmt.Sprintf("%d nodes on %d CPUs each", o.Nodes, o.CPUsEach)
	}
	if len(o.CPUs) < o.Nodes*max(o.CPUsEach, 1) {
		notes[0] = fmt.Sprintf("%d nodes, not pinned", o.Nodes)
	}
	notes = append(notes, o.Hardware.Conditions(filepath.Dir(o.Dir))...)
	if o.Zones > 0 {
		notes = append(notes, fmt.Sprintf("%d zones", o.Zones))
	}
	if o.Secure {
		notes = append(notes, "TLS and tokens")
	}
	if o.OpenFiles != 0 {
		notes = append(notes, fmt.Sprintf("%d open files each", o.OpenFiles))
	}
	if len(o.Args) > 0 {
		notes = append(notes, strings.Join(o.Args, " "))
	}
	return notes
}

// A Cluster is running nodes. Its methods, and those of one Node, must not run concurrently.
type Cluster struct {
	Nodes    []*Node
	Machines *Machines
	Secret   *auth.Secret // nil unless secure
	TLS      *tls.Config  // for clients; nil unless secure

	o Options
}

// Start starts the nodes and waits until all are ready.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{o: o}
	c.Machines = &Machines{Hardware: o.Hardware, Dir: o.Dir, Log: dataOnOwnDisk + "/log/*"}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.o.Binary == "" {
		if c.o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(c.o.Dir, 0o755); err != nil {
		return err
	}
	if c.o.Secure {
		if err := c.secure(); err != nil {
			return err
		}
	}
	var founders []string
	for range c.o.Nodes {
		n, err := c.newNode()
		if err != nil {
			return err
		}
		founders = append(founders, n.Name+"="+n.peer())
	}
	for _, n := range c.Nodes {
		n.membership = "--init=" + strings.Join(founders, ",")
		if err := n.Start(); err != nil {
			return err
		}
	}
	if err := c.found(ctx); err != nil {
		return err
	}
	return c.Each(func(n *Node) error { return n.AwaitReady(ctx) })
}

// found makes the nodes a cluster, unless their directories have one.
func (c *Cluster) found(ctx context.Context) error {
	err := c.Each(func(n *Node) error { return n.await(ctx, "/healthz") })
	o := client.Options{TLS: c.TLS}
	if err == nil && c.Secret != nil {
		o.Token, err = c.Secret.Sign(auth.Claims{Admin: true}, time.Hour)
	}
	if err != nil {
		return err
	}
	first, err := client.New(c.Nodes[0].URL, o)
	if err != nil {
		return err
	}
	if _, err = first.Init(ctx); err != nil && !client.Exists(err) {
		return fmt.Errorf("founding the cluster: %w", err)
	}
	return nil
}

// Join starts one more node, and waits until it is ready.
func (c *Cluster) Join(ctx context.Context) (*Node, error) {
	n, err := c.newNode()
	if err != nil {
		return nil, err
	}
	n.membership = "--join=" + c.Nodes[0].peer()
	if err := n.Start(); err != nil {
		return nil, err
	}
	return n, n.AwaitReady(ctx)
}

// Leave ends the node that joined last, and deletes its data.
func (c *Cluster) Leave() error {
	n := c.Nodes[len(c.Nodes)-1]
	c.Nodes = c.Nodes[:len(c.Nodes)-1]
	defer n.releasePorts()
	return errors.Join(n.Kill(), c.Machines.Remove(n.machine), n.Wipe())
}

// URLs returns where the nodes serve HTTP.
func (c *Cluster) URLs() (urls []string) {
	for _, n := range c.Nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

// Each calls do for all nodes at once.
func (c *Cluster) Each(do func(*Node) error) error { return each(c.Nodes, do) }

// Lend lets every pinned node run on these CPUs too, for work that is not measured.
// Lend(nil) takes them back.
func (c *Cluster) Lend(cpus []int) error {
	return c.Each(func(n *Node) error {
		if n.cpus == nil || !n.running() {
			return nil
		}
		return Pin(n.Pid(), slices.Concat(n.cpus, cpus))
	})
}

// Close kills whichever nodes still run. Their data stays, unless they have disks of their own.
func (c *Cluster) Close() error {
	_ = c.Each((*Node).Kill) // it fails only if the process had already ended
	for _, n := range c.Nodes {
		n.releasePorts()
	}
	return c.Machines.Close()
}

// SecretFile returns the path of a secure cluster's secret.
func (c *Cluster) SecretFile() string { return c.path("secret") }

func (c *Cluster) path(name string) string { return filepath.Join(c.o.Dir, name) }

func (c *Cluster) newNode() (_ *Node, err error) {
	i := len(c.Nodes)
	n := &Node{Name: fmt.Sprintf("n%d", i+1), cluster: c}
	defer func() {
		if err != nil {
			n.releasePorts()
		}
	}()
	httpPort := 0
	if c.o.Port != 0 {
		httpPort = c.o.Port + i
	}
	if err := n.claimPorts(n.file(".ports"), httpPort); err != nil {
		return nil, fmt.Errorf("%s cannot have its port: %w", n.Name, err)
	}
	if c.o.Zones > 0 {
		n.zone = fmt.Sprintf("zone%d", 1+i%c.o.Zones)
	}
	if each := max(c.o.CPUsEach, 1); (i+1)*each <= len(c.o.CPUs) {
		n.cpus = c.o.CPUs[i*each:][:each]
	}
	n.URL = "http://" + loopback(n.httpPort)
	if c.o.Secure {
		n.URL = "https://" + loopback(n.httpPort)
	}
	if n.machine, err = c.Machines.Add(n.Name); err != nil {
		return nil, err
	}
	c.Nodes = append(c.Nodes, n)
	return n, nil
}
