package sim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// chores are what the layer above the engine does, besides running SQL.
var chores = []action{
	{"create", func(w *world) bool {
		return len(w.databases) < w.groups+3 && w.found(w.someNodes(w.replicas)) != nil
	}},
	{"delete", onDatabase(func(w *world, db *database) {
		if db.id > 1 { // one always remains
			w.tombstone(db)
		}
	})},
	{"move", onDatabase(func(w *world, db *database) { w.place(db, w.someNodes(w.replicas)) })},
	{"transfer", onDatabase(func(w *world, db *database) {
		to := w.anyNode()
		for _, n := range w.nodes {
			n.call(func(p *process) { p.engine.HandBack(db.id, to.name) })
		}
	})},
	{"audit", func(w *world) bool {
		w.audit()
		return true
	}},
	{"configure", onDatabase((*world).revoke)},
	{"export", onDatabase((*world).export)},
	{"verify", onDatabase(func(w *world, db *database) { w.verify(db, func(*node, checksum) {}) })},
}

func onDatabase(do func(*world, *database)) func(*world) bool {
	return func(w *world) bool {
		db := w.anyDatabase()
		if db.founded {
			do(w, db)
		}
		return db.founded
	}
}

// atLeader routes one call into the engine. done may be nil.
func (w *world) atLeader(
	db *database, what string, start func(*multiraft.Engine, func(error)), done func(error),
) *trip {
	return w.route(db, func(n *node, done func(error)) {
		up := n.call(func(p *process) {
			answered := p.ask(what)
			w.tracef("%s is asked to %s %s", n.name, what, db.name)
			start(p.engine, func(err error) {
				if answered() {
					w.tracef("%s answers %s %s: %v", n.name, what, db.name, err)
					done(err)
				}
			})
		})
		if !up {
			done(errDown)
		}
	}, done)
}

// found creates a database, empty or imported. The last of the nodes is to lead it.
func (w *world) found(nodes []*node) *database { return w.foundAs("db", nodes) }

// foundAs makes a system database if the name begins with an underscore.
func (w *world) foundAs(name string, nodes []*node) *database {
	id := uint64(len(w.databases) + 1)
	db := &database{w: w, id: id, name: fmt.Sprint(name, id)}
	var content []byte
	if w.oneIn(2) {
		content = w.noise(stampSize + w.rng.IntN(w.fileSize))
	}
	db.history = db.newHistory(db.derive(nil, content))
	w.databases = append(w.databases, db)

	config := multiraft.Config{Name: db.name}
	for i, n := range nodes {
		member := multiraft.Member{Replica: uint64(i + 1), Node: n.name, Incarnation: n.incarnation}
		config.Members = append(config.Members, member)
		db.doomed = db.doomed || n.forgetful
		if n.forgetful && n.logRotted {
			db.lost, db.unsoundCopies = db.tip, true
		}
	}
	w.foundRest(db, config, nodes)
	w.after(5*time.Second, func() { db.gone = db.gone || !db.founded })
	return db
}

func (w *world) foundRest(db *database, config multiraft.Config, nodes []*node) {
	if len(nodes) == 0 {
		db.founded = !db.gone
		for _, m := range config.Members {
			if db.founded && !w.oneIn(4) { // the creator may die before it has told them all
				w.node(m.Node).publish(db)
			}
		}
		return
	}
	nodes[0].call(func(p *process) {
		var file io.Reader
		if content := db.versions[0].content; content != nil {
			file = bytes.NewReader(content)
		}
		answered := p.ask("Found")
		p.engine.Found(db.id, config, file, len(nodes) == 1, func(err error) {
			w.tracef("%s founded %s: %v", p.node.name, db.name, err)
			if answered() && err == nil {
				w.after(w.around(w.latency), func() { w.foundRest(db, config, nodes[1:]) })
			}
		})
	})
}

func (n *node) publish(db *database) {
	n.call(func(p *process) { p.engine.Publish(db.id, func(error) {}) })
}

// checkPublished is told of each file that is getting its database's name.
func (w *world) checkPublished(path string) {
	for _, db := range w.databases {
		if !db.founded && strings.HasPrefix(path, db.dir()) {
			w.failf("files: %s is named although %s was never created", path, db.name)
		}
	}
}

func (w *world) place(db *database, nodes []*node) {
	w.moves = append(w.moves, w.atLeader(db, "place", func(e *multiraft.Engine, done func(error)) {
		e.Place(db.id, names(nodes), done)
	}, nil))
}

func (w *world) tombstone(db *database) {
	db.dying = true
	w.atLeader(db, "tombstone", func(e *multiraft.Engine, done func(error)) {
		e.Tombstone(db.id, done)
	}, func(err error) {
		if err == nil && !db.gone {
			db.gone = true
			w.mark("database deleted")
		}
	})
}

