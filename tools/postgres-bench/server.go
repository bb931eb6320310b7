package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/flotilla-db/flotilla/internal/bench/report"
	"github.com/flotilla-db/flotilla/internal/local"
)

const (
	common = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 220
max_locks_per_transaction = 256
jit = off
`
	// loading is for seeding, which is not measured.
	loading = `
wal_level = minimal
max_wal_senders = 0
wal_skip_threshold = 0
fsync = off
autovacuum = off
shared_buffers = 400MB
maintenance_work_mem = 256MB
max_parallel_maintenance_workers = 0
`
	// serving keeps every promise that Flotilla makes; journal/decisions/benchmark.md explains the rest.
	serving = `
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (standby1, standby2)'
hot_standby = off
shared_buffers = 2GB
huge_pages = try
bgwriter_lru_maxpages = 0
wal_buffers = 64MB
min_wal_size = 1GB
max_wal_size = 16GB
checkpoint_timeout = 30min
autovacuum_naptime = 30min
max_parallel_workers_per_gather = 0
track_activities = off
update_process_title = off
commit_delay = 2000
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
max_parallel_workers_per_gather = 0
`
)

// tuning returns the settings that fit the three servers of a node into its memory and disk, and
// then those of the command line. journal/measurements/release-comparisons.md has the others that were tried.
func (p *postgres) tuning() (lines []string) {
	if memory := p.machines.Memory; memory != 0 {
		lines = []string{fmt.Sprintf("shared_buffers = %dMB", memory/4>>20), "wal_buffers = 16MB"}
	}
	if p.machines.OwnDisk() {
		lines = append(lines, fmt.Sprintf("max_wal_size = %dMB", p.machines.DiskSize/5>>20),
			"wal_compression = lz4", "commit_delay = 5000")
	}
	return append(lines, p.settings...)
}

// A server is one PostgreSQL instance: a shard's primary, or one of its standbys.
type server struct {
	*postgres
	data    string // its directory, on its machine
	port    int
	node    int // whose CPU it runs on
	machine *local.Machine
	cmd     *exec.Cmd
}

// owner returns the user postgres if we are root, as whom it refuses to run, and otherwise nil.
var owner = sync.OnceValues(func() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	u, err := user.Lookup("postgres")
	if err != nil {
		return nil, err
	}
	uid, _ := strconv.Atoi(u.Uid)
	gid, _ := strconv.Atoi(u.Gid)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, nil
})

// give makes a directory the owner's.
func give(dir string) error {
	o, err := owner()
	if o == nil {
		return err
	}
	return os.Chown(dir, int(o.Uid), int(o.Gid))
}

// launch starts a program on the server's machine, whose memory so pays for the files it writes.
func (s *server) launch(cpus []int, out io.Writer, program string, args ...string,
) (*exec.Cmd, error) {
	o, err := owner()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: o}
	cmd.Stdout, cmd.Stderr = out, out
	if err := s.machine.Start(cmd, cpus); err != nil {
		return nil, err
	}
	return cmd, nil
}

func (s *server) exec(program string, args ...string) error {
	var out bytes.Buffer
	cmd, err := s.launch(s.allCPUs(), &out, program, args...)
	if err != nil {
		return err
	}
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, &out)
	}
	return nil
}

func (s *server) initialize() error {
	return s.exec(filepath.Join(s.bin, "initdb"), "-D", s.data, "-U", "bench", "-A", "trust",
		"--no-locale", "-E", "UTF8", "--no-sync")
}

func (s *server) file(name string) string { return filepath.Join(s.data, name) }

func (s *server) start(settings string, cpus []int) error {
	log, err := os.Create(s.file("log"))
	if err != nil {
		return err
	}
	defer log.Close()
	if err := os.WriteFile(s.file("postgresql.conf"), []byte(common+settings), 0o644); err != nil {
		return err
	}
	s.cmd, err = s.launch(cpus, log, filepath.Join(s.bin, "postgres"),
		"-D", s.data, "-p", fmt.Sprint(s.port))
	return err
}

// stop ends the server: cleanly with SIGINT, at once with SIGQUIT.
func (s *server) stop(signal syscall.Signal) error {
	cmd := s.cmd
	if s.cmd = nil; cmd == nil {
		return nil
	}
	return errors.Join(cmd.Process.Signal(signal), cmd.Wait())
}

func (s *server) url() string {
	return fmt.Sprintf("postgres://bench@127.0.0.1:%d/postgres?sslmode=disable", s.port)
}

// pool returns connections for work that is not measured, once the server meets a condition.
func (s *server) pool(ctx context.Context, condition string) (*pgxpool.Pool, error) {
	const options = "&pool_max_conns=4&default_query_exec_mode=simple_protocol"
	pool, err := pgxpool.New(ctx, s.url()+options)
	if err != nil {
		return nil, err
	}
	if err := s.await(ctx, pool, condition); err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

func (s *server) await(ctx context.Context, pool *pgxpool.Pool, condition string) (err error) {
	for start := time.Now(); time.Since(start) < 5*time.Minute; time.Sleep(100 * time.Millisecond) {
		var met bool
		if err = pool.QueryRow(ctx, "SELECT "+condition).Scan(&met); met || ctx.Err() != nil {
			return ctx.Err()
		}
		if log, _ := os.ReadFile(s.file("log")); strings.Contains(string(log), "is shut down") {
			return fmt.Errorf("%s stopped:\n%s", s.data, log)
		}
	}
	return fmt.Errorf("%s: waited in vain for %s (%v)", s.data, condition, err)
}

func (s *server) ownCPU() []int  { return []int{s.cpus[s.node]} }
func (s *server) allCPUs() []int { return slices.Concat(s.cpus, s.spare) }

// pids returns the server's processes.
func (s *server) pids() []int {
	pids := []int{s.cmd.Process.Pid}
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pids[0]))
	for field := range strings.FieldsSeq(string(children)) {
		pid, _ := strconv.Atoi(field)
		pids = append(pids, pid)
	}
	return pids
}

// usage adds the server's totals to u: CPU and disk bytes, with those of its ended processes.
func (s *server) usage(u *report.Usage) {
	const ticksPerSecond = 100
	for _, pid := range s.pids() {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		_, rest, _ := strings.Cut(string(stat), ") ")
		if fields := strings.Fields(rest); len(fields) > 14 {
			for _, field := range fields[11:15] { // utime, stime, cutime, cstime
				ticks, _ := strconv.ParseFloat(field, 64)
				u.CPU += ticks / ticksPerSecond
			}
		}
		io, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
		if _, rest, ok := strings.Cut(string(io), "\nwrite_bytes: "); ok {
			written, _ := strconv.ParseFloat(strings.Fields(rest)[0], 64)
			u.DiskBytes += written
		}
	}
}
