package independent

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	binaryPath = flag.String("binary", "", "the flotilla program (default: build it)")
	workDir    = flag.String("dir", "", "where to make the run's directory, which a failure keeps")
	keep       = flag.Bool("keep", false, "keep the record and the logs of a run that passes")
	seed       = flag.Uint64("seed", 1, "decides the faults' order, victims and lengths")
	faultList  = flag.String("faults", shortFaults,
		"the faults to inflict, as kill,wipe or all or all,no-wipe")
	length = flag.Duration("for", 0,
		"repeat the faults, shuffled, for this long (default: once each)")
	rate      = flag.Int("rate", 300, "recorded operations a second, in hundreds")
	databases = flag.Int("databases", 40, "the number of ledgers")
	patience  = flag.Duration("patience", 2*time.Minute, "how long any recovery may take")
	diskSize  = flag.String("disk", "4G", "the size of each node's sparse image")
	nodeCPUs  = flag.String("node-cpus", "",
		"a CPU for each node, as 0,1,2,3,4,5; later nodes get the last")
	serveFlags = flag.String("serve-flags", "", "more flags for each node")
	monthEnd   = flag.String("month-end", "",
		"run the benchmark too, with these flags, as '--rate 15000'")
	clientTLS   = flag.Bool("tls", false, "use TLS on the client port too, in TestPromises")
	keyLifetime = flag.Duration("key-lifetime", 10*time.Minute, "shorten it to see keys expire")
	loadTail    = flag.Duration("month-end-tail", 2*time.Minute,
		"how long it runs on, for the last fault to end")
)

func TestPromises(t *testing.T) { runCheck(t, *faultList, *length) }

func TestPromisesWithTrustedDisks(t *testing.T) {
	trustDisks(t)
	runCheck(t, *faultList, *length)
}

func TestSoak(t *testing.T) {
	length, err := time.ParseDuration(os.Getenv("FLOTILLA_SOAK"))
	if err != nil {
		t.Skip("set FLOTILLA_SOAK to a duration")
	}
	runCheck(t, "all", length)
}

