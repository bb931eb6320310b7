package host_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/host"
	"github.com/flotilla-db/flotilla/internal/machine/porttest"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

type slowWriter struct{}

func (slowWriter) Write(p []byte) (int, error) {
	time.Sleep(200 * time.Millisecond)
	return len(p), nil
}

// Open starts a job for the damaged file. That ends while Open still warns of the missing one.
func TestWorkThatEndsWhileTheHostOpens(t *testing.T) {
	dir := t.TempDir()
	fs, err := disk.NewOS(dir)
	check(t, err)
	n := &node{name: "n0", addr: porttest.Reserve(t, "127.0.0.1"), fs: fs}
	c := &cluster{t: t}
	c.start(n)
	for i, name := range []string{"damaged", "missing"} {
		config := multiraft.Config{Name: name, Members: []multiraft.Member{
			{Replica: 1, Node: n.name, Incarnation: n.host.Incarnation()},
		}}
		file := bytes.NewReader(randomBytes(8192))
		check(t, n.host.Found(t.Context(), uint64(i+1), config, file, true))
		check(t, n.host.Publish(t.Context(), uint64(i+1)))
	}
	c.stop(n)
	fileOf := func(name string) string {
		paths, _ := filepath.Glob(filepath.Join(dir, "db", "*", name+".db"))
		return paths[0]
	}
	check(t, os.WriteFile(fileOf("damaged"), make([]byte, 100), 0o600))
	c.start(n)
	c.nodes = []*node{n}
	c.retry("finding the damage", func(n *node) error {
		if snapshot, err := n.host.Export(t.Context(), 1); err == nil {
			snapshot.ReadAt(make([]byte, 8192), 0)
			snapshot.Close()
		}
		if status, _ := n.host.Status(1); !status.Damaged {
			return os.ErrExist
		}
		return nil
	})
	if err := n.host.Close(); !errors.Is(err, multiraft.ErrFilesBehind) {
		t.Fatalf("a stop beside a damaged file ends with %v", err)
	}
	defer n.transport.Close()
	check(t, os.RemoveAll(filepath.Dir(fileOf("missing"))))

	h, err := host.Open(host.Options{
		Name: n.name, FS: fs, Transport: n.transport, LogLimit: 32 << 20,
		Logger: slog.New(slog.NewTextHandler(slowWriter{}, nil)),
	})
	check(t, err)
	_ = h.Close() // which complains of the missing file
}

func TestTheLogsLimitHasRoomForItsSlots(t *testing.T) {
	dir := t.TempDir()
	fs, err := disk.NewOS(dir)
	check(t, err)
	n, c := &node{name: "n0", addr: "127.0.0.1:0", fs: fs}, &cluster{t: t}
	c.start(n)
	defer c.stop(n)
	slots, err := os.Stat(filepath.Join(dir, "log", "slots"))
	check(t, err)
	if most := n.host.Stats().LogLimit + slots.Size(); most > 32<<20 {
		t.Errorf("log/ may grow to %d bytes", most)
	}
}
