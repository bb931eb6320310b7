// Record writes down what clients send and get while the nodes of a real cluster fail, and judges that against the
// promises. It was written from the documents alone. See README.md.
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	crashes = "kill,term,restart,pause,power,power-twice,kill-then-power,"
	network = "isolate,link,links,deaf,mute,flap,reset,split,bridge,"
	power   = "power-all,power-all-twice,kill-all,term-all,"
	buckets = "bucket-hangs,bucket-cut,bucket-busy,bucket-full,bucket-mute,"
	disks   = "wipe,rollback,old-log,old-files,rot,rot-log,power-all-wipe,torn-copy,volume-returns,old-volume-returns,"
)

// A profile is a set of flags, which those on the command line override.
var profiles = map[string]string{
	"calm":     "-faults=",
	"mixed":    "-faults=" + crashes + network + power + "slow,stall,full,wipe,rollback,salvage",
	"power":    "-faults=" + power + "power,power-twice,kill-then-power,term,salvage,power-all-wipe -log-limit=16MiB",
	"network":  "-faults=" + network + "pause,pause,kill,slow,stall -ledgers=8",
	"disks":    "-faults=" + disks + "kill,pause,power,isolate",
	"full":     "-faults=full,full,full,full-all,full-all,kill,power,power-all,pause,wipe -disk=256 -hold=15 -ledgers=16",
	"elastic":  "-faults=" + crashes + "isolate,link,power-all -nodes=4 -grow-to=7",
	"cells":    "-faults=" + crashes + "isolate,links,split,power-all,cell-down -nodes=8 -grow-to=13 -ledgers=60 -names=8 -bulk=1",
	"heavy":    "-faults=" + crashes + "isolate,power-all,wipe,slow -ledgers=300 -clients=400 -pause=0 -pin -bulk=1 -disk=1024 -log-limit=64MiB",
	"overload": "-faults=" + crashes + "isolate,link,power-all -nodes=3 -overlap=1 -hold=4 -ledgers=12 -clients=150 -pause=0 -pin -bulk=1",
	"large":    "-faults=" + crashes + power + "isolate,wipe,rollback -ledgers=4 -clients=16 -bulk=40 -disk=1536",
	"stale":    "-faults=stale -nodes=3",
	"three":    "-faults=" + crashes + power + "isolate,link,deaf,mute,flap,slow,wipe,rollback -nodes=3 -overlap=2",
	"backup":   "-faults=" + crashes + network + power + "slow,wipe -ledgers=6 -clients=12 -diaries=8 -archivists=6 -bulk=1 -log-limit=128MiB",
	"tenants":  "-faults=" + network + "link,link,pause,kill,restart,slow,stall -ledgers=8 -cancel=2",
	"hasty":    "-faults=" + crashes + network + power + "slow,wipe -dead-after=3s -key-lifetime=1s -ledgers=12",
	"names":    "-faults=restart,restart,kill,kill,pause,isolate,link," + power + "power,wipe -ledgers=8 -names=40 -diaries=0",
	"posts":    "-faults=" + crashes + network + "power-all,kill-all,slow -ledgers=8 -ours=25 -bursts=97 -transfers=8 -fail=2000 -pause=5 -diaries=0",
	"bucket":   "-faults=" + buckets + buckets + crashes + "isolate,kill-all,wipe -s3 -hold=20 -ledgers=6 -clients=12 -diaries=4 -archivists=4 -bulk=1 -log-limit=128MiB -disk=1024",
	"rescue":   "-faults=rescue-lost,rescue-emptied,rescue-restored -ledgers=40 -clients=16 -names=0 -diaries=0 -archivists=0 -bulk=1",
	"starts":   "-faults=start-then-kill -ledgers=12 -clients=12 -bulk=1",
	"drain":    "-faults=join-and-leave -ledgers=30 -clients=16 -hold=4",
	"blind":    "-faults=" + network + "pause,kill,restart -ledgers=8 -blind=300",
}

