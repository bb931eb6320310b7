package volume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// serverArgument, alone on its command line, makes any program that uses this package a server.
const serverArgument = "serve-volume"

func init() {
	if len(os.Args) != 2 || os.Args[1] != serverArgument {
		return
	}
	// A file system whose server has gone cannot be used again, so only the owner ends it.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	// Each operation sleeps in a thread of its own, which must not wait for a processor on waking.
	runtime.GOMAXPROCS(queueDepth + 4)
	debug.SetGCPercent(800)
	s := new(server)
	err := rpc.RegisterName("volume", s)
	if err == nil {
		rpc.ServeConn(pipes{os.Stdin, os.Stdout})
		err = s.dismantle()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "removing a volume:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// pipes join the owner and its server.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// A server owns the parts of a volume beneath the file system. Its exported methods are called by
// the owner, through net/rpc.
type server struct {
	dir   string
	image image
	fuse  *fuse.Server
	loop  *loop
}

// Attach makes the block device, and returns its name.
func (s *server) Attach(o Options, name *string) (err error) {
	if err := os.Mkdir(o.Dir, 0o755); err != nil {
		return err
	}
	s.dir, s.image.size = o.Dir, o.Size
	if s.image.memory, err = unix.MemfdCreate("volume", 0); err != nil {
		return err
	}
	if err := unix.Ftruncate(s.image.memory, o.Size); err != nil {
		return err
	}
	const file = "image"
	root, forever := new(fs.Inode), 1000*time.Hour
	s.fuse, err = fs.Mount(s.dir, root, &fs.Options{
		AttrTimeout: &forever,
		OnAdd: func(ctx context.Context) {
			root.AddChild(file, root.NewPersistentInode(ctx, &s.image, fs.StableAttr{}), false)
		},
		MountOptions: fuse.MountOptions{
			DirectMountStrict: true, DisableXAttrs: true, DisableSplice: true,
			MaxWrite: 2 * largestOperation, MaxBackground: 4 * queueDepth,
			ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		},
	})
	if err != nil {
		return fmt.Errorf("this machine does not let FUSE file systems be mounted: %w", err)
	}
	if s.loop, err = attach(filepath.Join(s.dir, file), o.Dirty); err != nil {
		return err
	}
	*name = s.loop.name()
	// From here on only the loop device keeps the FUSE file system alive.
	return errors.Join(unmount(s.dir, unix.MNT_DETACH), os.Mkdir(s.dir, 0o755))
}

// unmount also removes the directory, which unmounts it in any mount namespace made meanwhile.
func unmount(dir string, flags int) error {
	if err := unix.Unmount(dir, flags); err != nil && err != unix.EINVAL { // it was not mounted
		return &os.PathError{Op: "unmount", Path: dir, Err: err}
	}
	return os.Remove(dir)
}

// dismantle undoes as much as Attach and the owner did. The kernel frees each layer once the one
// above has let go of it, beginning when the last process with a file there has ended.
func (s *server) dismantle() error {
	if s.dir == "" {
		return nil
	}
	err := errors.Join(s.Limit(Limits{}, nil), unmount(s.dir, unix.MNT_DETACH))
	if s.loop == nil {
		return err
	}
	s.loop.release()
	released := make(chan struct{})
	go func() { s.fuse.Wait(); close(released) }()
	select {
	case <-released:
		return errors.Join(err, s.loop.remove())
	case <-time.After(time.Minute):
		return errors.Join(err, fmt.Errorf("some process still has files open in %s", s.dir))
	}
}

// Limit sets the limits for operations that arrive from now on.
func (s *server) Limit(l Limits, _ *struct{}) error {
	s.image.mu.Lock()
	defer s.image.mu.Unlock()
	s.image.schedule = schedule{Limits: l}
	return nil
}

// Power switches the volume on or off.
func (s *server) Power(on bool, _ *struct{}) error {
	s.image.power.Lock()
	defer s.image.power.Unlock()
	s.image.off = !on
	return nil
}

// Touched returns where the operations since the last call went.
func (s *server) Touched(_ struct{}, touched *[]Extent) error {
	s.image.mu.Lock()
	defer s.image.mu.Unlock()
	*touched, s.image.touched = s.image.touched, nil
	return nil
}

// An image is the file under the loop device. It has no cache: an answered write is durable.
type image struct {
	fs.Inode
	memory int // a file descriptor
	size   int64

	power sync.RWMutex // read-held while bytes move, so that none do once it is off
	off   bool

	mu       sync.Mutex
	schedule schedule
	touched  []Extent // beyond mostTouched they are not noted
}

const mostTouched = 1 << 16

func (m *image) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, uint64(m.size)
	return 0
}

func (*image) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, 0
}

func (*image) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

func (m *image) Read(_ context.Context, _ fs.FileHandle, b []byte, at int64,
) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData(b), m.operate(b, at, false)
}

func (m *image) Write(_ context.Context, _ fs.FileHandle, b []byte, at int64,
) (uint32, syscall.Errno) {
	return uint32(len(b)), m.operate(b, at, true)
}

// operate moves the bytes at the operation's start. So a loss of power drops the writes that are
// queued, and keeps those under way although they are not yet answered.
func (m *image) operate(b []byte, at int64, write bool) syscall.Errno {
	m.mu.Lock()
	start, took := m.schedule.admit(time.Now(), len(b), write)
	if len(m.touched) < mostTouched {
		m.touched = append(m.touched, Extent{at, int64(len(b))})
	}
	m.mu.Unlock()
	sleepUntil(start)
	if !m.move(b, at, write) {
		return syscall.EIO
	}
	sleepUntil(start.Add(took))
	return 0
}

func (m *image) move(b []byte, at int64, write bool) bool {
	m.power.RLock()
	defer m.power.RUnlock()
	if m.off {
		return false
	}
	move := unix.Pread
	if write {
		move = unix.Pwrite
	}
	n, err := move(m.memory, b, at)
	return err == nil && n == len(b)
}

// sleepUntil is exact where time.Sleep rounds up to a millisecond.
func sleepUntil(t time.Time) {
	for left := time.Until(t); left > 0; left = time.Until(t) {
		spec := unix.NsecToTimespec(int64(left))
		_ = unix.Nanosleep(&spec, nil) // if it was interrupted, time is left
	}
}
