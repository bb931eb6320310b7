package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

var errKnown = errors.New("known")

func start(t *testing.T) (p *Peers, node string, server *httptest.Server) {
	p = &Peers{Mux: http.NewServeMux(), Sentinels: []error{errKnown}}
	server = httptest.NewServer(p.Mux)
	t.Cleanup(server.Close)
	p.Client, p.Down = server.Client(), func(string) bool { return false }
	return p, server.Listener.Addr().String(), server
}

func TestErrorsKeepTheirMeaning(t *testing.T) {
	p, node, server := start(t)
	const call Method[string, int] = "call"
	call.Handle(p, func(_ context.Context, what string) (int, error) {
		switch what {
		case "known":
			return 0, fmt.Errorf("wrapped: %w", errKnown)
		case "leader":
			return 0, &multiraft.NotLeaderError{Leader: "n2"}
		case "die":
			panic(http.ErrAbortHandler)
		}
		return 7, nil
	})
	try := func(what string) error { _, err := call.Call(t.Context(), p, node, what); return err }
	if n, err := call.Call(t.Context(), p, node, ""); n != 7 || err != nil {
		t.Errorf("got %d, %v", n, err)
	}
	if err := try("known"); !errors.Is(err, errKnown) || err.Error() != "wrapped: known" {
		t.Error(err)
	}
	e, _ := errors.AsType[*multiraft.NotLeaderError](try("leader"))
	if e == nil || e.Leader != "n2" {
		t.Error(e)
	}
	if err := try("die"); !errors.Is(err, ErrBroken) || errors.Is(err, ErrUnreachable) {
		t.Error(err)
	}
	server.Close()
	if err := try(""); !errors.Is(err, ErrUnreachable) {
		t.Error(err)
	}
}

func TestACallToADeadNodeIsGivenUp(t *testing.T) {
	p, node, _ := start(t)
	p.Down = func(string) bool { return true }
	const call Method[int, int] = "hang"
	call.Handle(p, func(ctx context.Context, _ int) (int, error) { <-ctx.Done(); return 0, nil })
	if _, err := call.Call(t.Context(), p, node, 0); !errors.Is(err, ErrBroken) {
		t.Error(err)
	}
}

func TestFiles(t *testing.T) {
	p, node, _ := start(t)
	const upload Method[string, string] = "upload"
	upload.HandleFile(p, func(_ context.Context, prefix string, file io.Reader) (string, error) {
		b, err := io.ReadAll(file)
		return prefix + string(b), err
	})
	file := io.NewSectionReader(strings.NewReader("file"), 0, 4)
	got, err := upload.CallFile(t.Context(), p, node, "a ", file)
	if got != "a file" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}

	const download Download[int] = "download"
	download.Handle(p, func(context.Context, int) (io.ReadCloser, int64, error) {
		return io.NopCloser(io.MultiReader(strings.NewReader("half"), iotest.ErrReader(errKnown))),
			8, nil
	})
	body, _, err := download.CallAround(t.Context(), p, node, nil, 0)
	if err == nil {
		defer body.Close()
		_, err = io.ReadAll(body)
	}
	if err == nil {
		t.Error("half of a file passed for the whole")
	}
}

// pipes is a network for a synctest bubble, which like TCP does not notice a process that is paused.
type pipes struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
}

func (l pipes) Close() error { close(l.closed); return nil }

func (l pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// startInBubble returns a node that calls itself under any name, unless reaches says otherwise.
func startInBubble(t *testing.T, reaches func(node string) bool) *Peers {
	l := pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
	pool := &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
		if !reaches(strings.TrimSuffix(address, ":80")) {
			return nil, &net.OpError{Op: "dial", Err: errors.New("no route")}
		}
		ours, theirs := net.Pipe()
		select {
		case l.conns <- theirs:
			return ours, nil
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}}
	p := &Peers{
		Client: &http.Client{Transport: pool}, Mux: http.NewServeMux(),
		Sentinels: []error{errKnown}, Down: func(string) bool { return false },
	}
	server := &http.Server{Handler: p.Mux}
	go server.Serve(l)
	t.Cleanup(func() { server.Close(); pool.CloseIdleConnections(); time.Sleep(time.Hour) })
	return p
}

func everyNode(string) bool { return true }

