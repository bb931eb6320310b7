package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// A Node is one process, in a network namespace of its own, on an ext4 image of its own.
type Node struct {
	i                        int
	name, ip, mnt, data, img string
	join                     string
	cmd                      *exec.Cmd
	done                     chan struct{}
	code                     int
	expected, gone, leaving  atomic.Bool
	shunned                  atomic.Int64 // clients mostly avoid it until then
	mounted                  bool
	startedAt                int64
}

var (
	nodesMu          sync.Mutex
	allNodes         []*Node
	work, bin, admin string
)

func members() (out []*Node) {
	nodesMu.Lock()
	defer nodesMu.Unlock()
	for _, n := range allNodes {
		if !n.gone.Load() {
			out = append(out, n)
		}
	}
	return out
}

func fatal(f string, a ...any) {
	fmt.Printf("THE CHECK ITSELF FAILED: "+f+"\n", a...)
	os.Exit(2)
}

func sh(f string, a ...any) string {
	out, err := exec.Command("sh", "-ec", fmt.Sprintf(f, a...)).CombinedOutput()
	if err != nil {
		fatal("%s: %v: %s", fmt.Sprintf(f, a...), err, out)
	}
	return strings.TrimSpace(string(out))
}

func setUp() {
	work = *out + "/disks"
	sh("mkdir -p %[1]s; mount -t tmpfs -o size=12g none %[1]s; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward", work)
	sh("echo 1 >/proc/sys/net/ipv4/tcp_tw_reuse; echo '2000 65000' >/proc/sys/net/ipv4/ip_local_port_range")
	sh(`nft 'add table ip t; add chain ip t f { type filter hook forward priority 0; }'`)
	sh("%s secret %s/secret", bin, work)
	admin = sh("%s token --secret-file %s/secret --admin", bin, work)
}

func newNode(join string) *Node {
	i := len(allNodes) + 1
	n := &Node{i: i, name: fmt.Sprint("n", i), ip: fmt.Sprintf("10.9.%d.2", i), join: join}
	n.mnt, n.img = work+"/"+n.name, work+"/"+n.name+".img"
	n.data = n.mnt + "/data"
	sh(`ns=%[1]s.ns; touch $ns; unshare --net=$ns true; ip link add v%[2]d type veth peer name eth0 netns $ns
		ip addr add 10.9.%[2]d.1/24 dev v%[2]d; ip link set v%[2]d up
		nsenter --net=$ns sh -ec 'ip link set lo up; ip addr add 10.9.%[2]d.2/24 dev eth0; ip link set eth0 up; ip route add default via 10.9.%[2]d.1'
		mkdir %[1]s; truncate -s %[3]dM %[1]s.img; mkfs.ext4 -q -m 0 -b 4096 -i 16384 %[1]s.img`, n.mnt, i, *diskMB)
	n.mount()
	nodesMu.Lock()
	allNodes = append(allNodes, n)
	nodesMu.Unlock()
	return n
}

func (n *Node) mount() {
	if !n.mounted {
		sh("for i in 1 2 3 4 5; do mount -o loop,discard %s %s && exit; sleep 0.2; done; exit 1", n.img, n.mnt)
		n.mounted = true
	}
}

func (n *Node) running() bool {
	if n.done == nil {
		return false
	}
	select {
	case <-n.done:
		return false
	default:
		return true
	}
}

