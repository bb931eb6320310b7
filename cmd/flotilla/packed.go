package main

import (
	"bytes"
	"fmt"
	"io"
)

// refusePacked names the tool that unpacks a file, if it needs one.
func refusePacked(path string, file io.ReaderAt) error {
	head := make([]byte, 8)
	n, _ := file.ReadAt(head, 0) // the import meets any error again
	for magic, tool := range map[string]string{
		"\x1f\x8b": "gunzip", "\x28\xb5\x2f\xfd": "unzstd", "BZh": "bunzip2", "\xfd7zXZ\x00": "unxz", "PK\x03\x04": "unzip",
	} {
		if bytes.HasPrefix(head[:n], []byte(magic)) {
			return fmt.Errorf("%s is compressed; unpack it with %s, and import the result", path, tool)
		}
	}
	return nil
}
