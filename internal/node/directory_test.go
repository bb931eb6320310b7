package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startAndStop runs a node for as short a time as it can.
func startAndStop(dir string, change func(*Config)) error {
	c := Config{
		Name: "n1", Data: dir, HTTP: "127.0.0.1:0", Peer: "127.0.0.1:0", Join: []string{"127.0.0.1:1"},
		Insecure: true, LogLimit: 8 << 20, Logger: slog.New(slog.DiscardHandler),
	}
	if change != nil {
		change(&c)
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return Run(ctx, c)
}

// describe lists a tree with its sizes and times.
func describe(t *testing.T, root string) (all string) {
	must(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			all += fmt.Sprintln(path, info.Size(), info.ModTime())
		}
		return err
	}))
	return all
}

func put(t *testing.T, dir, name string) {
	must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
	must(t, os.WriteFile(filepath.Join(dir, name), []byte("somebody's"), 0o600))
}

func TestDirectoryWithOtherFilesIsRefusedUntouched(t *testing.T) {
	refuses := func(dir, name string) error {
		put(t, dir, name)
		before := describe(t, dir)
		err := startAndStop(dir, nil)
		top, _, _ := strings.Cut(name, "/")
		if err == nil || !strings.Contains(err.Error(), top) || describe(t, dir) != before {
			t.Errorf("with %s: %v, and it now holds:\n%s", name, err, describe(t, dir))
		}
		return err
	}
	for _, name := range []string{
		"acme.db", ".hidden", "tmp/backup/acme.db", "db/tenants/acme.db", "db", "log", "log/app.log",
		"cluster.json",
	} {
		if err := refuses(t.TempDir(), name); errors.Is(err, disk.ErrUnknownFormat) {
			t.Errorf("with %s: %v", name, err)
		}
	}

	// Its own leftovers are no reason to refuse.
	dir := t.TempDir()
	put(t, dir, "lost+found/#12")
	must(t, startAndStop(dir, nil))
	put(t, dir, "tmp/import-1")
	put(t, dir, "cluster.json")
	must(t, startAndStop(dir, nil))
	if now := describe(t, dir); strings.Contains(now, "import-1") || !strings.Contains(now, "#12") {
		t.Errorf("it holds:\n%s", now)
	}

	refuses(dir, "notes.txt")
	put(t, dir, "tmp/import-2")
	if err := refuses(dir, "log/0000.v99"); !errors.Is(err, disk.ErrUnknownFormat) {
		t.Errorf("another format: %v", err)
	}
}

func TestFailedStartLeavesTheDirectoryAlone(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	parent := t.TempDir()
	must(t, startAndStop(filepath.Join(parent, "used"), nil))
	before := describe(t, parent)
	for what, mistake := range map[string]func(*Config){
		"certificate": func(c *Config) { c.TLSCert, c.TLSKey = "/missing", "/missing" },
		"secret":      func(c *Config) { c.Insecure, c.SecretFile = false, "/missing" },
		"--http":      func(c *Config) { c.HTTP = taken.Addr().String() },
		"--peer":      func(c *Config) { c.Peer = taken.Addr().String() },
	} {
		for _, dir := range []string{"used", "new"} {
			err := startAndStop(filepath.Join(parent, dir), mistake)
			if err == nil || !strings.Contains(err.Error(), what) || describe(t, parent) != before {
				t.Fatalf("a wrong %s: %v, and there is now:\n%s", what, err, describe(t, parent))
			}
		}
	}
}
