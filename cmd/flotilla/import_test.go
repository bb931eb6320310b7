package main

import (
	"bytes"
	"compress/gzip"
	"os"
	"strings"
	"testing"
)

func TestAnImportSaysWhyItCannotTakeItsInput(t *testing.T) {
	t.Chdir(t.TempDir())
	dump, packed := []byte("CREATE TABLE t (a);\n"), new(bytes.Buffer)
	w := gzip.NewWriter(packed)
	w.Write(dump)
	w.Close()
	for name, content := range map[string][]byte{"acme.SQL": dump, "acme.sql.gz": packed.Bytes()} {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for args, want := range map[string]string{
		"acme acme.sql.gz": "is compressed; unpack it with gunzip",
		"acme -":           "cannot read standard input",
		"-":                "cannot read standard input",
		".":                "one at a time: flotilla db import NAME acme.SQL",
	} {
		code, output := runCommand(t, strings.Fields("db import --url 127.0.0.1:1 "+args)...)
		if code == 0 || !strings.Contains(output, want) {
			t.Errorf("%s: exit code %d: %s", args, code, output)
		}
	}
}
