package transport

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/machine/porttest"
)

type message struct {
	ch   Channel
	body string
}

type node struct {
	*Transport
	inbox  chan message
	breaks chan string
}

func start(t *testing.T, o Options, tune ...func(*limits)) *node {
	t.Helper()
	l := defaultLimits
	for _, f := range tune {
		f(&l)
	}
	if o.Listen == "" {
		o.Listen = porttest.Reserve(t, "127.0.0.1") // for one that is dialled, or starts again, after it has closed
	}
	tr, err := listen(o, l)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tr.Close() })
	n := &node{tr, make(chan message, 1<<16), make(chan string, 1<<10)}
	for ch := range channelCount {
		tr.Handle(ch, func(_ string, msg []byte) { n.inbox <- message{ch, string(msg)} })
	}
	tr.OnBreak(func(node string) { n.breaks <- node })
	tr.SetCluster("c")
	return n
}

func secured(t *testing.T) Options {
	t.Helper()
	path := filepath.Join(t.TempDir(), "secret")
	if err := auth.WriteSecret(path); err != nil {
		t.Fatal(err)
	}
	s, err := auth.LoadSecret(path)
	if err != nil {
		t.Fatal(err)
	}
	return Options{TLS: s.PeerTLS()}
}

func pair(t *testing.T, o Options, tune ...func(*limits)) (a, b *node) {
	a = start(t, Options{Name: "a", TLS: o.TLS}, tune...)
	b = start(t, Options{Name: "b", TLS: o.TLS}, tune...)
	a.SetAddress("b", b.Addr())
	return a, b
}

func bothWays(t *testing.T, test func(*testing.T, Options)) {
	t.Run("plain", func(t *testing.T) { test(t, Options{}) })
	t.Run("tls", func(t *testing.T) { test(t, secured(t)) })
}

const patience = 30 * time.Second

func await[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(patience):
		t.Fatal("nothing arrived")
	}
	return v
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func (n *node) say(to, body string) bool {
	defer n.Flush()
	return n.Send(to, Calls, []byte(body))
}

func (n *node) reach(t *testing.T, to *node) {
	t.Helper()
	eventually(t, "a message gets through", func() bool {
		n.say(to.name, "ping")
		return len(to.inbox) > 0
	})
}

func (n *node) links() int {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return len(n.running)
}

func (n *node) linksIn() int {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return len(n.inbound)
}

func TestMessagesArriveInOrderAndRepliesFindTheirWay(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o)
		body := func(i int) string { return fmt.Sprintf("%d%*s", i, i*i%3000, "") }
		for i := range 5000 {
			if !a.Send("b", Raft, []byte(body(i))[:1], []byte(body(i))[1:]) {
				t.Fatal("refused")
			}
			if i%700 == 0 {
				a.Flush()
			}
		}
		a.Flush()
		for i := range 5000 {
			if m := await(t, b.inbox); m != (message{Raft, body(i)}) {
				t.Fatalf("message %d is %.20q", i, m.body)
			}
		}
		if !b.say("a", "") || await(t, a.inbox) != (message{Calls, ""}) {
			t.Fatal("no reply at the learned address")
		}
	})
}

func TestLargeMessageIsOvertakenByTheOtherChannel(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o)
		a.say("b", "open the link")
		await(t, b.inbox)
		large := make([]byte, 64<<20)
		rand.NewChaCha8([32]byte{}).Read(large)
		a.Send("b", Raft, large)
		a.say("b", "small")
		if await(t, b.inbox).body != "small" || await(t, b.inbox).body != string(large) {
			t.Fatal("wrong order or content")
		}
	})
}

func TestSendRefusesWhatItCannotTake(t *testing.T) {
	a := start(t, Options{Name: "a"}, func(l *limits) { l.queued, l.handshake = 1000, patience })
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	a.SetAddress("b", mute.Addr().String())
	if a.say("nobody", "x") {
		t.Error("took a message for a node with no address")
	}
	m := make([]byte, 600)
	if !a.Send("b", Calls, m) || a.Send("b", Calls, m) || !a.Send("b", Raft, m) {
		t.Error("each channel should take one message")
	}
}

func TestCloseDeliversTheQueueAndARestartedPeerIsReached(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o, func(l *limits) { l.linger, l.persist = patience, patience })
		a.say("b", "hello")
		await(t, b.inbox)
		b.Send("a", Calls, []byte("last words"))
		b.Close()
		if await(t, a.inbox).body != "last words" || await(t, a.breaks) != "b" {
			t.Fatal("want the message and a break")
		}
		eventually(t, "the link is known to be down", func() bool { return !a.say("b", "lost") })
		a.reach(t, start(t, Options{Name: "b", Listen: b.Addr(), TLS: o.TLS}))
	})
}

func TestDeadPeerIsLeftAloneOnceUnwanted(t *testing.T) {
	a, b := pair(t, Options{}, func(l *limits) { l.persist = 20 * time.Millisecond })
	b.Close()
	a.say("b", "x")
	await(t, a.breaks)
	eventually(t, "dialling stops", func() bool { return a.links() == 0 })
}

// blackHole forwards connections to addr. Calling swallow makes those open so far lose
// everything, for good, without closing.
func blackHole(t *testing.T, addr string) (front string, swallow func()) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	var era atomic.Int32
	pump := func(to, from net.Conn, born int32) {
		defer from.Close()
		for buf := make([]byte, 4096); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			if era.Load() == born {
				to.Write(buf[:n])
			}
		}
	}
	go func() {
		for {
			in, err := l.Accept()
			if err != nil {
				return
			}
			if out, err := net.Dial("tcp", addr); err == nil {
				go pump(in, out, era.Load())
				go pump(out, in, era.Load())
			}
		}
	}()
	return l.Addr().String(), func() { era.Add(1) }
}