func runCheck(t *testing.T, list string, length time.Duration) {
	dir := runDirectory(t)
	images := canMount(t, dir)
	chosen := chooseFaults(t, list, images)
	rec, err := newRecord(filepath.Join(dir, "record.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(rec.close)
	c := startCluster(t, program(t, dir), dir, images, rec)
	l := newLoad(c)
	awaitMonthEnd := startMonthEnd(c, length)

	stopWatching := l.watchBounds()
	replay := l.startCrowd()
	l.start()
	s := &storm{cluster: c, load: l, rand: rand.New(rand.NewPCG(*seed, 0))}
	migrations := s.rage(chosen, length)
	awaitMonthEnd()
	l.stop()
	t.Log(l.rush)
	replay()

	listed := l.finish(migrations)
	c.terminate(c.nodes()...)
	used := stopWatching()
	t.Log(used)
	files := c.replicaFiles()
	violations := append(checkFiles(listed, files), used.check()...)
	ledgers := map[string][]row{}
	for _, db := range l.ledgers {
		if len(files[db.name]) == 0 {
			t.Fatalf("VIOLATION %s has no file", db.name)
		}
		path := files[db.name][0]
		if ledgers[db.name], err = readLedger(path); err != nil {
			t.Fatal("VIOLATION ", err)
		}
	}
	violations = append(violations, checkContents(files, migrations)...)
	violations = append(violations, c.checkLogs()...)
	violations = append(violations, l.rush.audit(files)...)
	t.Logf("%d of %d disks that lost power dropped unsynced data", c.dropped, c.unplugged)
	if c.unplugged > 0 && c.dropped == 0 {
		t.Error("the power losses lost nothing, so they checked nothing")
	}
	violations = append(violations, check(rec.calls, ledgers)...)
	report(t, rec.calls, len(listed), violations)
	os.WriteFile(filepath.Join(dir, "violations.txt"), []byte(strings.Join(violations, "\n")),
		0o644)
	if !t.Failed() {
		t.Run("doctored", func(t *testing.T) { checkDoctored(t, rec.calls, ledgers, files) })
		t.Run("doctored postings", func(t *testing.T) {
			checkDoctoredFirm(t, l.rush.firms[0], files)
		})
	}
}

// rage inflicts the faults, and starts a migration ahead of every eighth. It returns their names.
func (s *storm) rage(chosen []fault, length time.Duration) (migrations []string) {
	began := time.Now()
	s.hold()
	for i := 0; i < len(chosen) && length == 0 || time.Since(began) < length; i++ {
		if i%len(chosen) == 0 && length > 0 {
			s.rand.Shuffle(len(chosen), func(i, j int) {
				chosen[i], chosen[j] = chosen[j], chosen[i]
			})
		}
		if i%8 == 0 {
			migrations = append(migrations, s.load.migrate(len(migrations)))
		}
		f, n, start, acks := chosen[i%len(chosen)], s.shuffled(), time.Now(), s.rec.acknowledged()
		s.rec.event("fault "+f.name, n)
		f.inflict(s, n)
		ended := time.Now()
		s.settle()
		s.load.awaitWrites()
		s.t.Logf("%3d %s %-29s %4.1fs, recovered in %4.1fs, %d writes acknowledged",
			i+1, start.Format(time.TimeOnly), f.name, ended.Sub(start).Seconds(),
			time.Since(ended).Seconds(), s.rec.acknowledged()-acks)
		if s.t.Failed() {
			break
		}
	}
	return migrations
}

func (l *load) migrate(i int) string {
	name := fmt.Sprintf("m%03d", i)
	body, _ := json.Marshal(object{"name": name,
		"sql": "CREATE TABLE IF NOT EXISTS migrated (name); INSERT INTO migrated VALUES ('" +
			name + "');"})
	l.cluster.await("a migration to start", func() bool {
		return l.admin("POST", "/v1/migrations", body).Outcome == ok
	})
	return name
}

// finish takes a last look at everything, lets the cluster come to rest, and lists its databases.
func (l *load) finish(migrations []string) map[string]bool {
	c := l.cluster
	c.settle()
	c.await("the migrations to be done", func() bool {
		var m struct{ State string }
		path := "/v1/migrations/" + migrations[len(migrations)-1]
		json.Unmarshal([]byte(l.admin("GET", path, nil).Received), &m)
		return m.State == "done"
	})
	exists := map[string]bool{}
	for _, name := range l.names.all() {
		c.await(name+" to exist or not", func() bool {
			look := l.names.look(name)
			exists[name] = look.Outcome == ok
			return look.Outcome == ok || look.Code == "NOT_FOUND"
		})
	}
	for _, db := range l.ledgers {
		l.read(db)
	}
	l.awaitIdentical()
	l.awaitRest()
	listed := l.list()
	for name, answers := range exists {
		if answers != listed[name] {
			c.t.Errorf("VIOLATION %s: answers is %v, but listed is %v", name, answers, listed[name])
		}
	}
	return listed
}

func (l *load) awaitRest() {
	l.cluster.await("replicas to stop moving", func() bool {
		before := l.replicaCounts()
		time.Sleep(3 * time.Second)
		return before != "[]" && before == l.replicaCounts()
	})
}

func (l *load) replicaCounts() string {
	var list struct{ Nodes []struct{ Replicas int } }
	json.Unmarshal([]byte(l.admin("GET", "/v1/nodes", nil).Received), &list)
	return fmt.Sprint(list.Nodes)
}

func (l *load) list() map[string]bool {
	listed := map[string]bool{}
	for after := ""; ; {
		var page struct {
			Databases []struct{ Name string }
			Next      string
		}
		l.cluster.await("the list of databases", func() bool {
			reply := l.admin("GET", "/v1/databases?after="+after, nil).Received
			return json.Unmarshal([]byte(reply), &page) == nil
		})
		for _, db := range page.Databases {
			listed[db.Name] = true
		}
		if after = page.Next; after == "" {
			return listed
		}
	}
}

// startMonthEnd imports the benchmark's databases, and returns when its load begins. The function
// that it returns waits for the benchmark's own audit.
func startMonthEnd(c *cluster, length time.Duration) (wait func()) {
	if *monthEnd == "" {
		return func() {}
	}
	if length == 0 {
		c.t.Fatal("-month-end needs -for")
	}
	var urls []string
	for _, n := range c.nodes() {
		urls = append(urls, n.url)
	}
	common := append([]string{"bench", "month-end", "--urls", strings.Join(urls, ","),
		"--secret-file", c.secret}, strings.Fields(*monthEnd)...)
	if c.tls != nil {
		common = append(common, "--ca-file", c.certFile())
	}
	c.run(c.binary, append(common, "--phases", "none")...)

	path := filepath.Join(c.dir, "month-end.log")
	log, err := os.Create(path)
	c.must(err)
	defer log.Close()
	start := time.Now().Add(*patience / 8)
	cmd := exec.Command(c.binary, append(common, "--duration", (length+*loadTail).String(),
		"--start-at", fmt.Sprint(start.Unix()), "--out", filepath.Join(c.dir, "month-end"))...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.must(cmd.Start())
	c.t.Cleanup(func() { cmd.Process.Kill() })
	time.Sleep(time.Until(start))
	return func() {
		err := cmd.Wait()
		out, _ := os.ReadFile(path)
		c.t.Logf("month-end:\n%s", out[max(0, len(out)-3000):])
		if err != nil {
			c.t.Errorf("VIOLATION month-end failed: %v", err)
		}
	}
}

func report(t *testing.T, calls []call, compared int, violations []string) {
	counts := map[string]map[outcome]int{}
	for _, c := range calls {
		if counts[c.Kind] == nil {
			counts[c.Kind] = map[outcome]int{}
		}
		counts[c.Kind][c.Outcome]++
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		n := counts[kind]
		t.Logf("%-12s %7d ok %7d refused %6d unknown", kind, n[ok], n[refused], n[unknown])
	}
	t.Logf("seed %d: %d calls, %d databases compared, %d violations",
		*seed, len(calls), compared, len(violations))
	shown := map[string]int{}
	for _, v := range violations {
		rule, _, _ := strings.Cut(v, ":")
		if shown[rule]++; shown[rule] <= 5 {
			t.Errorf("VIOLATION %.600s", v)
		}
	}
}

func runDirectory(t *testing.T) string {
	dir, err := os.MkdirTemp(*workDir, "independent-")
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		switch {
		case t.Failed():
			t.Logf("the record, the logs and the disks are in %s", dir)
		case *keep:
			os.RemoveAll(filepath.Join(dir, "disks"))
			t.Logf("the record and the logs are in %s", dir)
		default:
			os.RemoveAll(dir)
		}
	})
	return dir
}

func program(t *testing.T, dir string) string {
	if *binaryPath != "" {
		return *binaryPath
	}
	path := filepath.Join(dir, "flotilla")
	out, err := exec.Command("make", "-C", "../..", "build", "BINARY="+path).CombinedOutput()
	if err != nil {
		t.Fatalf("building: %v\n%s", err, out)
	}
	return path
}

func canMount(t *testing.T, dir string) bool {
	probe := exec.Command("sh", "-c", "truncate -s 8M probe.img && mkfs.ext4 -q probe.img && "+
		"mkdir probe && mount -o loop probe.img probe && umount probe && rm -r probe probe.img")
	probe.Dir = dir
	out, err := probe.CombinedOutput()
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("power loss needs root and loop devices, and is never skipped in CI: %s", out)
	}
	return err == nil
}

func chooseFaults(t *testing.T, list string, images bool) (chosen []fault) {
	for word := range strings.SplitSeq(list, ",") {
		name, without := strings.CutPrefix(word, "no-")
		named := func(f fault) bool { return f.name == name }
		switch i := slices.IndexFunc(faults, named); {
		case word == "all":
			chosen = append(chosen, faults...)
		case i < 0:
			t.Fatalf("there is no fault called %q", name)
		case without:
			chosen = slices.DeleteFunc(chosen, named)
		default:
			chosen = append(chosen, faults[i])
		}
	}
	chosen = slices.DeleteFunc(chosen, func(f fault) bool {
		skip := f.needsRoot && !images
		if skip {
			t.Run(f.name, func(t *testing.T) {
				fmt.Fprintf(os.Stderr, "*** SKIPPED %s: it needs root and loop devices ***\n",
					f.name)
				t.SkipNow()
			})
		}
		return skip
	})
	if len(chosen) == 0 {
		t.SkipNow()
	}
	return chosen
}