func (w *world) revoke(db *database) {
	at, h := int64(w.now), db.history
	w.atLeader(db, "configure", func(e *multiraft.Engine, done func(error)) {
		e.Configure(db.id, func(s *multiraft.Settings) { s.NotBefore = max(s.NotBefore, at) }, done)
	}, func(err error) {
		if err == nil {
			h.revoked = max(h.revoked, at)
		}
	})
}

// export reads a pinned version some time later, when the file has moved on.
func (w *world) export(db *database) {
	w.atLeader(db, "export", func(e *multiraft.Engine, done func(error)) {
		began := db.moment()
		p := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.process != nil && n.process.engine == e })].process
		e.Export(db.id, func(snapshot *pages.Snapshot, err error) {
			if done(err); err != nil {
				return
			}
			p.snapshots++
			w.after(w.around(500*time.Millisecond), func() {
				defer snapshot.Close()
				if p.snapshots--; !p.node.runs(e) {
					return
				}
				if v, err := db.identify(snapshot, 0, snapshot.Size()); err == nil {
					began.history.observe(v, began)
					w.mark("export checked")
				}
			})
		})
	}, nil)
}

func (n *node) runs(e *multiraft.Engine) bool {
	return n.process != nil && n.process.alive() && n.process.engine == e
}

type checksum = [sha256.Size]byte

// verify has every replica hash its file at one index. Those that can must agree.
func (w *world) verify(db *database, each func(*node, checksum)) {
	var index uint64
	var first *checksum
	digest := func(p *process) {
		answered := p.ask("Digest")
		p.engine.Digest(db.id, index, func(sum checksum, err error) {
			if !answered() || err != nil {
				return
			}
			if first == nil {
				first = &sum
			} else if w.mark("replicas compared"); sum != *first {
				w.failf("order: the replicas of %s differ at index %d", db.name, index)
			}
			each(p.node, sum)
		})
	}
	w.atLeader(db, "mark", func(e *multiraft.Engine, done func(error)) {
		e.Mark(db.id, func(marked uint64, err error) {
			index = marked
			done(err)
		})
	}, func(err error) {
		for _, n := range w.nodes {
			if err == nil {
				n.call(digest)
			}
		}
	})
}

// resolveDoubt does as the directory's janitor: it destroys a replica if there is proof against it,
// and sets it aside if its group has merely gone on without it.
func (w *world) resolveDoubt(n *node, db *database) {
	status, ok := n.status(db)
	if !ok {
		return
	}
	replica := status.Replica
	destroy := func(p *process) {
		w.mark("replica destroyed")
		p.engine.Destroy(db.id, replica, status.Config.Rescue.Count, func(error) {})
	}
	setAside := func(p *process) {
		p.engine.SetAside(db.id, replica, "the directory says so", func(error) {})
	}
	if db.gone {
		n.call(destroy)
		return
	}
	if db.founded && status.Unpublished {
		w.mark("published late")
		n.publish(db)
	}
	var config multiraft.Config
	w.atLeader(db, "confirm", func(e *multiraft.Engine, done func(error)) {
		e.Confirm(db.id, func(c multiraft.Config, err error) {
			config = c
			done(err)
		})
	}, func(err error) {
		later := func(act func(*process)) {
			w.after(w.around(500*time.Millisecond), func() { n.call(act) })
		}
		switch {
		case errors.Is(err, multiraft.ErrDeleted) || err == nil && config.Deleted:
			db.gone = true
		case err != nil:
		case config.Removed(replica) && status.WhyKept(&config) != "":
			later(func(p *process) { p.engine.SetAside(db.id, replica, status.WhyKept(&config), func(error) {}) })
		case config.Replaced(replica):
			later(destroy)
		case config.Removed(replica):
			later(setAside)
		}
	})
}

func (w *world) noteConfig(s multiraft.Status) {
	w.tracef("db%d is now %+v", s.Group, s.Config)
	if w.provoked != nil && w.oneIn(2) { // the directory tells the nodes that it drops
		w.after(w.around(w.latency), func() { w.sweep(w.databases[s.Group-1 : s.Group]) })
	}
	unwanted := func(m multiraft.Member) bool {
		return m.Learner && !slices.Contains(s.Config.Want, m.Node)
	}
	switch n, members := w.node(s.Leader), s.Config.Members; {
	case slices.ContainsFunc(members, unwanted):
		w.delicate(n, "delicate: group has demoted a voter")
	case slices.ContainsFunc(members, func(m multiraft.Member) bool { return m.Learner }):
		w.delicate(n, "delicate: group has a learner")
	case len(members) > len(s.Config.Want):
		w.delicate(n, "delicate: group has a spare voter")
	case len(members) < len(s.Config.Want):
		w.delicate(n, "delicate: group lacks a voter")
	case s.Config.Placed():
		w.delicate(n, "delicate: group has its members")
	}
}