func TestBlackHoledLinkIsReplaced(t *testing.T) {
	a, b := pair(t, Options{}, func(l *limits) { l.probe, l.silence = 0, 300*time.Millisecond })
	front, swallow := blackHole(t, b.Addr())
	a.SetAddress("b", front)
	a.say("b", "x")
	await(t, b.inbox)
	b.say("a", "b tells its own address")
	await(t, a.inbox)
	if a.Address("b") != front {
		t.Fatal("a learned address replaced the given one")
	}
	swallow()
	a.reach(t, b)
	if await(t, a.breaks) != "b" || await(t, b.breaks) != "a" {
		t.Fatal("both ends should hear of the loss")
	}
}

func TestIdleAndSurplusLinksCloseWithoutLoss(t *testing.T) {
	a := start(t, Options{Name: "a"}, func(l *limits) { l.links, l.idle = 2, 5*time.Millisecond })
	var peers []*node
	for i := range 6 {
		peers = append(peers, start(t, Options{Name: strconv.Itoa(i)}))
		a.SetAddress(peers[i].name, peers[i].Addr())
	}
	for i := range 600 {
		if !a.say(strconv.Itoa(i%6), strconv.Itoa(i)) {
			t.Fatal("refused")
		}
		time.Sleep(time.Duration(i%4) * time.Millisecond)
	}
	for i := range 600 {
		m := await(t, peers[i%6].inbox)
		if m.body != strconv.Itoa(i) || len(peers[i%6].breaks) > 0 {
			t.Fatalf("message %d is %q, or a break was reported", i, m.body)
		}
	}
	eventually(t, "all links close", func() bool { return a.links() == 0 })
	if len(a.breaks) > 0 {
		t.Fatal("a break was reported")
	}
}

func TestLeastRecentlyUsedLinkMakesRoom(t *testing.T) {
	a := start(t, Options{Name: "a"}, func(l *limits) { l.links, l.idle = 2, time.Hour })
	peers := map[string]*node{}
	for _, name := range []string{"b", "c", "d"} {
		peers[name] = start(t, Options{Name: name})
		a.SetAddress(name, peers[name].Addr())
	}
	for _, name := range []string{"b", "c", "b", "d"} {
		a.say(name, "hello")
		await(t, peers[name].inbox)
	}
	eventually(t, "c's link alone is closed", func() bool {
		return a.links() == 2 && peers["c"].linksIn() == 0
	})
	if peers["b"].linksIn() != 1 || len(a.breaks)+len(peers["c"].breaks) > 0 {
		t.Fatal("a link in use was closed, or a break was reported")
	}
}

func TestLinksBeyondTheLimitAreRefusedUntilThereIsRoom(t *testing.T) {
	a, b := pair(t, Options{}, func(l *limits) { l.inbound = 1 })
	a.say("b", "first")
	await(t, b.inbox)
	late := start(t, Options{Name: "late"})
	late.SetAddress("b", b.Addr())
	late.say("b", "second")
	if await(t, late.breaks); len(b.inbox) > 0 {
		t.Fatal("a second link was accepted")
	}
	a.Close()
	late.reach(t, b)
}

// A directory shard's leader may have to answer every node of the largest cluster.
func TestDefaultLimitsAllowALinkToEachOfAThousandNodes(t *testing.T) {
	if l := defaultLimits; min(l.links, l.inbound) < 1000 {
		t.Errorf("%d links out and %d in", l.links, l.inbound)
	}
}

func TestStrangersAreTurnedAway(t *testing.T) {
	o := secured(t)
	b := start(t, Options{Name: "b", TLS: o.TLS})
	b.Mux().HandleFunc("/", func(http.ResponseWriter, *http.Request) { t.Error("served") })
	trusting := secured(t).TLS
	trusting.InsecureSkipVerify = true
	for name, c := range map[string]struct {
		o           Options
		cluster, to string
	}{
		"no TLS":          {Options{}, "c", "b"},
		"another secret":  {Options{TLS: trusting}, "c", "b"},
		"another cluster": {o, "d", "b"},
		"another node":    {o, "c", "z"},
	} {
		a := start(t, Options{Name: "a", TLS: c.o.TLS})
		a.SetCluster(c.cluster)
		a.SetAddress(c.to, b.Addr())
		a.say(c.to, "x")
		await(t, a.breaks)
		if _, err := a.Client().Get("http://" + c.to + "/"); err == nil || len(b.inbox) > 0 {
			t.Errorf("%s got in", name)
		}
	}
}

func TestGarbageAndSquattersHarmNothing(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o, func(l *limits) { l.handshakes, l.handshake = 8, 2*patience })
		random := rand.NewChaCha8([32]byte{})
		for i := range 60 {
			conn, err := net.Dial("tcp", b.Addr())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			junk := make([]byte, i%3*500)
			random.Read(junk)
			copy(junk, (magic + "\x01\x00")[:i%7])
			conn.Write(junk)
		}
		a.reach(t, b)
	})
}

func TestHTTPByNameAndByAddress(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o)
		b.SetCluster("")
		b.Mux().HandleFunc("POST /echo", func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			w.Write(body)
		})
		sent := bytes.Repeat([]byte("0123456789"), 200_000)
		for _, host := range []string{"b", b.Addr()} {
			resp, err := a.Client().Post("http://"+host+"/echo", "", bytes.NewReader(sent))
			if err != nil {
				t.Fatal(err)
			}
			got, err := io.ReadAll(resp.Body)
			resp.Body.Close()
			if err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("%s: %d bytes, %v", host, len(got), err)
			}
		}
	})
}
