//go:build linux

// Command compare measures what each front door costs in CPU for one posting, over a router that
// answers in rounds of 5 ms and does nothing else. Run the server and the load on a CPU each:
//
//	GOMAXPROCS=2 taskset -c 0 compare -serve door|fasthttp|nethttp [-tls] &
//	taskset -c 1 compare -pid $! -rate 9000 [-tls]
package main

import (
	"bufio"
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"github.com/flotilla-db/flotilla/internal/api"
	"github.com/flotilla-db/flotilla/internal/api/door"
	"github.com/flotilla-db/flotilla/internal/api/gate"
	"github.com/flotilla-db/flotilla/internal/database"
)

var (
	server  = flag.String("serve", "", "the front door to run; without it, send load")
	addr    = flag.String("addr", "127.0.0.1:17433", "address")
	secure  = flag.Bool("tls", false, "use TLS")
	pid     = flag.Int("pid", 0, "the server's process")
	rate    = flag.Float64("rate", 9000, "requests a second")
	clients = flag.Int("conns", 1000, "connections, used in turn")
)

func main() {
	flag.DurationVar(&door.Rest, "rest", door.Rest, "the door's rest between turns")
	flag.Parse()
	if *server != "" {
		panic(serve())
	}
	load()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type rounds struct {
	api.Cluster
	mu      sync.Mutex
	waiting []func(database.Reply)
}

func (*rounds) HTTPAddress(string) string { return "10.0.0.1:8080" }
func (*rounds) Observe(time.Duration)     {}

func (r *rounds) Submit(_ string, _ database.Call, done func(database.Reply)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, done)
}

func (r *rounds) run() {
	var committing []func(database.Reply)
	reply := database.Reply{Body: make([]byte, 900), Leader: "n1"}
	for range time.Tick(5 * time.Millisecond) {
		for _, done := range committing {
			done(reply)
		}
		r.mu.Lock()
		committing, r.waiting = r.waiting, committing[:0]
		r.mu.Unlock()
	}
}

// ballast stands for the rest of a node's heap, which sets how often the collector runs.
var ballast = make([]byte, 100<<20)

func serve() error {
	_ = ballast[0]
	r := new(rounds)
	go r.run()
	g := gate.New(gate.Options{Router: r, Cluster: r})
	l := must(net.Listen("tcp", *addr))
	var config *tls.Config
	if *secure {
		key := must(ecdsa.GenerateKey(elliptic.P256(), crand.Reader))
		blank := new(x509.Certificate)
		der := must(x509.CreateCertificate(crand.Reader, blank, blank, key.Public(), key))
		config = &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		}
		if *server != "door" {
			l = tls.NewListener(l, config)
		}
	}
	switch *server {
	case "door":
		return http.Serve(must(door.Open(l, door.Options{
			Gate: g, TLS: config, Logger: slog.Default(), Draining: new(atomic.Bool),
			MaxConnections: 8192, HeaderTimeout: time.Minute, IdleTimeout: time.Minute,
		})), nil)
	case "fasthttp":
		return (&fasthttp.Server{
			Handler: overFastHTTP(g), ReadTimeout: time.Minute, WriteTimeout: time.Minute,
		}).Serve(l)
	default:
		return (&http.Server{
			Handler:           must(api.New(api.Options{Router: r, Cluster: r})),
			ReadHeaderTimeout: time.Minute, ReadTimeout: time.Minute, WriteTimeout: time.Minute,
		}).Serve(l)
	}
}

func overFastHTTP(g *gate.Gate) fasthttp.RequestHandler {
	return func(c *fasthttp.RequestCtx) {
		name, _, _ := bytes.Cut(bytes.TrimPrefix(c.RequestURI(), []byte("/db/")), []byte("/"))
		h := &c.Request.Header
		grant, _ := g.Authorize(string(name), gate.Bearer(string(h.Peek("Authorization"))))
		response := g.Do(&gate.Exchange{
			Grant: grant, Key: string(h.Peek("Idempotency-Key")), Body: c.PostBody(),
		})
		c.SetContentType("application/json")
		c.Response.Header.Set("Flotilla-Leader", response.Leader)
		c.Response.SetBodyRaw(response.Body)
	}
}

func cpu() (total time.Duration) {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", *pid))) {
		ns, _, _ := strings.Cut(string(must(os.ReadFile(path))), " ")
		total += time.Duration(must(strconv.Atoi(ns)))
	}
	return total
}

type client struct {
	net.Conn
	due atomic.Int64
}

func load() {
	const warmUp, measured = time.Second, 6 * time.Second
	request := []byte("POST /db/firm-0001/v2/pipeline HTTP/1.1\r\nhost: 127.0.0.1:8080\r\n" +
		"connection: keep-alive\r\ncontent-type: application/json\r\naccept: */*\r\n" +
		"accept-language: *\r\nsec-fetch-mode: cors\r\nuser-agent: node\r\n" +
		"accept-encoding: gzip, deflate\r\nidempotency-key: " + strings.Repeat("k", 36) +
		"\r\ncontent-length: 1500\r\n\r\n" + strings.Repeat(" ", 1500))
	free, latencies := make(chan *client, *clients), make(chan time.Duration, 1<<20)
	for range *clients {
		c := &client{Conn: must(net.Dial("tcp", *addr))}
		if *secure {
			secured := tls.Client(c.Conn,
				&tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
			c.Conn = must(secured, secured.Handshake())
		}
		free <- c
		go func() {
			for in := bufio.NewReader(c); ; free <- c {
				for len(must(in.ReadSlice('\n'))) > 2 {
				}
				must(io.CopyN(io.Discard, in, 900))
				latencies <- time.Since(time.Unix(0, c.due.Load()))
			}
		}()
	}
	offer := func(d time.Duration) {
		for due, end := time.Now(), time.Now().Add(d); due.Before(end); {
			due = due.Add(time.Duration(rand.ExpFloat64() / *rate * 1e9))
			if wait := time.Until(due); wait > 0 { // finer than time.Sleep, which would batch
				unix.Nanosleep(&unix.Timespec{Nsec: int64(wait)}, nil)
			}
			c := <-free
			c.due.Store(due.UnixNano())
			must(c.Write(request))
		}
	}
	offer(warmUp)
	before, skipped := cpu(), len(latencies)
	offer(measured)
	used := cpu() - before
	var all []time.Duration
	for len(latencies) > 0 {
		all = append(all, <-latencies)
	}
	all = all[skipped:]
	slices.Sort(all)
	fmt.Printf("%.1f us/request, p50 %.1f ms, p99 %.1f ms\n", used.Seconds()*1e6/float64(len(all)),
		all[len(all)/2].Seconds()*1e3, all[len(all)*99/100].Seconds()*1e3)
}
