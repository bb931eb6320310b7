package flotilla

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// identity tells a node that this client keeps track of its own transactions.
const identity = "go/0.2.0"

const (
	maxOtherBody = 1 << 20  // of an answer that is no result
	maxResponse  = 64 << 20 // twice what a node sends
)

func newHeader(token string) http.Header {
	h := http.Header{
		"Flotilla-Client": {identity}, "User-Agent": {"flotilla-" + identity}, "Content-Type": {"application/json"},
	}
	if token != "" {
		h["Authorization"] = []string{"Bearer " + token}
	}
	return h
}

// An attempt is one HTTP request of a call. It ends with either a reply or an error.
type attempt struct {
	call   *call
	node   *node
	began  time.Time
	ctx    context.Context
	cancel context.CancelCauseFunc
	// asksFirst says that its body waits for the node's consent.
	asksFirst bool
	// connecting says that it waits for a connection.
	connecting  atomic.Bool
	toldOfStall bool // guarded by nodes.mu

	reply   *reply
	leader  string // as the reply names it
	cluster string // likewise, unless it is of release 0.2
	id      string // under which its node has logged it, if it has

	err         *Error
	wait        time.Duration // that a node asks for, if it is overloaded
	unsent      bool          // it had no connection
	stranger    bool          // what answered is no node, nor a proxy in front of one
	interrupted bool          // its call or its caller has ended it
}

var (
	errSilent      = errors.New("the node has gone silent, or has lost its cluster")
	errOtherAnswer = errors.New("the answer is that of another request")
)

// echoHeader ties an answer to its request. A node of release 0.2 does not repeat it.
const echoHeader = "Flotilla-Echo"

// try runs on the attempt's own goroutine, and reads only what the call never changes.
func (c *call) try(a *attempt) {
	cluster := c.client.nodes.beginWatching(a)
	served := make(chan struct{})
	serve := sync.OnceFunc(func() { close(served) })
	err := c.exchange(httptrace.WithClientTrace(context.WithValue(a.ctx, servedKey{}, served), &httptrace.ClientTrace{
		GetConn: func(string) { a.connecting.Store(true) },
		GotConn: func(httptrace.GotConnInfo) { a.connecting.Store(false); serve() },
	}), a, cluster)
	serve()
	c.client.nodes.endWatching(a)
	if err != nil {
		if cause := context.Cause(a.ctx); cause != nil {
			err, a.interrupted = cause, cause != errSilent
		}
		if a.err, a.unsent = unanswered(a.node, err), a.connecting.Load(); a.unsent {
			a.err.Outcome = ErrNotApplied
		}
	}
	if a.reply == nil || a.reply.cursor == nil {
		a.cancel(nil)
	}
}

// exchange fills in the attempt, unless it gets no whole answer. cluster is that of its database.
func (c *call) exchange(ctx context.Context, a *attempt, cluster string) error {
	url, method := a.node.url+"/db/"+c.name+c.path(), http.MethodPost
	if c.readsFeed != "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(c.body))
	if err != nil {
		return err
	}
	request.Header = c.header.Clone()
	echo := strconv.FormatUint(rand.Uint64(), 36)
	request.Header[echoHeader] = []string{echo}
	if !a.node.given {
		request.Header[clusterHeader] = []string{cluster}
	}
	if a.asksFirst {
		request.Header["Expect"] = []string{"100-continue"}
	}
	request.GetBody = nil // with which Go would repeat a request that has a key, and hide the doubt
	response, err := c.client.nodes.http.RoundTrip(request)
	if err != nil {
		return err
	}
	if got := response.Header.Get(echoHeader); got != "" && got != echo {
		response.Body.Close()
		return errOtherAnswer
	} else if response.StatusCode == http.StatusMisdirectedRequest && !a.node.given {
		a.err = &Error{Outcome: ErrNotApplied, Retryable: true, Message: a.node.url + " has passed to another cluster"}
		return response.Body.Close()
	}
	a.leader, a.cluster, a.id = response.Header.Get("Flotilla-Leader"), response.Header.Get(clusterHeader), response.Header.Get("X-Request-Id")
	a.wait = askedWait(response.Header)
	if response.StatusCode != http.StatusOK || !strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		defer response.Body.Close()
		a.takeRefusal(response)
		return nil
	}
	if c.asCursor {
		a.reply, err = openCursor(a, response.Body, c.client.config.Timeout, c.commits)
		return err
	}
	defer response.Body.Close()
	if c.readsFeed != "" {
		a.reply, err = decodePage(response.Body)
		return err
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxResponse)+bytes.MinRead))
	if _, err = body.ReadFrom(io.LimitReader(response.Body, maxResponse)); err == nil {
		a.reply, err = c.decode(body.Bytes())
	}
	return err
}

// takeRefusal reads an answer that is no Hrana: a node's refusal, a proxy's, or a stranger's page.
func (a *attempt) takeRefusal(response *http.Response) {
	status := response.StatusCode
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxOtherBody)) // the status says enough
	var refusal struct {
		hrana.Error
		Repeated string `json:"error"` // as only a node does
	}
	if json.Unmarshal(body, &refusal) == nil && refusal.Code != "" && refusal.Repeated == refusal.Message {
		a.err = answered(&refusal.Error)
	} else {
		tooBusy := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
		a.stranger = status < http.StatusInternalServerError && !tooBusy
		a.err = &Error{Outcome: ErrNotApplied, Retryable: !a.stranger, Message: fmt.Sprintf(
			"%s does not answer like a Flotilla node: %d %s %.100q", a.node.url, status, http.StatusText(status), body)}
	}
	mayHaveRun := status < http.StatusMultipleChoices || status >= http.StatusInternalServerError
	if a.err.status = status; mayHaveRun && a.err.Code != hrana.CodeNotApplied {
		a.err.Outcome = ErrOutcomeUnknown
	}
}
