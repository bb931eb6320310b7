package volume

import (
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Volume is a mounted, empty file system. It starts without limits.
type Volume struct {
	o        Options
	device   string // its name in /dev
	process  *exec.Cmd
	server   *rpc.Client
	overhead time.Duration // what the kernel and FUSE add to each operation

	mounting sync.Mutex // guards log, and keeps countLog's open files from an unmount
	log      extents    // where its files lay when countLog last looked

	logOperations, logBytes atomic.Int64
	counting                sync.WaitGroup
	closed                  chan struct{}
}

// New makes a volume. Memory is taken as its blocks are first written.
func New(o Options) (*Volume, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("a modelled disk needs root, to mount FUSE and a loop device")
	}
	v := &Volume{o: o, closed: make(chan struct{})}
	if err := v.startServer(); err != nil {
		return nil, err
	}
	if err := v.prepare(); err != nil {
		return nil, errors.Join(fmt.Errorf("making a modelled disk: %w", err), v.Close())
	}
	v.counting.Go(v.watchLog)
	return v, nil
}

func (v *Volume) startServer() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// It stands for hardware, so it should not wait behind the programs that share its CPUs.
	v.process = exec.Command("nice", "-n", "-10", self, serverArgument)
	v.process.Stderr, v.process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	requests, err := v.process.StdinPipe()
	if err != nil {
		return err
	}
	replies, err := v.process.StdoutPipe()
	if err != nil {
		return err
	}
	v.server = rpc.NewClient(pipes{replies, requests})
	return v.process.Start()
}

func (v *Volume) prepare() error {
	if err := v.server.Call("volume.Attach", v.o, &v.device); err != nil {
		return err
	}
	if err := v.calibrate(); err != nil {
		return err
	}
	// The blocks are zero already, so neither mkfs nor, later, the kernel need write them.
	mkfs := exec.Command("mkfs.ext4", "-q", "-b", "4096", "-m", "0",
		"-E", "nodiscard,lazy_itable_init=1,lazy_journal_init=1", v.path())
	if out, err := mkfs.CombinedOutput(); err != nil {
		return fmt.Errorf("mkfs.ext4: %w: %s", err, out)
	}
	return v.mount()
}

func (v *Volume) path() string { return "/dev/" + v.device }

func (v *Volume) mount() error {
	err := unix.Mount(v.path(), v.o.Dir, "ext4", 0, "noinit_itable,errors=continue")
	return os.NewSyscallError("mounting "+v.o.Dir, err)
}

// calibrate measures the overhead. It takes that of the quicker reads, since a busy moment would
// otherwise make the volume faster than it claims to be for the rest of its life.
func (v *Volume) calibrate() error {
	const reads, interval = 100, 500 * time.Microsecond
	device, err := os.OpenFile(v.path(), os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	aligned, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer unix.Munmap(aligned)
	var took []time.Duration
	for range reads {
		sleepUntil(time.Now().Add(interval)) // so that the server has to be woken
		start := time.Now()
		if _, err := device.ReadAt(aligned, 0); err != nil {
			return err
		}
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	const timerSlack, plausible = 50 * time.Microsecond, 250 * time.Microsecond
	v.overhead = min(took[reads/4]+timerSlack, plausible)
	return nil
}

// Limit sets the volume's limits.
func (v *Volume) Limit(l Limits) error {
	l.ReadLatency = max(0, l.ReadLatency-v.overhead)
	l.WriteLatency = max(0, l.WriteLatency-v.overhead)
	return v.server.Call("volume.Limit", l, nil)
}

// Sync writes all that the kernel holds for the file system, and brings Counts up to date.
func (v *Volume) Sync() error {
	dir, err := os.Open(v.o.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	defer v.countLog()
	return unix.Syncfs(int(dir.Fd()))
}

// PowerOff fails every operation from now on, those that are queued included.
func (v *Volume) PowerOff() error { return v.server.Call("volume.Power", false, nil) }

// PowerOn mounts the file system again, from the blocks that were written before PowerOff. No process may have a
// file open there.
func (v *Volume) PowerOn() error {
	if err := v.Forget(); err != nil {
		return err
	}
	v.mounting.Lock()
	defer v.mounting.Unlock()
	return errors.Join(v.server.Call("volume.Power", true, nil), v.mount())
}

// Forget is the first part of PowerOn, and may come before it: it drops all that the kernel remembers of the file system.
// That takes up to a second, where a real machine's memory is lost with its power.
func (v *Volume) Forget() error {
	v.mounting.Lock()
	defer v.mounting.Unlock()
	// A child holds copies of our descriptors, countLog's among them, until it executes.
	err := unmount(v.o.Dir, 0)
	for try := 0; errors.Is(err, unix.EBUSY) && try < 500; try++ {
		time.Sleep(10 * time.Millisecond)
		err = unmount(v.o.Dir, 0)
	}
	if err != nil {
		return err
	}
	device, err := os.Open(v.path())
	if err != nil {
		return err
	}
	defer device.Close()
	return errors.Join(unix.IoctlSetInt(int(device.Fd()), unix.BLKFLSBUF, 0), os.Mkdir(v.o.Dir, 0o755))
}

// Counts returns the volume's totals. The log's are up to a tenth of a second behind. The others
// are the kernel's, not the model's own.
func (v *Volume) Counts() (Counts, error) {
	c := Counts{LogOperations: v.logOperations.Load(), LogBytes: v.logBytes.Load()}
	stat, err := os.ReadFile("/sys/block/" + v.device + "/stat")
	if err != nil {
		return c, err
	}
	const sector = 512
	var merged int64
	_, err = fmt.Sscan(string(stat), &c.Reads, &merged, &c.ReadBytes, &c.ReadMillis,
		&c.Writes, &merged, &c.WrittenBytes, &c.WriteMillis)
	c.ReadBytes, c.WrittenBytes = sector*c.ReadBytes, sector*c.WrittenBytes
	return c, err
}

func (v *Volume) watchLog() {
	for tick := time.Tick(100 * time.Millisecond); ; v.countLog() {
		select {
		case <-v.closed:
			return
		case <-tick:
		}
	}
}

// countLog finds the operations that went to the log's files. It looks where those lie after the
// operations, since a new block has no place before it is written, and remembers where they lay
// before, for a file that has been deleted. It can wait for the disk, so Counts does not call it.
func (v *Volume) countLog() {
	v.mounting.Lock()
	defer v.mounting.Unlock()
	var touched []Extent
	if v.server.Call("volume.Touched", struct{}{}, &touched) != nil || len(touched) == 0 {
		return // a server that has gone is reported by Close
	}
	now := extentsOf(filepath.Join(v.o.Dir, v.o.Log))
	for _, e := range touched {
		if now.contain(e.Start) || v.log.contain(e.Start) {
			v.logOperations.Add(1)
			v.logBytes.Add(e.Length)
		}
	}
	v.log = now
}

// Close unmounts the volume, and frees its memory and its device. Its files are lost.
func (v *Volume) Close() error {
	close(v.closed)
	err := v.server.Close()
	v.counting.Wait()
	if err = errors.Join(err, v.process.Wait()); err != nil {
		_ = unmount(v.o.Dir, unix.MNT_DETACH) // in case the server was killed
		return fmt.Errorf("the server of the disk at %s: %w", v.o.Dir, err)
	}
	return nil
}