var (
	profile     = flag.String("profile", "mixed", "calm, mixed, power, network, disks, full, elastic, cells, heavy, overload, large, stale, three, backup, tenants, hasty, names, posts, bucket, rescue, starts, drain or blind")
	seed        = flag.Int64("seed", 1, "decides the faults and the requests; timing still varies")
	length      = flag.Duration("time", 2*time.Minute, "how long faults go on")
	out         = flag.String("out", "", "where the record and the logs go (default: a temporary directory, kept only on failure)")
	rejudge     = flag.String("judge", "", "judge this record again, and run nothing")
	doctored    = flag.Bool("doctor", false, "also show that the judge catches lies in the record")
	faultList   = flag.String("faults", "", "the faults to choose from: see faults.go")
	overlap     = flag.Int("overlap", 3, "the most faults at once")
	hold        = flag.Int("hold", 8, "seconds that a fault may last")
	founders    = flag.Int("nodes", 5, "nodes at first")
	growTo      = flag.Int("grow-to", 0, "add nodes up to this many, remove them again, and so on")
	nLedgers    = flag.Int("ledgers", 24, "databases that last")
	names       = flag.Int("names", 4, "names that are created and deleted over and over")
	nClients    = flag.Int("clients", 48, "clients of the ledgers")
	diaries     = flag.Int("diaries", 2, "clients that restore, delete and undelete a database of their own")
	archivists  = flag.Int("archivists", 1, "clients that read ledgers back from the backup; with no diaries either, 0 turns it off")
	cancelOneIn = flag.Int("cancel", 8, "one in so many listed queries is cancelled")
	blindShare  = flag.Int("blind", 0, "operations in 1,000, up to 350, that send transactions without acting on answers")
	oursShare   = flag.Int("ours", 30, "operations in 100 that use Flotilla's own clients")
	burstShare  = flag.Int("bursts", 25, "of the others in 100, those that are bursts of small writes")
	transfers   = flag.Int("transfers", 0, "clients whose writes cancel out")
	failOneIn   = flag.Int("fail", 400, "one in so many of those writes fails, and one is slow")
	pause       = flag.Int("pause", 30, "the most milliseconds between a client's operations")
	bulkMB      = flag.Int("bulk", 5, "megabytes in the largest transaction")
	longest     = flag.Int("longest", 600000, "steps of the longest report")
	diskMB      = flag.Int("disk", 512, "megabytes of each disk, which lies in memory")
	leastFree   = flag.Int("least-free", 0, "KiB that the fullest disk has left")
	logLimit    = flag.String("log-limit", "32MiB", "for serve")
	deadAfter   = flag.String("dead-after", "10m", "for serve")
	keyLifetime = flag.Duration("key-lifetime", 10*time.Minute, "for serve")
	serveFlags  = flag.String("serve", "", "more flags for serve")
	earlier     = flag.String("earlier", "", "the last release's binary: it founds the cluster, and each restart picks a build until the faults are over")
	s3          = flag.Bool("s3", false, "back up to bin/versitygw, which the bucket's faults need, and not to a directory")
	pin         = flag.Bool("pin", false, "give each node one CPU")

	epoch    = time.Now()
	recordMu sync.Mutex
	recorder *bufio.Writer
)

func now() int64           { return int64(time.Since(epoch)) }
func secs(t int64) float64 { return float64(t) / 1e9 }
func exitGoroutine()       { runtime.Goexit() }

func record(o *Op) {
	o.T1 = now()
	var b bytes.Buffer
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false)
	e.Encode(o)
	recordMu.Lock()
	defer recordMu.Unlock()
	recorder.Write(b.Bytes())
}

// expect records one fact, and what the promise allows.
func expect(promise, db, what, got string, want ...string) {
	o := newOp("expect", db)
	o.Promise, o.What, o.Got, o.Want = promise, what, got, want
	if !slices.Contains(want, got) {
		fmt.Printf("%s %7.2f !! %s %s %.600s: %.300s\n", time.Now().Format("15:04:05.000"), secs(o.T0), promise, db, what, got)
	}
	record(o)
}

func load(file string) (ops []*Op) {
	f, err := os.Open(file)
	if err != nil {
		fatal("%v", err)
	}
	defer f.Close()
	for d := json.NewDecoder(bufio.NewReader(f)); ; {
		o := new(Op)
		if err := d.Decode(o); err == io.EOF {
			return ops
		} else if err != nil {
			fatal("reading the record: %v", err)
		}
		ops = append(ops, o)
	}
}

