package disk

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func mountXFS(t *testing.T) (fs FS, root string) {
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("mounting needs root")
	}
	root = t.TempDir()
	image := filepath.Join(t.TempDir(), "xfs")
	run := func(command ...string) {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", command, err, out)
		}
	}
	run("truncate", "-s", "320M", image)
	run("mkfs.xfs", "-q", image)
	run("mount", "-o", "loop", image, root)
	t.Cleanup(func() { run("umount", root) })

	fs, err := NewOS(root)
	if err != nil {
		t.Fatal(err)
	}
	return fs, root
}

// XFS wants free space for all of a range that it is asked to allocate, even the part that has it.
func TestAFileLargerThanTheFreeSpaceGrowsOnXFS(t *testing.T) {
	fs, _ := mountXFS(t)
	f, err := fs.Open("large", Create)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	free, _, err := fs.Space()
	if err != nil {
		t.Fatal(err)
	}
	for _, size := range []int64{free * 6 / 10, free * 7 / 10, free * 7 / 10} {
		if err := f.Allocate(size); err != nil {
			t.Fatalf("growing to %d bytes of %d: %v", size, free, err)
		}
	}
	if left, _, _ := fs.Space(); left > free*4/10 {
		t.Errorf("%d bytes of %d are still free", left, free)
	}
}

// A copy on its way in would take space that has been promised to others.
func TestAGrowingFileTakesOnlyItsSizeOnXFS(t *testing.T) {
	fs, root := mountXFS(t)
	staged, err := fs.Open("staged", Create)
	if err != nil {
		t.Fatal(err)
	}
	defer staged.Close()
	upload, err := NewTemp(root)
	if err != nil {
		t.Fatal(err)
	}
	defer upload.Close()
	const piece, size = 256 << 10, 17 << 20
	descriptors := map[File]uintptr{staged: staged.(*osFile).fd, upload: upload.File.(*osFile).fd}
	for name, f := range map[string]File{"staged": staged, "upload": upload} {
		to := io.NewOffsetWriter(f, 0)
		for range size / piece {
			if _, err := to.Write(make([]byte, piece)); err != nil {
				t.Fatal(err)
			}
		}
		var st unix.Stat_t
		if err := unix.Fstat(int(descriptors[f]), &st); err != nil || st.Size != size || st.Blocks*512 > size+1<<20 {
			t.Errorf("%s has %d bytes, and takes %d: %v", name, st.Size, st.Blocks*512, err)
		}
	}
}
