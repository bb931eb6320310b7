package multiraft

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// If every file of a group is damaged, none can be copied, though each page may be sound in two. A replica then
// makes its own checkpoint anew. It asks the others for its bad pages by their hashes, so it need not matter where
// their files stand, and it trusts none of them.

const (
	// A replica waits mendEvery for an ordinary copy, and as long between two tries.
	mendEvery = 10 * time.Second
	// mendWait is how long a try waits for a page.
	mendWait = 3 * time.Second
	// maxMended bounds the pages that it keeps in memory.
	maxMended = 1024
)

// mending is a try at one file. A node has one at a time.
type mending struct {
	g  *group
	at pages.Position
	// lacking are the pages still to come. The first was asked for at askedAt, which is zero while the disk works.
	lacking []pages.BlockHash
	askedAt time.Duration
	got     map[int64][]byte
}

// considerMending starts a try, if another replica has no file either.
func (g *group) considerMending() {
	n, now := g.n, g.now()
	at, ok := files.Ruin{Of: g.file}.Mendable()
	if !ok || n.allowed < format.Third ||
		!g.members.any(func(m *member) bool { return m.noFileAt != 0 && now-m.noFileAt < noFileFor }) {
		g.mendAt = 0
		return
	}
	if g.mendAt == 0 {
		g.mendAt = now + mendEvery
	}
	busy := n.mending != nil && (n.mending.askedAt == 0 || now-n.mending.askedAt < mendWait)
	if busy || now < g.mendAt || !n.space.Fits(space.Needed, space.Footprint(at.Version.Size)) {
		return
	}
	m, open := &mending{g: g, at: at, got: map[int64][]byte{}}, files.Ruin{Of: g.file}.Remains()
	n.mending = m
	var lacking []pages.BlockHash
	n.loop.Go(func() (err error) {
		remains := open()
		defer remains.Close()
		lacking, err = remains.Lacks(at.Version, maxMended)
		return err
	}, func(err error) {
		// A large file that cannot be mended must not keep the disk busy.
		if m.lacking, g.mendAt = lacking, g.now()+max(mendEvery, 10*(g.now()-now)); err != nil {
			n.mending = nil
		} else {
			m.goOn()
		}
	})
}

// current reports whether the file is still as the try found it.
func (m *mending) current() bool {
	if m.g.state != running || !m.g.n.serving() {
		return false
	}
	at, ok := files.Ruin{Of: m.g.file}.Mendable()
	return ok && at == m.at
}

func (m *mending) goOn() {
	switch m.askedAt = 0; {
	case !m.current():
		m.g.n.mending = nil
	case len(m.lacking) > 0:
		m.askedAt = m.g.now()
		m.g.broadcast(wire.AskPage(m.lacking[0]))
	default:
		m.finish()
	}
}

func (g *group) receiveAskPage(from uint64, q wire.AskPage) {
	var data []byte
	open := files.Ruin{Of: g.file}.Remains()
	g.n.loop.Go(func() error {
		remains := open()
		defer remains.Close()
		data = remains.Block(pages.BlockHash(q))
		return nil
	}, func(error) {
		if data != nil {
			g.send(from, wire.Page{Data: data})
		}
	})
}

// receive takes a page for a group. The try may be nil.
func (m *mending) receive(g *group, page wire.Page) {
	if m != nil && m.g == g && m.askedAt != 0 && m.lacking[0].Matches(page.Data) {
		m.got[m.lacking[0].No], m.lacking = page.Data, m.lacking[1:]
		m.goOn()
	}
}

// finish makes a new copy, and installs it like any other.
func (m *mending) finish() {
	g, n := m.g, m.g.n
	staged, open := n.files.NewCopy(g.id, g.replica, m.at.Version.Size), files.Ruin{Of: g.file}.Remains()
	var remains *pages.Remains
	n.loop.Go(func() error {
		remains = open()
		return nil
	}, func(error) {
		staged.Fill(remains.With(m.at.Version, m.got), func(err error) {
			remains.Close()
			if n.mending = nil; err != nil || !m.current() || staged.Version() != m.at.Version {
				staged.Discard()
				return
			}
			n.loop.Logger.Warn("a damaged file has been mended with pages of the other replicas",
				"database", g.config.Name, "pages", len(m.got))
			n.receiver.Cancel(g.id)
			term, _ := g.log.StoredTerm(m.at.Index)
			g.install(wire.FileCopy{Index: m.at.Index, Term: term, Config: g.config, Changed: g.file.Changed()},
				staged, false, func(error) {})
		})
	})
}
