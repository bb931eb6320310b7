package consumers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-faster/jx"
	"golang.org/x/sync/semaphore"

	"github.com/flotilla-db/flotilla/internal/client"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// A commit can be a hundred times as large in JSON as in its database. So a page is in memory only if it is small, and
// otherwise in a file that is read as it is used.
const (
	maxPageInMemory, maxInMemory = 1 << 20, 32 << 20
	// Only maxLargePages at a time may have more than largePage, and none more than hugePage.
	largePage, hugePage = 4 << 20, 2 << 30
	maxLargePages       = 8
)

var (
	errLargePage = errors.New("the page is a large one")
	errHugePage  = fmt.Errorf("a commit has over %d GiB in JSON", hugePage>>30)
)

// A pager fetches pages within those bounds.
type pager struct {
	dir    string
	memory *semaphore.Weighted
	large  work.Slots
	// parsesChanges has the changes of a page in memory parsed at once, and not when they are used.
	parsesChanges bool
}

func newPager(dir string, parsesChanges bool) *pager {
	return &pager{dir, semaphore.NewWeighted(maxInMemory), make(work.Slots, maxLargePages), parsesChanges}
}

// fetch returns the page that read writes. It must be closed. read is repeated once there is room for a large one.
func (p *pager) fetch(ctx context.Context, t task, read func(client.Buffer) error) (*page, error) {
	s := &spool{pager: p}
	err := read(s)
	if errors.Is(err, errLargePage) {
		s.Reset()
		t.leave()
		if err = p.large.Take(ctx); err == nil {
			s.isLarge = true
			err = read(s)
		}
	}
	var fetched *page
	if err == nil {
		fetched, err = parsePage(s)
	}
	if err == nil && fetched.edition != nil && *fetched.edition < feeds.EditionOf(t.version) {
		err = errors.New("a node has yet to hear of the feed's last setting") // and an idle database would not be listed again
	}
	if err != nil {
		s.close()
	}
	return fetched, err
}

// A spool holds the text of one page.
type spool struct {
	*pager
	text    []byte
	file    *os.File // instead
	size    int64
	isLarge bool // and has a slot
}

func (s *spool) Write(b []byte) (n int, err error) {
	switch s.size += int64(len(b)); {
	case s.size > hugePage:
		return 0, errHugePage
	case s.size > largePage && !s.isLarge:
		return 0, errLargePage
	case s.file != nil:
		return s.file.Write(b)
	case s.size <= maxPageInMemory && s.memory.TryAcquire(int64(len(b))):
		s.text = append(s.text, b...)
		return len(b), nil
	}
	if s.file, err = os.CreateTemp(s.dir, ".flotilla-page-"); err != nil {
		return 0, err
	} else if err = os.Remove(s.file.Name()); err == nil {
		_, err = s.file.Write(s.text)
	}
	if s.dropText(); err != nil {
		return 0, err
	}
	return s.file.Write(b)
}

func (s *spool) dropText() {
	s.memory.Release(int64(len(s.text)))
	s.text = nil
}

// Reset is part of [client.Buffer].
func (s *spool) Reset() {
	if s.dropText(); s.file != nil {
		s.file.Close()
	}
	s.file, s.size = nil, 0
}

// close may be called again.
func (s *spool) close() {
	if s.Reset(); s.isLarge {
		s.large.Free()
	}
	s.isLarge = false
}

// A span is part of a spool.
type span struct{ from, to int64 }

func (s *spool) reader(of span) io.Reader {
	if s.file == nil {
		return bytes.NewReader(s.text[of.from:of.to])
	}
	return io.NewSectionReader(s.file, of.from, of.to-of.from)
}

func (s *spool) decoder(of span) *jx.Decoder {
	if s.file == nil {
		return jx.DecodeBytes(s.text[of.from:of.to])
	}
	return jx.Decode(s.reader(of), int(min(of.to-of.from, 64<<10)))
}

// An outliner takes a page's JSON, and keeps it with a number in the place of each commit. No decoder tells where a value is
// without holding it.
type outliner struct {
	outline []byte
	commits []span

	offset            int64
	depth             int
	inString, escaped bool
}

// A commit is in an array in an object.
const depthOfCommits, maxOutline = 2, 1 << 20

func (o *outliner) Write(text []byte) (int, error) {
	for i, b := range text {
		outside := o.depth <= depthOfCommits
		switch {
		case o.escaped:
			o.escaped = false
		case o.inString:
			o.inString, o.escaped = b != '"', b == '\\'
		case b == '"':
			o.inString = true
		case b == '{' || b == '[':
			if o.depth++; o.depth == depthOfCommits+1 {
				o.outline, outside = fmt.Append(o.outline, len(o.commits)), false
				o.commits = append(o.commits, span{from: o.offset + int64(i)})
			}
		case b == '}' || b == ']':
			if o.depth--; o.depth == depthOfCommits {
				o.commits[len(o.commits)-1].to = o.offset + int64(i) + 1
			}
		}
		if outside {
			o.outline = append(o.outline, b)
		}
	}
	if o.offset += int64(len(text)); len(o.outline) > maxOutline {
		return 0, errors.New("it has too much besides commits")
	}
	return len(text), nil
}
