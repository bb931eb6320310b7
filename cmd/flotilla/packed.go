package main

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/flotilla-db/flotilla/internal/exports"
	"github.com/flotilla-db/flotilla/internal/exports/dump"
)

// refusePacked names the tool that unpacks a file, if it needs one.
func refusePacked(path string, file io.ReaderAt) error {
	head := make([]byte, 8)
	n, _ := file.ReadAt(head, 0) // the import meets any error again
	for magic, tool := range map[string]string{
		"\x1f\x8b": "gunzip", "\x28\xb5\x2f\xfd": "unzstd", "BZh": "bunzip2", "\xfd7zXZ\x00": "unxz", "PK\x03\x04": "unzip",
	} {
		if bytes.HasPrefix(head[:n], []byte(magic)) {
			return fmt.Errorf("%s is compressed; unpack it with %s first", path, tool)
		}
	}
	return nil
}

const sqliteHeader = "SQLite format 3\x00"

// refuseLeftOut fails if a directory may hold a database that is no NAME.db at its top.
func refuseLeftOut(dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		atTop := filepath.Dir(path) == "."
		switch {
		case err != nil || path == ".":
			return err
		case entry.IsDir() && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "lost+found"):
			return fs.SkipDir
		case atTop && strings.HasSuffix(path, exports.Suffix):
			return nil
		}
		path = filepath.Join(dir, path)
		if found, err := mayBeDatabase(path, atTop); !found {
			return err
		}
		return fmt.Errorf("%s would be left out, so nothing was imported; move it away, and if it is a database, "+
			"import it by itself: flotilla db import NAME FILE", printable(path))
	})
}

// mayBeDatabase goes by a file's first bytes. Below the top of a directory, SQL is more likely a migration than a dump.
func mayBeDatabase(path string, atTop bool) (bool, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false, err
	}
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	head := make([]byte, 16)
	if _, err := file.ReadAt(head, 0); err != nil && err != io.EOF {
		return false, err
	}
	ending := strings.ToLower(filepath.Ext(path))
	return string(head) == sqliteHeader || refusePacked(path, file) != nil ||
		atTop && (ending == ".sql" || ending != ".md" && dump.Recognize(file) != nil), nil
}
