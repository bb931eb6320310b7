package main

import (
	"fmt"
	"math/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

func note(f string, a ...any) {
	o := newOp("fault", "")
	o.What = fmt.Sprintf(f, a...)
	fmt.Printf("%s %7.2f %s\n", time.Now().Format("15:04:05.000"), secs(o.T0), o.What)
	record(o)
}

func both(a *Node, others ...*Node) (pairs [][2]*Node) {
	for _, b := range others {
		if a != b {
			pairs = append(pairs, [2]*Node{a, b}, [2]*Node{b, a})
		}
	}
	return pairs
}

// ambush asks a node for the ledgers just as it wakes or reconnects.
func ambush(r *rand.Rand, n *Node) {
	for _, l := range ledgers[:min(len(ledgers), 40)] {
		r := fork(r)
		spawn(func() { l.read(r, n, r.Intn(2) == 0) })
	}
	for i := range *names {
		spawn(func() { lookAt(n, fmt.Sprint("name", i)) })
	}
	time.Sleep(ms(20))
}

func (n *Node) copyDisk() {
	n.freeze()
	sh("rm -rf %[1]s.old; cp -a --sparse=always %[2]s %[1]s.old", n.mnt, n.data)
	n.signal(syscall.SIGCONT)
}

func flip(r *rand.Rand, files []string) {
	if len(files) == 0 {
		return
	}
	f, err := os.OpenFile(pick(r, files...), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer f.Close()
	if st, _ := f.Stat(); st.Size() > 0 {
		at, b := r.Int63n(st.Size()), []byte{0}
		f.ReadAt(b, at)
		b[0] ^= 1 << r.Intn(8)
		f.WriteAt(b, at)
	}
}

var (
	ofAll     = []string{"kill-all", "power-all", "power-all-twice", "full-all", "split", "bridge", "salvage", "term-all", "cell-down"}
	losesDisk = []string{"wipe", "rollback", "old-log", "old-files", "rot", "rot-log", "power-all-wipe", "stale", "torn-copy", "volume-returns", "old-volume-returns", "rescue-lost", "rescue-emptied", "rescue-restored"}
	alone     = []string{"salvage", "rollback", "old-log", "power-all-wipe", "stale", "cell-down", "torn-copy", "old-volume-returns", "rescue-lost", "rescue-emptied", "rescue-restored", "join-and-leave", "start-then-kill"}
	// A database must go on taking writes through any one of these.
	survivable = []string{"kill", "pause", "power", "isolate", "link", "deaf", "mute", "slow", "wipe", "term", "restart", "start-then-kill"}
)

// inject starts a fault on n, or on all, and returns what ends it.
func inject(r *rand.Rand, fault string, n *Node) (undo func()) {
	m := members()
	others := slices.DeleteFunc(slices.Clone(m), func(o *Node) bool { return o == n })
	startAll := func() {
		for _, i := range r.Perm(len(m)) {
			m[i].start()
			time.Sleep(ms(r.Intn(pick(r, 1, 1, 700))))
		}
	}
	cutting := func(pairs [][2]*Node) func() {
		cut(1, pairs...)
		return func() { ambush(r, n); cut(-1, pairs...) }
	}
	fill := func(n *Node) func() {
		leave := pick(r, *leastFree<<10, *diskMB<<20/40, *diskMB<<20/20, *diskMB<<20/14)
		if size := free(n.mnt) - int64(leave); size > 0 && n.mounted {
			note("  %s has %d KiB left", n.name, leave>>10)
			sh("fallocate -l %d %s/filler || true; sync %[2]s/filler || true", size, n.mnt)
			if leave == 0 { // to the last block
				sh("dd if=/dev/zero of=%s/filler bs=4k count=4000 oflag=append,direct conv=notrunc 2>/dev/null || true", n.mnt)
			}
		}
		return func() { n.mount(); os.Remove(n.mnt + "/filler") }
	}
	switch fault {
	case "bucket-hangs", "bucket-cut", "bucket-busy", "bucket-full", "bucket-mute":
		bucketFault.Store(fault)
		return func() { bucketFault.Store("") }
	case "rescue-lost", "rescue-emptied", "rescue-restored":
		r.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		return loseTwo(r, n, others, fault)
	case "join-and-leave":
		return joinAndLeave(m)
	case "start-then-kill": // n dies just after one other node has started, or all
		restarted := pick(r, m, others[:1])
		for _, o := range restarted {
			o.kill()
		}
		startAll()
		wait := ms(r.Intn(pick(r, 200, 200, 1000, 3000)))
		time.Sleep(wait)
		note("  %v after %d started", wait, len(restarted))
		n.kill()
		return n.start
	case "kill":
		n.kill()
		return n.start
	case "term":
		n.awaitFirstLine()
		t0 := now()
		if !n.term(ms(pick(r, 900, 1200, 60000, 60000))) {
			if now()-t0 > 5e10 {
				expect("D72", "", n.name+" a minute after SIGTERM", "running", "stopped")
			}
			cutPower(r, n) // in the middle of folding its files
		} else if expect("D6", "", n.name+"'s exit code after SIGTERM", fmt.Sprint(n.code), "0", "75"); n.code == 0 {
			n.readFiles(t0)
		}
		return n.start
	case "restart":
		if n.awaitFirstLine(); n.running() {
			n.expected.Store(true)
			n.signal(syscall.SIGUSR1)
			select {
			case <-n.done:
			case <-time.After(time.Minute):
				expect("D110", "", n.name+" a minute after SIGUSR1", "running", "stopped")
				n.kill()
			}
		}
		return n.start
	case "term-all":
		for _, n := range m {
			n.term(0)
		}
		time.Sleep(ms(700 + r.Intn(2000)))
		cutPower(r, m...)
		return startAll
	case "pause":
		n.shunned.Store(now() + 6e10)
		n.signal(syscall.SIGSTOP)
		return func() { ambush(r, n); n.signal(syscall.SIGCONT); n.shunned.Store(0) }
	case "stall": // its disk stops answering
		if !n.mounted {
			return func() {}
		}
		sh("fsfreeze -f %s", n.mnt)
		return func() { ambush(r, n); sh("fsfreeze -u %s", n.mnt) }
	case "slow":
		os.WriteFile(n.mnt+".slow", nil, 0o600)
		return func() { os.Remove(n.mnt + ".slow") }
	case "power":
		cutPower(r, n)
		return n.start
	case "power-twice":
		cutPower(r, n)
		return func() { n.start(); time.Sleep(ms(r.Intn(2000))); cutPower(r, n); n.start() }
	case "kill-then-power": // it starts on what is only in the page cache
		n.kill()
		n.start()
		time.Sleep(ms(r.Intn(1500)))
		cutPower(r, n)
		return n.start
	case "kill-all":
		for _, n := range m {
			n.expected.Store(true)
			n.signal(syscall.SIGKILL)
		}
		for _, n := range m {
			n.kill()
		}
		return startAll
	case "power-all":
		cutPower(r, m...)
		return startAll
	case "power-all-twice":
		cutPower(r, m...)
		return func() { startAll(); time.Sleep(ms(r.Intn(2500))); cutPower(r, m...); startAll() }
	case "power-all-wipe":
		cutPower(r, m...)
		n.mount()
		n.empty()
		return startAll
	case "salvage":
		cutPower(r, m...)
		salvage(others)
		return startAll
	case "cell-down":
		down := cellOf(n)
		cutPower(r, down...)
		return startAll
	case "isolate":
		return cutting(both(n, m...))
	case "link":
		return cutting(both(n, pick(r, others...)))
	case "links":
		return cutting(both(n, pick(r, others...), pick(r, others...), pick(r, others...)))
	case "deaf", "mute":
		return cutting(slices.DeleteFunc(both(n, m...), func(p [2]*Node) bool { return (p[0] == n) == (fault == "deaf") }))
	case "split", "bridge":
		r.Shuffle(len(m), func(i, j int) { m[i], m[j] = m[j], m[i] })
		far := m[len(m)/2:]
		if fault == "bridge" {
			far = far[1:]
		}
		var pairs [][2]*Node
		for _, a := range m[:len(m)/2] {
			pairs = append(pairs, both(a, far...)...)
		}
		return cutting(pairs)
	case "flap":
		for range 4 {
			undo := cutting(both(n, m...))
			time.Sleep(ms(r.Intn(1200)))
			undo()
			time.Sleep(ms(r.Intn(500)))
		}
		return func() {}
	case "reset": // its connections to other nodes break
		for range 10 {
			sh("nsenter --net=%s.ns ss -K '( sport = 7070 or dport = 7070 )' >/dev/null 2>&1 || true", n.mnt)
			time.Sleep(ms(r.Intn(300)))
		}
		return func() {}
	case "full":
		return fill(n)
	case "full-all":
		var undos []func()
		for _, n := range m {
			undos = append(undos, fill(n))
		}
		return func() {
			for _, u := range undos {
				u()
			}
		}
	case "wipe":
		n.kill()
		n.mount()
		n.empty()
		return n.start
	case "rollback", "old-log", "old-files", "stale":
		if fault == "stale" { // one node misses what follows
			others[0].kill()
			time.Sleep(ms(1500))
		}
		n.copyDisk()
		time.Sleep(ms(pick(r, 50, 500, 3000)))
		n.kill()
		if fault == "stale" { // nobody is there to tell it
			for _, o := range others {
				o.kill()
			}
		}
		part := map[string]string{"old-log": "/log", "old-files": "/db"}[fault]
		sh("rm -rf %[2]s%[3]s; cp -a %[1]s.old%[3]s %[2]s%[3]s; rm -rf %[1]s.old; sync -f %[2]s", n.mnt, n.data, part)
		return func() { n.start(); others[0].start(); time.Sleep(ms(4000)); startAll() }
	case "torn-copy": // restored from a copy that was made while it ran
		sh("rm -rf %[1]s.old; cp -a --sparse=always %[2]s %[1]s.old 2>/dev/null || true", n.mnt, n.data)
		time.Sleep(ms(pick(r, 50, 500, 3000)))
		n.kill()
		sh("rm -rf %[2]s; cp -a %[1]s.old %[2]s; rm -rf %[1]s.old; sync -f %[2]s", n.mnt, n.data)
		return func() { n.start(); time.Sleep(ms(3000)) }
	case "volume-returns", "old-volume-returns": // after the node has run on an empty directory
		if fault == "volume-returns" {
			n.kill()
		}
		n.copyDisk()
		time.Sleep(ms(500))
		n.kill()
		n.empty()
		n.start()
		return func() {
			n.kill()
			n.mount()
			sh("rm -rf %[2]s; cp -a %[1]s.old %[2]s; rm -rf %[1]s.old; sync -f %[2]s", n.mnt, n.data)
			n.start()
			time.Sleep(ms(3000))
		}
	case "rot":
		files, _ := filepath.Glob(n.data + "/db/*/*")
		for range 8 {
			flip(r, files)
		}
		return func() { repair() }
	case "rot-log":
		n.kill()
		n.mount()
		files, _ := filepath.Glob(n.data + "/log/*")
		for range 3 {
			flip(r, files)
		}
		return n.start
	}
	fatal("no fault is called %q", fault)
	return nil
}

// readFiles reads the files of a node that has exited 0: each must have all that was acknowledged before its signal.
func (n *Node) readFiles(signalled int64) {
	each(func(l *Ledger) {
		files, _ := filepath.Glob(n.data + "/db/*/" + l.name + ".db")
		for _, f := range files {
			o := newOp("file", l.name)
			o.What = n.name
			l.readFile(o, "D6", f, signalled, now())
			record(o)
		}
	})
}

// repair has every ledger read, so that damage which nothing has met yet is found before the next disk is lost.
func repair() {
	for _, l := range ledgers {
		l.verify()
	}
}

func cellOf(n *Node) (cell []*Node) {
	text, _ := flotilla(n, "cell", "list")
	for _, line := range strings.Split(text, "\n") {
		if f := strings.Fields(line); len(f) == 4 && slices.Contains(strings.Split(f[3], ","), n.name) {
			for _, o := range members() {
				if slices.Contains(strings.Split(f[3], ","), o.name) {
					cell = append(cell, o)
				}
			}
		}
	}
	return cell
}

// salvage checks that all nodes but one, just after a power loss, hold every acknowledged write.
func salvage(nodes []*Node) {
	time.Sleep(ms(200))
	dir, t := work+"/salvaged", now()
	defer os.RemoveAll(dir)
	args := []string{"salvage", "--choose"}
	for _, n := range nodes {
		n.mount()
		text, code := flotilla(n, "salvage", n.data, dir+"/"+n.name)
		os.WriteFile(fmt.Sprintf("%s/salvage-%.0f-%s.txt", *out, secs(t), n.name), []byte(text), 0o644)
		expect("D47", "", "salvage of "+n.name, fmt.Sprint(code), "0", "3")
		args = append(args, dir+"/"+n.name)
	}
	text, _ := flotilla(nodes[0], append(args, dir+"/newest")...)
	os.WriteFile(fmt.Sprintf("%s/salvage-%.0f-choose.txt", *out, secs(t)), []byte(text), 0o644)
	for _, l := range ledgers {
		file := dir + "/newest/" + l.name + ".db"
		if _, err := os.Stat(file); err != nil {
			expect("D48", l.name, "newest/NAME.db", "missing", "there")
			continue
		}
		expect("D48", l.name, "integrity of the salvaged file", sqlite(file, "PRAGMA integrity_check(3)"), "ok")
		o := newOp("salvage", l.name)
		o.T0, o.Log = t, numbers(sqlite(file, "SELECT op*16+part FROM log ORDER BY seq"))
		record(o)
	}
}

// everyLedgerWrites waits until each ledger has acknowledged a write that was sent after this moment.
func everyLedgerWrites(r *rand.Rand, promise, when string, patience time.Duration) {
	t0 := now()
	late := awaitWrites(r, patience)
	expect(promise, "", fmt.Sprintf("ledgers with no write in %v %s", patience, when), strings.Join(late, " "), "")
	fmt.Printf("  %s: the wait for writes %s took %.1f s\n", promise, when, secs(now()-t0))
}

// awaitWrites returns the ledgers that took no write in time.
func awaitWrites(r *rand.Rand, patience time.Duration) []string {
	t0 := now()
	for {
		var late []string
		for _, l := range ledgers {
			if l.wrote.Load() < t0 {
				late = append(late, l.name)
				if r := fork(r); len(late) < 100 {
					spawn(func() { l.write(r, "batch") })
				}
			}
		}
		if len(late) == 0 || now()-t0 > int64(patience) {
			return late
		}
		time.Sleep(ms(500))
	}
}

var resizing chan struct{}

// resize adds or removes a node beside the faults, so that the cluster swings between its first size and -grow-to.
func resize(r *rand.Rand, shrinking *bool, leaving **Node) {
	m := members()
	if n := *leaving; n != nil {
		select {
		case <-resizing:
			n.gone.Store(true)
			n.kill()
			note("%s is removed", n.name)
			*leaving = nil
		default:
		}
		return
	}
	if *shrinking = len(m) >= *growTo || *shrinking && len(m) > *founders; !*shrinking {
		var peers []string
		for _, n := range m {
			peers = append(peers, n.ip+":7070")
		}
		n := newNode(strings.Join(peers, ","))
		note("join %s", n.name)
		n.start()
		return
	}
	n, done := pick(r, m...), make(chan struct{})
	*leaving, resizing = n, done
	n.leaving.Store(true)
	note("remove %s", n.name)
	go func() {
		defer close(done)
		var text string
		for end := time.Now().Add(6 * time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
			via, code := anyNode(), 0
			if via == n {
				continue
			}
			if text, code = flotilla(via, "node", "remove", n.name, "--timeout", "5s", "--max-time", "30s"); code == 0 || strings.Contains(text, "NOT_FOUND") {
				return
			}
		}
		expect("D69", "", "removing "+n.name+": "+text, "stuck", "done")
	}()
}

func nemesis(r *rand.Rand, faults []string, end time.Time) {
	var shrinking bool
	var leaving *Node
	sound := true // no disk has been lost since status last said healthy
	for time.Now().Before(end) {
		time.Sleep(ms(r.Intn(pick(r, 500, 3000, 5000))))
		if *growTo > 0 {
			resize(r, &shrinking, &leaving)
		}
		if len(faults) == 0 {
			continue
		}
		m := slices.DeleteFunc(members(), func(n *Node) bool { return n.leaving.Load() && !n.running() })
		r.Shuffle(len(m), func(i, j int) { m[i], m[j] = m[j], m[i] })
		round := []string{pick(r, faults...)}
		for range pick(r, 0, 0, 1, 1, 2) {
			f, first := pick(r, faults...), round[0]
			if !slices.Contains(alone, first) && !slices.Contains(alone, f) && !slices.Contains(losesDisk, f) && len(round) < *overlap &&
				!slices.Contains(ofAll, round[len(round)-1]) && !(slices.Contains(ofAll, f) && (slices.Contains(round, "stall") || first == "rot" || slices.Contains(round, "pause"))) {
				round = append(round, f)
			}
		}
		if slices.Contains(losesDisk, round[0]) || round[0] == "salvage" {
			if !awaitHealthy("D38") {
				return
			}
			sound = true
		}
		mustGoOn := len(round) == 1 && slices.Contains(survivable, round[0]) && (r.Intn(2) == 0 || round[0] == "start-then-kill")
		if mustGoOn && !sound {
			if sound = awaitHealthy("D38"); !sound {
				return
			}
		}
		var undos []func()
		for i, f := range round {
			note("%s %s", f, m[i].name)
			undos = append(undos, inject(r, f, m[i]))
			time.Sleep(ms(r.Intn(pick(r, 10, 300, 2500))))
		}
		if mustGoOn {
			goOnWithout(fork(r), m[0], round[0])
		} else if !slices.Contains(ofAll, round[len(round)-1]) || !strings.Contains(round[len(round)-1], "-all") || round[len(round)-1] == "full-all" {
			wait := r.Intn(pick(r, 1000, 4000, *hold*1000))
			for ; *growTo > 0 && wait > 3000; wait -= 3000 { // cells change while a node is away
				time.Sleep(ms(3000))
				resize(r, &shrinking, &leaving)
			}
			time.Sleep(ms(wait))
		}
		sound = sound && !slices.Contains(losesDisk, round[0]) && *deadAfter == "10m"
		for _, i := range r.Perm(len(undos)) {
			note("end of %s %s", round[i], m[i].name)
			undos[i]()
			time.Sleep(ms(r.Intn(pick(r, 10, 1500))))
		}
		for _, n := range m {
			if !n.leaving.Load() && !n.gone.Load() {
				n.start()
			}
		}
		if len(loss.started) > 0 && loss.node != nil && !awaitHealthy("D124") {
			return
		}
	}
	if leaving != nil {
		<-resizing
		resize(r, &shrinking, &leaving)
	}
}
