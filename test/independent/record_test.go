package independent

import (
	"bufio"
	"encoding/json"
	"os"
	"sync"
	"time"
)

type outcome string

const (
	ok      outcome = "ok"
	refused outcome = "refused" // NOT_APPLIED, a 4xx, one of SQLite's errors, or never sent
	unknown outcome = "unknown"
)

// A call is one request and its answer.
type call struct {
	DB, Kind, Node string
	Start, End     time.Duration // since the record began
	Outcome        outcome
	Code           string `json:",omitempty"`
	Flaw           string `json:",omitempty"` // how the answer breaks the protocol by itself
	GaveUp         bool   `json:",omitempty"` // the client hung up

	Write   int64  `json:",omitempty"` // the id of the write; repeats of a key share it
	Parts   int    `json:",omitempty"` // its number of rows
	Claim   int64  `json:",omitempty"` // a UNIQUE value in its last row
	Never   bool   `json:",omitempty"` // must not be applied, whatever the answer
	Rows    []row  `json:",omitempty"` // Seq and Noise, as the write returned them
	Follows *head  `json:",omitempty"` // what its transaction read before it wrote
	Saw     *head  `json:",omitempty"` // what a read returned
	Put     string `json:",omitempty"` // the mark that a create or swap stores
	Got     string `json:",omitempty"` // the mark that a swap or look returned
	About   int64  `json:",omitempty"` // the write of a transaction that was asked about again
	Verdict string `json:",omitempty"` // and whether it was said to be "committed" or "lost"

	Sent, Received string `json:",omitempty"` // in the file only
}

// A row of a ledger. SQLite picks Seq, and draws Noise at random.
type row struct{ Seq, Noise, Write, Part, Claim int64 }

// A head sums a ledger up: a trigger keeps the count and a hash of all the noise so far.
type head struct{ Count, Hash, LastSeq int64 }

func (h head) after(r row) head {
	return head{h.Count + 1, (h.Hash*1000003 + r.Noise) % 2147483647, r.Seq}
}

// A record holds all calls, and writes them and the faults to a file of JSON lines.
type record struct {
	began time.Time

	mu    sync.Mutex
	file  *os.File
	out   *bufio.Writer
	calls []call
	acks  int
}

func newRecord(path string) (*record, error) {
	f, err := os.Create(path)
	return &record{began: time.Now(), file: f, out: bufio.NewWriterSize(f, 1<<20)}, err
}

func (r *record) now() time.Duration { return time.Since(r.began) }

func (r *record) add(c *call) {
	line, _ := json.Marshal(c)
	kept := *c
	kept.Sent, kept.Received = "", ""
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Write(append(line, '\n'))
	r.calls = append(r.calls, kept)
	if c.Write != 0 && c.Outcome == ok {
		r.acks++
	}
}

func (r *record) acknowledged() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.acks
}

func (r *record) event(what string, nodes []*node) {
	var names []string
	for _, n := range nodes {
		names = append(names, n.name)
	}
	line, _ := json.Marshal(map[string]any{
		"Event": what, "Nodes": names, "At": r.now(), "Clock": time.Now()})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Write(append(line, '\n'))
	r.out.Flush()
}

func (r *record) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Flush()
	r.file.Close()
}
