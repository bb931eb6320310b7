package main

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func TestNoCommandTakesAURLForAPath(t *testing.T) {
	t.Chdir(t.TempDir())
	refuses := func(line string) bool {
		var out bytes.Buffer
		root := newRootCommand()
		root.SetErr(&out)
		root.SetArgs(strings.Fields(line))
		return execute(t.Context(), root) == exitUsage && strings.Contains(out.String(), "start of a URL")
	}
	for _, line := range []string{
		"db export --all PATH", "db export acme PATH", "db import PATH", "db import acme PATH",
		"migrate PATH", "salvage PATH out", "salvage data PATH", "salvage --choose a PATH out",
		"secret PATH", "cell haproxy PATH", "dev --data PATH", "serve --data PATH",
		"serve --tls-key PATH", "status --ca-file PATH", "bench month-end --out PATH",
		"bench month-end --dir PATH", "bench merge PATH",
	} {
		for _, url := range []string{
			"s3://bucket/tonight", "GS://b", "https://host/a.db", "s3:/bucket", "file:a.db", "me@host:x",
			"s3:bucket/x", `S3:\\bucket`, "arn:aws:s3:::bucket", "/backups/s3://bucket",
		} {
			if line := strings.ReplaceAll(line, "PATH", url); !refuses(line) {
				t.Fatalf("%q was not refused", line)
			}
		}
	}
	t.Setenv("FLOTILLA_DATA", "s3://bucket")
	if !refuses("dev") {
		t.Error("a URL in the environment was not refused")
	}
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("%v was made", left)
	}
	for _, path := range []string{"./s3://bucket", "backup/2027-01-31T10:00/", "at-10:00", "a@10:00"} {
		if refuses("migrate " + path) {
			t.Errorf("%q was refused", path)
		}
	}
}
