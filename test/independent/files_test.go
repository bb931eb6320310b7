package independent

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// replicaFiles finds every tenant's NAME.db on the stopped members.
func (c *cluster) replicaFiles() map[string][]string {
	files := map[string][]string{}
	for _, n := range c.nodes() {
		c.must(filepath.WalkDir(n.data(), func(path string, d fs.DirEntry, err error) error {
			name, isDB := strings.CutSuffix(filepath.Base(path), ".db")
			if err == nil && isDB && !d.IsDir() && !strings.HasPrefix(name, "_") {
				files[name] = append(files[name], path)
			}
			return err
		}))
	}
	return files
}

// checkFiles requires three identical files of each listed database, and none of any other.
func checkFiles(listed map[string]bool, files map[string][]string) (violations []string) {
	for name := range listed {
		sums := map[string]bool{}
		for _, path := range files[name] {
			sums[digest(path)] = true
		}
		if len(files[name]) < 3 || len(sums) != 1 {
			violations = append(violations,
				fmt.Sprintf("replicas: %s has %d versions in %v", name, len(sums), files[name]))
		}
	}
	for name, paths := range files {
		if !listed[name] {
			violations = append(violations,
				fmt.Sprintf("leftover: %s is deleted, but has %v", name, paths))
		}
	}
	return violations
}

// checkContents opens one file of every database. It must be sound and have had each migration
// once, in order. The benchmark's books must balance, whatever its own audit says.
func checkContents(files map[string][]string, migrations []string) (violations []string) {
	const books = `
		SELECT 'account ' || id FROM accounts
			WHERE balance != (SELECT coalesce(sum(amount), 0) FROM lines
				WHERE account_id = accounts.id) LIMIT 1;
		SELECT 'entry ' || id FROM entries
			WHERE (SELECT count(*) < 2 OR sum(amount) != 0 FROM lines
				WHERE entry_id = entries.id) LIMIT 1;`
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for name, paths := range files {
		all.Go(func() error {
			sql := "PRAGMA integrity_check; SELECT name FROM migrated ORDER BY rowid;"
			if !strings.HasPrefix(name, ledgerPrefix) && !strings.HasPrefix(name, namePrefix) &&
				!strings.HasPrefix(name, twinsDB) {
				sql += books
			}
			got, err := query(paths[0], sql)
			if err != nil || got != "ok\n"+strings.Join(migrations, "\n") {
				mu.Lock()
				defer mu.Unlock()
				violations = append(violations, fmt.Sprintf("contents: %s gives %q", paths[0], got))
			}
			return nil
		})
	}
	all.Wait()
	return violations
}

// checkLogs looks for tokens and the secret in what the nodes printed.
func (c *cluster) checkLogs() (violations []string) {
	secret, err := os.ReadFile(c.secret)
	c.must(err)
	header, _, _ := strings.Cut(c.admin, ".") // with which every token starts
	for _, n := range c.all {
		log, err := os.ReadFile(filepath.Join(c.dir, n.name+".log"))
		c.must(err)
		if bytes.Contains(log, []byte(header)) || bytes.Contains(log, bytes.TrimSpace(secret)) {
			violations = append(violations, "leak: "+n.name+" logged a token or the secret")
		}
	}
	return violations
}

func digest(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	h := sha256.New()
	if _, err := io.Copy(h, f); err != nil {
		return err.Error()
	}
	return string(h.Sum(nil))
}

func readLedger(path string) (rows []row, err error) {
	out, err := query(path, "PRAGMA integrity_check; "+
		"SELECT seq, noise, write, part, coalesce(claim, 0) FROM log ORDER BY seq")
	lines := strings.Split(out, "\n")
	if err != nil || lines[0] != "ok" {
		return nil, fmt.Errorf("%s is damaged: %.300s (%v)", path, out, err)
	}
	for _, line := range lines[1:] {
		var r row
		_, err := fmt.Sscanf(line, "%d|%d|%d|%d|%d", &r.Seq, &r.Noise, &r.Write, &r.Part, &r.Claim)
		if err != nil {
			return nil, fmt.Errorf("%s has the row %q", path, line)
		}
		rows = append(rows, r)
	}
	return rows, nil
}