// stalled is a file whose owner is paused as it reads.
type stalled struct{ resume <-chan struct{} }

func (s stalled) ReadAt([]byte, int64) (int, error) { <-s.resume; return 0, io.ErrUnexpectedEOF }

func TestNobodyWaitsForEverOnAPausedNode(t *testing.T) {
	ends := func(t *testing.T, limit time.Duration, ended <-chan error) {
		select {
		case err := <-ended:
			if err == nil {
				t.Error("it ended without an error")
			}
		case <-time.After(limit):
			t.Errorf("still waiting after %v", limit)
		}
	}
	const upload, download = Method[int, int]("upload"), Download[int]("download")
	for name, test := range map[string]func(*testing.T, chan error){
		"that sends a file": func(t *testing.T, ended chan error) {
			p := startInBubble(t, everyNode)
			upload.HandleFile(p, func(_ context.Context, _ int, file io.Reader) (int, error) {
				_, err := io.ReadAll(file)
				ended <- err
				return 0, err
			})
			go upload.CallFile(t.Context(), p, "n", 0,
				io.NewSectionReader(stalled{t.Context().Done()}, 0, 1<<20))
			ends(t, 15*time.Second, ended)
		},
		"that receives a file": func(t *testing.T, ended chan error) {
			p := startInBubble(t, everyNode)
			download.Handle(p, func(context.Context, int) (io.ReadCloser, int64, error) {
				file := io.NopCloser(bytes.NewReader(make([]byte, 1<<20)))
				return &watchedBody{file, func() { ended <- errKnown }}, 1 << 20, nil
			})
			body, _, err := download.CallAround(t.Context(), p, "n", nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			defer body.Close()
			ends(t, 5*time.Minute, ended)
		},
		"that is called, and not watched": func(t *testing.T, ended chan error) {
			p := startInBubble(t, everyNode)
			p.Mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
			go func() { _, _, err := download.CallAround(t.Context(), p, "n", nil, 0); ended <- err }()
			ends(t, time.Minute, ended)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, make(chan error, 1)) })
		})
	}
}

func TestACallMayTakeLongAtANodeThatIsAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startInBubble(t, everyNode)
		const call Method[int, int] = "slow"
		call.HandleFile(p, func(ctx context.Context, _ int, file io.Reader) (int, error) {
			if time.Sleep(time.Hour); file != nil { // in a queue
				if _, err := io.ReadAll(file); err != nil {
					return 0, err
				}
				file.Read(make([]byte, 1))
			}
			time.Sleep(time.Hour)
			return 7, ctx.Err()
		})
		for _, file := range []*io.SectionReader{
			nil, io.NewSectionReader(bytes.NewReader(make([]byte, 1<<20)), 0, 1<<20),
		} {
			if n, err := call.CallFile(t.Context(), p, "n", 0, file); n != 7 || err != nil {
				t.Errorf("got %d, %v", n, err)
			}
		}
	})
}

func TestARelayedCallKeepsItsMeaning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		third := startInBubble(t, func(node string) bool { return node != "dead" })
		third.ServeRelay()
		const call Method[string, int] = "call"
		var calls atomic.Int64
		call.Handle(third, func(_ context.Context, what string) (int, error) {
			switch calls.Add(1); what {
			case "known":
				return 0, errKnown
			case "nested":
				return 0, ErrUnreachable // of a call that the callee has made
			case "die":
				panic(http.ErrAbortHandler)
			}
			return 7, nil
		})
		p := *third
		p.Down = func(node string) bool { return node == "cut" || node == "dead" }
		try := func(node, what string) (int, error) {
			return call.CallAround(t.Context(), &p, node, []string{"dead", "a", "b"}, what)
		}
		if n, err := try("cut", ""); n != 7 || err != nil {
			t.Errorf("got %d, %v", n, err)
		}
		for what, want := range map[string]error{"known": errKnown, "die": ErrBroken, "nested": nil} {
			_, err := try("cut", what)
			if want != nil && !errors.Is(err, want) || errors.Is(err, ErrUnreachable) {
				t.Errorf("%s: %v", what, err)
			}
		}
		if _, err := try("dead", ""); !errors.Is(err, ErrUnreachable) || calls.Load() != 4 {
			t.Errorf("%v, after %d calls", err, calls.Load())
		}
	})
}