func main() {
	flag.Parse()
	preset, ok := profiles[*profile]
	if !ok {
		fatal("no such profile")
	}
	flag.CommandLine.Parse(append(strings.Fields(preset), os.Args[1:]...))
	file, temporary := *rejudge, *out == "" && *rejudge == ""
	if file == "" {
		if temporary {
			*out, _ = os.MkdirTemp("", "flotilla-check-")
		}
		*out, _ = filepath.Abs(*out)
		os.MkdirAll(*out, 0o755)
		file = *out + "/record.jsonl"
		f, err := os.Create(file)
		if err != nil {
			fatal("%v", err)
		}
		recorder, bin = bufio.NewWriter(f), os.Getenv("FLOTILLA")
		run()
		recordMu.Lock()
		recorder.Flush()
	}
	ops := load(file)
	summarise(ops)
	broken, shown := judge(ops), map[string]int{}
	for _, v := range broken {
		k := v.Promise + digits.ReplaceAllString(fmt.Sprintf("%.40s", v.Text), "")
		if shown[k]++; shown[k] <= 3 {
			fmt.Printf("BROKEN %s at %.2f s, %s, %s op %d: %.700s\n", v.Promise, secs(v.Op.T0), v.Op.DB, v.Op.Kind, v.Op.ID, v.Text)
		}
	}
	if *doctored && !doctor(func() []*Op { return load(file) }) {
		fatal("the judge missed a lie")
	}
	if len(broken) > 0 {
		fmt.Printf("FAIL: %d violations; the record is %s\n", len(broken), file)
		os.Exit(1)
	}
	fmt.Printf("PASS: profile %s, seed %d, %d operations\n", *profile, *seed, len(ops))
	if temporary {
		sh("umount -l %s; rm -rf %s", work, *out)
	}
}

func each(f func(l *Ledger)) {
	var wg sync.WaitGroup
	for i := range 8 {
		wg.Add(1)
		go func() {
			defer wg.Done()
			for ; i < len(ledgers); i += 8 {
				f(ledgers[i])
			}
		}()
	}
	wg.Wait()
}

func run() {
	r := rand.New(rand.NewSource(*seed))
	setUp()
	for range *founders {
		newNode("")
	}
	if *s3 {
		startS3()
	}
	defer func() {
		for _, n := range allNodes {
			n.kill()
		}
	}()
	found()
	if !awaitHealthy("B1") {
		return
	}
	var seedFiles [2][][]byte // of every layout that SQLite has, without a full-text index and with one
	for i, pragmas := range []string{"", "page_size=1024", "auto_vacuum=1", "page_size=65536", "", "page_size=512", "journal_mode=wal", "page_size=8192; PRAGMA auto_vacuum=2"} {
		if pragmas != "" {
			pragmas = "PRAGMA " + pragmas + ";"
		}
		for k, words := range []string{plainWords, indexedWords} {
			os.WriteFile(work+"/schema.sql", []byte(pragmas+words+schema), 0o600)
			sh("cd %s; sqlite3 ledger%d-%d.db <schema.sql", work, i, k)
			b, _ := os.ReadFile(fmt.Sprintf("%s/ledger%d-%d.db", work, i, k))
			seedFiles[k] = append(seedFiles[k], b)
		}
	}
	sh(`cd %s; sqlite3 name.db "CREATE TABLE mark(m); INSERT INTO mark VALUES('MARK00000000'); CREATE TABLE t(x)"`, work)
	nameFile, _ = os.ReadFile(work + "/name.db")
	for i := range *nLedgers {
		ledgers = append(ledgers, &Ledger{name: fmt.Sprint("ledger", i), fed: i%2 == 1 && i < 14 && *earlier == ""})
	}
	each(func(l *Ledger) {
		o := &Op{DB: l.name}
		i := slices.Index(ledgers, l)
		layouts := seedFiles[i%4/3]
		seedFile := layouts[(i/2+int(*seed))%len(layouts)]
		until(o, func() bool {
			s, _ := o.admin("PUT", "?applied_through=none", seedFile, time.Minute)
			return s == 201 || s == 409
		})
		for body, to := range map[string]*string{"{}": &l.token, `{"read_only":true}`: &l.readOnly} {
			until(o, func() bool {
				var t struct{ Token string }
				_, b := o.admin("POST", "/tokens", []byte(body), time.Minute)
				json.Unmarshal(b, &t)
				*to = t.Token
				return t.Token != ""
			})
		}
	})
	newIDs()
	launch := func(f func(*rand.Rand)) { r := fork(r); spawn(func() { f(r) }) }
	if *diaries+*archivists > 0 {
		startBackup()
	}
	for range *diaries {
		launch(diarist)
	}
	for range *archivists {
		launch(archivist)
	}
	startOurClients()
	if *earlier == "" {
		makeTokens()
		startFeeds(launch)
		launch(revoker)
	}
	launch(canceller)
	launch(canceller)
	launch(suspender)
	for range *nClients {
		launch(user)
	}
	for i := range *names {
		launch(func(r *rand.Rand) { owner(r, fmt.Sprint("name", i)) })
		launch(onlooker)
	}
	for i := range *transfers {
		launch(func(r *rand.Rand) { transferrer(r, fmt.Sprint("till", i)) })
	}
	launch(migrator)
	for range *names / 4 {
		launch(newcomer)
	}
	launch(patient)
	for range 4 { // snapshots that last through checkpoints, moves and elections
		launch(func(r *rand.Rand) {
			for ; !stopping.Load(); time.Sleep(ms(100)) {
				pick(r, ledgers[:min(len(ledgers), 6)]...).snapshot(r, 60)
			}
		})
	}
	nemesis(fork(r), strings.FieldsFunc(*faultList, func(c rune) bool { return c == ',' }), time.Now().Add(*length))

	note("the faults are over")
	if mixed() {
		upgrade()
	}
	everyLedgerWrites(r, "B16", "after the last fault", time.Minute)
	_, metrics := request(anyNode(), "GET", "/metrics", admin, nil, ms(5000))
	for _, line := range strings.Split(string(metrics), "\n") {
		if strings.HasPrefix(line, "flotilla_sql_visits_total") || strings.HasPrefix(line, "flotilla_route_polled_total") {
			fmt.Println("at one node, since it started:", line)
		}
	}
	stopping.Store(true)
	clients.Wait()
	awaitHealthy("D38")
	if *earlier == "" {
		drainFeeds()
	}
	each(func(l *Ledger) {
		o := newOp("final", l.name)
		for try := 0; try < 20; try++ {
			s := &Stream{op: o, token: admin, once: true}
			if res := s.run("each", ms(10000), "SELECT op*16+part FROM log ORDER BY seq")[0]; res.Code == "OK" {
				for _, row := range res.Rows {
					o.Log = append(o.Log, row[0])
				}
				record(o)
				l.read(rand.New(rand.NewSource(o.ID)), nil, true)
				break
			}
			time.Sleep(ms(500))
		}
		if migrations > 0 {
			l.migrated("D87", migrations)
		}
		l.verify()
	})
	if *diaries+*archivists > 0 {
		s := backupNow()
		expect("D140", "", fmt.Sprintf("gaps in the backup, which is %s: %s", s.State, s.Problems), fmt.Sprint(s.Gaps), "0")
		t := now()
		time.Sleep(10 * time.Second)
		each(func(l *Ledger) {
			o := newOp("saved", l.name)
			l.fromBucket(o, t)
			record(o)
		})
	}
	for i := range *names {
		look(fmt.Sprint("name", i))
	}
	awaitHealthy("D38")
	for end := time.Now().Add(time.Minute); status().Moving > 0 && time.Now().Before(end); {
		time.Sleep(ms(500))
	}
	time.Sleep(2 * time.Second)
	compareFiles()
	if *diaries+*archivists > 0 && *growTo == 0 {
		recoverAll()
	}
	for _, n := range allNodes {
		b, _ := os.ReadFile(*out + "/" + n.name + ".log")
		expect("D9", "", n.name+".log has a panic or a race", fmt.Sprint(bytes.Contains(b, []byte("panic")) || bytes.Contains(b, []byte("fatal error")) || bytes.Contains(b, []byte("DATA RACE"))), "false")
		expect("D107", "", n.name+".log has a token", fmt.Sprint(bytes.Contains(b, []byte("eyJhbGci"))), "false")
	}
}

