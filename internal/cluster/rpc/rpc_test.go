package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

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
	body, _, err := download.Call(t.Context(), p, node, 0)
	if err == nil {
		defer body.Close()
		_, err = io.ReadAll(body)
	}
	if err == nil {
		t.Error("half of a file passed for the whole")
	}
}
