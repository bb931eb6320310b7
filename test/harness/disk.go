package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Wipe empties the data directory of a node that is not running.
func (n *Node) Wipe() {
	n.cluster.t.Helper()
	if n.Running() {
		n.cluster.t.Fatalf("%s is still running", n)
	}
	n.cluster.must(os.RemoveAll(n.Dir))
}

// Copy copies the data directory as a volume snapshot would, pausing the node meanwhile if it
// runs. It returns the copy's path.
func (n *Node) Copy() string {
	n.cluster.t.Helper()
	if n.Running() && !n.Paused() {
		n.Pause()
		defer n.Resume()
	}
	path := filepath.Join(n.cluster.t.TempDir(), "copy")
	n.cluster.run("cp", "-a", n.Dir, path)
	return path
}

// Restore replaces the data directory of a node that is not running with a copy.
func (n *Node) Restore(path string) {
	n.cluster.t.Helper()
	n.Wipe()
	n.cluster.run("cp", "-a", path, n.Dir)
}

// TemporaryFiles returns a path for each file at the top of a running node's tmp/, also if it has no name.
func (n *Node) TemporaryFiles() (paths []string) {
	dir := filepath.Join(n.Dir, "tmp")
	named, _ := os.ReadDir(dir)
	for _, entry := range named {
		if !entry.IsDir() {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.PID()))
	for _, link := range links {
		if target, _ := os.Readlink(link); filepath.Dir(target) == dir && strings.HasSuffix(target, " (deleted)") {
			paths = append(paths, link)
		}
	}
	return paths
}

// Replicas returns the paths of the node's *.db files, by database name.
func (n *Node) Replicas() map[string][]string {
	n.cluster.t.Helper()
	found := map[string][]string{}
	n.cluster.must(filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, err error) error {
		if name, ok := strings.CutSuffix(filepath.Base(path), ".db"); ok {
			found[name] = append(found[name], path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // a running node removed it meanwhile
		}
		return err
	}))
	return found
}

func (n *Node) image() string { return n.home() + ".image" }

func needXFS(t testing.TB) {
	t.Helper()
	if _, err := exec.LookPath("mkfs.xfs"); err != nil {
		t.Skip("mkfs.xfs is not installed")
	}
	if known, _ := os.ReadFile("/proc/filesystems"); !strings.Contains(string(known), "\txfs\n") {
		t.Skip("the kernel has no XFS")
	}
}

func (n *Node) format(size int64) {
	c := n.cluster
	c.must(os.WriteFile(n.image(), nil, 0o600))
	c.must(os.Truncate(n.image(), size))
	if c.options.XFS {
		c.run("mkfs.xfs", "-q", n.image())
	} else {
		c.run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-N", "16384", n.image())
	}
	n.mount()
}

func (n *Node) mount() {
	// The long commit interval keeps ext4 from making durable what the node forgot to sync.
	options := "loop,commit=600"
	if n.cluster.options.XFS {
		options = "loop"
	}
	n.cluster.run("mount", "-o", options, n.image(), n.home())
	n.mounted = true
}

func (n *Node) unmount() {
	// A child that another test has forked, and not yet started, has all our open files.
	n.cluster.Eventually(n.Name+"'s disk is unmounted", func() error {
		if out, err := exec.Command("umount", n.home()).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	n.mounted = false
	// A mount namespace made meanwhile would keep the file system alive, and the next mount would
	// get that one back, still shut down. Removing the mount point unmounts it everywhere.
	n.cluster.must(errors.Join(os.Remove(n.home()), os.Mkdir(n.home(), 0o755)))
}

// Snapshot copies the node's disk block by block, as a cloud does, and returns the copy's path. Unlike
// after Copy, every file keeps its inode and its times.
func (n *Node) Snapshot() string {
	c := n.cluster
	c.t.Helper()
	if !n.mounted {
		c.t.Fatal("Snapshot needs Options.DiskSize")
	}
	path := filepath.Join(c.t.TempDir(), "snapshot")
	c.run("fsfreeze", "--freeze", n.home())
	defer c.run("fsfreeze", "--unfreeze", n.home())
	c.run("cp", "--sparse=always", n.image(), path)
	return path
}

// RestoreSnapshot gives a node that is not running a snapshot for its disk, which uses that up.
func (n *Node) RestoreSnapshot(path string) {
	n.cluster.t.Helper()
	n.unmount()
	n.cluster.must(os.Rename(path, n.image()))
	n.mount()
}

// From linux/fs.h.
const (
	ioctlShutdown      = 0x8004587d
	shutdownNoLogFlush = 2
)

// PowerLoss ends some nodes at one instant, and drops all that they had not synced. SIGKILL alone
// would leave that in the page cache. Start brings them back.
func PowerLoss(nodes ...*Node) {
	for _, n := range nodes {
		if !n.mounted {
			n.cluster.t.Fatal("PowerLoss needs Options.DiskSize")
		}
		if n.Running() {
			n.ExpectExit()
			n.signal(unix.SIGSTOP)
		}
	}
	for _, n := range nodes {
		disk, err := os.Open(n.home())
		n.cluster.must(err)
		err = unix.IoctlSetPointerInt(int(disk.Fd()), ioctlShutdown, shutdownNoLogFlush)
		n.cluster.must(errors.Join(err, disk.Close()))
	}
	Kill(nodes...)
	for _, n := range nodes {
		n.unmount()
		n.mount()
	}
}

// FillDisk takes all the free space on the node's disk but some bytes. It may be called again.
func (n *Node) FillDisk(leave int64) {
	c := n.cluster
	c.t.Helper()
	if !n.mounted {
		c.t.Fatal("FillDisk needs Options.DiskSize")
	}
	f, err := os.OpenFile(n.filler(), os.O_WRONLY|os.O_CREATE, 0o600)
	c.must(err)
	defer f.Close()
	for {
		var disk unix.Statfs_t
		c.must(unix.Statfs(n.home(), &disk))
		info, err := f.Stat()
		c.must(err)
		take := min(int64(disk.Bavail)*disk.Bsize-leave, 16<<20)
		if take <= 0 {
			return
		}
		if err = unix.Fallocate(int(f.Fd()), 0, info.Size(), take); err == unix.ENOSPC {
			return
		}
		c.must(err)
	}
}

// FreeDisk undoes FillDisk.
func (n *Node) FreeDisk() { n.cluster.must(os.Remove(n.filler())) }

func (n *Node) filler() string { return filepath.Join(n.home(), "filler") }