// compareFiles stops the cluster, and reads every replica as a plain file.
func compareFiles() {
	t := now()
	for _, n := range members() {
		n.term(0)
	}
	for _, n := range members() {
		select {
		case <-n.done:
			expect("D6", "", n.name+"'s exit code after SIGTERM", fmt.Sprint(n.code), "0")
		case <-time.After(2 * time.Minute):
			expect("D6", "", n.name+" two minutes after SIGTERM", "running", "stopped")
		}
	}
	each(func(l *Ledger) {
		sums, current := map[[32]byte]int{}, 0
		for _, n := range members() {
			files, _ := filepath.Glob(n.data + "/db/*/" + l.name + ".db")
			for _, f := range files {
				b, _ := os.ReadFile(f)
				sum := sha256.Sum256(b)
				if sums[sum]++; sums[sum] == 1 {
					o := newOp("file", l.name)
					l.readFile(o, "D6", f, t, now())
					record(o)
					if len(sums) == 1 { // a write whose outcome was unknown may have come since the last read
						o = newOp("final", l.name)
						o.Log = numbers(sqlite(f, "SELECT op*16+part FROM log ORDER BY seq"))
						record(o)
					}
				}
				current++
			}
		}
		expect("B6", l.name, fmt.Sprintf("its %d files are at least three, and identical", current), fmt.Sprint(len(sums) == 1 && current >= 3), "true")
	})
}