func (n *Node) start() {
	if n.running() || n.gone.Load() {
		return
	}
	n.mount()
	n.noteStart()
	args := []string{"--net=" + n.mnt + ".ns"}
	if *pin {
		c := cpus()
		args = append(args, "taskset", "-c", fmt.Sprint(c[n.i%len(c)]))
	}
	binary := bin
	if mixed() && (n.done == nil || rand.Intn(3) == 0) {
		binary = *earlier
	}
	args = append(args, binary, "serve", "--name", n.name, "--data", n.data, "--secret-file", work+"/secret", "--http", n.ip+":8080",
		"--plain-http", "--peer", n.ip+":7070", "--log-limit", *logLimit, "--slow-while", n.mnt+".slow", "--dead-after", *deadAfter,
		"--key-lifetime", keyLifetime.String())
	args = append(args, strings.Fields(*serveFlags)...)
	if n.join != "" {
		args = append(args, "--join", n.join)
	} else {
		var f []string
		for i := 1; i <= *founders; i++ {
			f = append(f, fmt.Sprintf("n%d=10.9.%d.2:7070", i, i))
		}
		args = append(args, "--init", strings.Join(f, ","))
	}
	log, _ := os.OpenFile(*out+"/"+n.name+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	fmt.Fprintf(log, "---- %s started at %.3f\n", binary, secs(now()))
	cmd := exec.Command("nsenter", args...)
	cmd.Stdout, cmd.Stderr = log, log
	n.expected.Store(false)
	if err := cmd.Start(); err != nil {
		fatal("%v", err)
	}
	done := make(chan struct{})
	n.cmd, n.done = cmd, done
	go func() {
		cmd.Wait()
		log.Close()
		n.code = cmd.ProcessState.ExitCode()
		if !n.expected.Load() && !n.leaving.Load() {
			promise := "D9"
			if free(n.mnt) < 4<<20 {
				promise = "D54"
			}
			expect(promise, "", n.name+" ended by itself: "+sh("tail -n 2 %s/%s.log | cut -c1-400", *out, n.name), fmt.Sprint("exit ", n.code), "running")
		}
		close(done)
	}()
}

func cpus() (c []int) {
	var mask [16]uint64
	syscall.RawSyscall(syscall.SYS_SCHED_GETAFFINITY, 0, 128, uintptr(unsafe.Pointer(&mask)))
	for i := 0; i < 1024; i++ {
		if mask[i/64]>>(i%64)&1 == 1 {
			c = append(c, i)
		}
	}
	return c
}

func free(dir string) int64 {
	var s syscall.Statfs_t
	syscall.Statfs(dir, &s)
	return int64(s.Bavail) * s.Bsize
}

func (n *Node) signal(s syscall.Signal) {
	if n.running() {
		n.cmd.Process.Signal(s)
	}
}

func (n *Node) kill() {
	if n.running() {
		n.expected.Store(true)
		n.signal(syscall.SIGKILL)
		<-n.done
	}
}

// term stops the node cleanly, and says whether it ended within the time given.
func (n *Node) term(patience time.Duration) bool {
	if !n.running() {
		return false
	}
	n.expected.Store(true)
	n.signal(syscall.SIGTERM)
	select {
	case <-n.done:
		return true
	case <-time.After(patience):
		return false
	}
}

// freeze stops the process, and waits until none of its threads is running.
func (n *Node) freeze() {
	n.signal(syscall.SIGSTOP)
	for try := 0; try < 2000 && n.running(); try++ {
		stats, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.cmd.Process.Pid))
		busy := false
		for _, f := range stats {
			b, _ := os.ReadFile(f)
			busy = busy || len(b) > 0 && !strings.Contains(string(b), ") T ")
		}
		if !busy {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// cutPower drops all that was not synced. Half the time, some of it reaches the disk first, as the kernel may arrange.
func cutPower(r *rand.Rand, nodes ...*Node) {
	for _, n := range nodes {
		n.signal(syscall.SIGSTOP)
	}
	for _, n := range nodes {
		if !n.mounted {
			continue
		}
		n.freeze()
		if r.Intn(2) == 0 {
			r := rand.New(rand.NewSource(r.Int63()))
			filepath.WalkDir(n.data, func(p string, d fs.DirEntry, err error) error {
				if err != nil || !d.Type().IsRegular() {
					return nil
				}
				if f, err := os.Open(p); err == nil {
					st, _ := f.Stat()
					for k := min(st.Size()/16384+1, 200); k > 0; k-- {
						syscall.SyncFileRange(int(f.Fd()), r.Int63n(st.Size()/4096+1)*4096, 4096, 7)
					}
					f.Close()
				}
				return nil
			})
			if f, err := os.Create(n.mnt + "/commit"); err == nil && r.Intn(2) == 0 {
				f.Sync() // commits the journal, and with it renames and sizes
				f.Close()
			} else if err == nil {
				f.Close()
			}
		}
		d, _ := os.Open(n.mnt)
		noFlush := uint32(2)
		if _, _, e := syscall.Syscall(syscall.SYS_IOCTL, d.Fd(), 0x8004587d, uintptr(unsafe.Pointer(&noFlush))); e != 0 {
			fatal("shutting the file system down: %v", e)
		}
		d.Close()
	}
	for _, n := range nodes {
		n.kill()
		if n.mounted {
			sh("for i in 1 2 3 4 5 6 7 8 9; do umount %s && exit; sleep 0.2; done; exit 1", n.mnt)
			n.mounted = false
		}
	}
}

var cuts = map[[2]*Node]int{}

// cut drops (by 1) or lets pass again (by -1) the packets from the first of each pair to the second.
func cut(by int, pairs ...[2]*Node) {
	for _, p := range pairs {
		cuts[p] += by
	}
	rules := "flush chain ip t f"
	for p, c := range cuts {
		if c > 0 {
			rules += fmt.Sprintf("; add rule ip t f ip saddr %s ip daddr %s drop", p[0].ip, p[1].ip)
		}
	}
	sh("nft '%s'", rules)
}

type Status struct {
	State    string
	Cells    int
	Moving   int
	Problems []struct{ Summary string }
}

func status() (s Status) {
	_, body := request(anyNode(), "GET", "/v1/status", admin, nil, 5*time.Second)
	json.Unmarshal(body, &s)
	return s
}

// awaitHealthy wants three healthy verdicts in a row. The backup is judged apart, since a gap shows for a day.
func awaitHealthy(promise string) bool {
	var s Status
	for end, good := time.Now().Add(2*time.Minute), 0; time.Now().Before(end); time.Sleep(300 * time.Millisecond) {
		for _, n := range members() {
			n.start()
		}
		if s = status(); s.State != "healthy" && !(len(s.Problems) == 1 && strings.Contains(s.Problems[0].Summary, "backup")) {
			if good = 0; time.Until(end) < 110*time.Second {
				confirmIfAllowed()
			}
		} else if good++; good == 3 {
			loss.node = nil
			return true
		}
	}
	expect(promise, "", fmt.Sprint("two minutes after the last fault: ", s.Problems), s.State, "healthy")
	text, _ := flotilla(anyNode(), "status")
	list, _ := flotilla(anyNode(), "db", "list", "--state", "at_risk")
	os.WriteFile(fmt.Sprintf("%s/status-%.0f.txt", *out, secs(now())), []byte(text+list), 0o644)
	return false
}

func flotilla(n *Node, args ...string) (string, int) {
	cmd := exec.Command(bin, args...)
	cmd.Env = append(os.Environ(), "FLOTILLA_URL=http://"+n.ip+":8080", "FLOTILLA_TOKEN="+admin)
	b, _ := cmd.CombinedOutput()
	return string(b), cmd.ProcessState.ExitCode()
}

var upgraded atomic.Bool

// mixed reports whether the cluster is at the last release's version, which has no feed, service tokens or once.
func mixed() bool { return *earlier != "" && !upgraded.Load() }

func upgrade() {
	upgraded.Store(true)
	for _, n := range members() {
		inject(nil, "restart", n)()
		awaitHealthy("D133")
	}
	text, code := flotilla(anyNode(), "cluster", "upgrade")
	expect("D133", "", "cluster upgrade: "+text, fmt.Sprint(code), "0")
}

// found starts the founders, and makes a cluster of them.
func found() {
	for _, n := range members() {
		n.start()
	}
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(ms(200)) {
		if status, _ := request(members()[0], "POST", "/v1/cluster/init", admin, nil, ms(10000)); status == 200 || status == 409 {
			return
		}
	}
	fatal("the cluster was not founded")
}
