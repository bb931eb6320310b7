package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// failure is an error as it travels.
type failure struct {
	Message   string                    `json:"message"`
	Is        []string                  `json:"is,omitempty"`
	NotLeader *multiraft.NotLeaderError `json:"not_leader,omitempty"`
	// These are set by a node that has passed a call on, about that call.
	Unreachable bool `json:"unreachable,omitempty"`
	Broken      bool `json:"broken,omitempty"`

	causes []error
}

func (f *failure) Error() string   { return f.Message }
func (f *failure) Unwrap() []error { return f.causes }

func (p *Peers) writeError(w http.ResponseWriter, err error) { p.writeFailure(w, p.failureOf(err)) }

func (p *Peers) failureOf(err error) failure {
	f := failure{Message: err.Error()}
	f.NotLeader, _ = errors.AsType[*multiraft.NotLeaderError](err)
	for _, s := range p.Sentinels {
		if errors.Is(err, s) {
			f.Is = append(f.Is, s.Error())
		}
	}
	return f
}

func (p *Peers) writeFailure(w http.ResponseWriter, f failure) {
	w.WriteHeader(http.StatusConflict)
	json.NewEncoder(answerWriter{w, unread}).Encode(&f)
}

func (p *Peers) readError(node string, resp *http.Response) error {
	if resp.StatusCode == http.StatusNotFound {
		return fmt.Errorf("%s is %w: %w", node, ErrUnreachable, ErrNotServed)
	}
	f := new(failure)
	if err := readJSON(resp.Body, f); err != nil || resp.StatusCode != http.StatusConflict {
		return fmt.Errorf("%w from %s: %s", ErrBroken, node, resp.Status)
	}
	if f.Unreachable {
		f.causes = append(f.causes, ErrUnreachable)
	}
	if f.Broken {
		f.causes = append(f.causes, ErrBroken)
	}
	if f.NotLeader != nil {
		f.causes = append(f.causes, f.NotLeader)
	}
	for _, s := range p.Sentinels {
		if slices.Contains(f.Is, s.Error()) {
			f.causes = append(f.causes, s)
		}
	}
	return f
}
