// Postgres-bench runs the month-end benchmark against PostgreSQL, sharded by hand: five primaries,
// each with two quorum standbys, on the five CPUs that Flotilla's nodes would have. The data, the
// mix, the generator and the audit are those of `flotilla bench month-end`.
//
// PostgreSQL has the easier job: its client knows each firm's shard, speaks the binary protocol
// with prepared statements, and keeps no idempotency keys beyond the unique ref.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/bench"
	"github.com/flotilla-db/flotilla/internal/local"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "postgres-bench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	config, p := bench.Default("PostgreSQL"), new(postgres)
	config.Flags(pflag.CommandLine)
	var choice local.HardwareFlags
	choice.Bind(pflag.CommandLine)
	parent := pflag.String("dir", ".", "directory in which the servers' own is made")
	pflag.Var(&p.cpus, "node-cpus", "the five nodes' CPUs, such as 0-4")
	pflag.StringVar(&p.bin, "bin", "/usr/lib/postgresql/15/bin", "where PostgreSQL's programs are")
	pflag.IntVar(&p.port, "port", 21400, "first of fifteen ports")
	pflag.IntVar(&p.connections, "connections", 0, "connections to each primary (default 40, or 80 on disks of their own)")
	pflag.StringArrayVar(&p.settings, "set", nil, "one more line of postgresql.conf")
	pflag.Parse()
	err = cmp.Or(config.ApplyShape(pflag.CommandLine), config.Check(bench.Elsewhere))
	if err != nil {
		return err
	}
	hardware, err := choice.Hardware(2 * config.NodeBytes(nodes)) // its rows are twice as large
	if err != nil {
		return err
	}
	if hardware.OwnDisk() { // where each commit keeps its connection for longer
		p.connections = cmp.Or(p.connections, 80)
	}
	p.connections = cmp.Or(p.connections, 40)
	if err := hardware.CheckRoom(nodes); err != nil {
		return err
	}
	if p.cpus, p.spare, err = bench.DivideCPUs(nodes, p.cpus); err != nil {
		return err
	}
	if len(p.cpus) != nodes {
		return errors.New("this needs five CPUs for the nodes, and more for the generator")
	}
	if *parent, err = filepath.Abs(*parent); err != nil {
		return err
	}
	if p.dir, err = os.MkdirTemp(*parent, "postgres-bench"); err != nil {
		return err
	}
	p.machines = &local.Machines{Hardware: hardware, Dir: p.dir, Log: "*/pg_wal/*"}
	defer func() { err = errors.Join(err, p.close(), os.RemoveAll(p.dir)) }()
	_, err = bench.Run(ctx, config, p, os.Stdout)
	return err
}
