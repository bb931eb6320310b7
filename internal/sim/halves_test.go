package sim

import (
	"errors"
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
)

// In these scenarios an operator handles a part of a data directory: its log/, its db/, or what is
// set aside. The slip itself destroys nothing, so the node must not either.

// copyInto adds the files under a directory of one disk to another, as cp -r does.
func (s *scene) copyInto(to, from *disk.Mem, dir string) {
	from = from.Clone() // reading it springs no trap
	to.SetFault(nil)
	for _, name := range from.Files() {
		if strings.HasPrefix(name, dir+"/") {
			data, err := disk.ReadFile(from, name)
			s.expect(errors.Join(err, to.MkdirAll(path.Dir(name)), disk.WriteFile(to, name, data),
				disk.SyncDirs(to, path.Dir(name))), nil)
		}
	}
}

// exchange stops a node, and gives it a directory of another disk in place of its own. It returns
// the disk as it was.
func (s *scene) exchange(n *node, dir string, from *disk.Mem) (before *disk.Mem) {
	n.crash(false)
	before = n.disk.Clone()
	n.disk.SetFault(nil)
	s.expect(errors.Join(n.disk.RemoveAll(dir), n.disk.SyncDir(".")), nil)
	s.copyInto(n.disk, from, dir)
	return before
}

// backUpAndGoOn copies the disks of the replicas in the middle of their work, all at one moment.
// Then it writes until their files and their logs have left those copies far behind.
func (s *scene) backUpAndGoOn() (replicas []*node) {
	s.strangers = true
	s.restart(s.nodes...)
	s.d.crash(false) // or it would be a witness
	for range 5 {
		s.writeAtOneOf(s.a, s.b, s.c)
	}
	s.run(500 * time.Millisecond)
	replicas = []*node{s.a, s.b, s.c}
	for _, n := range replicas {
		n.backup = n.disk.Clone()
	}
	s.turnLogOver(s.db)
	return replicas
}

// startWith starts nodes with one directory from their backups, and later with their own again.
func (s *scene) startWith(dir string, nodes []*node, meanwhile ...func()) {
	own, volumes := map[*node]*disk.Mem{}, map[*node]volume{}
	for _, n := range nodes {
		own[n] = s.exchange(n, dir, n.backup)
		volumes[n] = n.volume
		n.forgetful, s.db.rotten[n.index] = true, true
	}
	leaders := s.db.leaders
	s.db.leaders = map[uint64]*process{} // with no witness left, terms are used again
	s.heal(nodes...)
	for _, do := range meanwhile {
		do()
	}
	s.run(5 * time.Second)
	for _, n := range nodes {
		n.crash(false)
	}
	for _, n := range nodes {
		s.exchange(n, dir, own[n])
		n.incarnation, n.forgetful = volumes[n].incarnation, false
	}
	s.db.leaders = leaders
	s.audit()
}

// No witness is left to object. Replaying the old entries would write them over the newer files.
func TestAllNodesStartWithOldLogs(t *testing.T) {
	for _, rule := range bothRules {
		perform(t, rule(func(s *scene) { s.startWith(datadir.Log, s.backUpAndGoOn()) }))
	}
}

// The old files fail their hashes, which says nothing against the real ones.
func TestAllNodesStartWithOldFiles(t *testing.T) {
	for _, rule := range bothRules {
		perform(t, rule(func(s *scene) { s.startWith(datadir.Replicas, s.backUpAndGoOn()) }))
	}
}

// refuses checks that a stopped node will not start, and leaves its disk as it is.
func (s *scene) refuses(n *node) {
	before := contents(n.disk)
	n.running = &process{node: n, disk: n.disk}
	_, err := n.open(n.running)
	s.check(err != nil, n.name+" has started")
	s.check(maps.Equal(before, contents(n.disk)), n.name+" has changed its disk")
}

// The node has been started once without its log, and so has begun another. The operator copies
// the real one back into log/, beside that.
func TestLogIsPutBackBesideANewOne(t *testing.T) {
	perform(t, func(s *scene) {
		s.a.crash(false)
		identity := s.a.incarnation
		own := s.exchange(s.a, datadir.Log, disk.NewMem(s.rng))
		s.a.forgetful = true
		s.a.boot()
		s.a.crash(false)
		s.copyInto(s.a.disk, own, datadir.Log)
		s.refuses(s.a)
		s.exchange(s.a, datadir.Log, own)
		s.a.incarnation = identity
	})
}

// Two nodes would speak for one replica.
func TestNodeStartsWithAnothersLog(t *testing.T) {
	perform(t, func(s *scene) {
		own := s.exchange(s.d, datadir.Log, s.a.disk)
		s.refuses(s.d)
		s.exchange(s.d, datadir.Log, own)
	})
}

// No file has had a checkpoint since the backup, so none shows that its log is old, and no witness
// is left. The three would agree on a database that lacks the last write.
func TestAllNodesStartWithLogsThatAreOneWriteOld(t *testing.T) {
	for _, rule := range bothRules {
		perform(t, rule(func(s *scene) {
			s.strangers = true
			s.restart(s.nodes...)
			s.d.crash(false)
			s.writeAtOneOf(s.a, s.b, s.c)
			s.run(500 * time.Millisecond)
			replicas := []*node{s.a, s.b, s.c}
			for _, n := range replicas {
				n.backup = n.disk.Clone()
			}
			s.writeAtOneOf(replicas...)
			s.run(500 * time.Millisecond)
			s.startWith(datadir.Log, replicas, func() { s.staysUnavailable(replicas...) })
		}))
	}
}

// Only b's peers know that its log is old, and their word takes a second to arrive. That log has
// entries to replay, and knows nothing of a database that was imported since.
func TestNoFileIsTouchedUntilTheWitnessesHaveAnswered(t *testing.T) {
	perform(t, func(s *scene) {
		s.expect(s.write(s.a), nil)
		s.run(time.Second)
		s.expect(s.write(s.a), nil)
		s.b.backup = s.b.disk.Clone()
		var db *database
		for db == nil || db.tip.content == nil {
			db = s.found([]*node{s.a, s.c, s.b})
			s.until("the founding", func() bool { return db.founded })
		}
		s.run(100 * time.Millisecond)
		s.mayLose(s.b, s.databases...)
		s.exchange(s.b, datadir.Log, s.b.backup)
		s.expect(s.b.disk.RemoveAll(datadir.Standing), nil)
		s.b.forgetful = true
		before := databaseFiles(s.b)
		s.cut(s.b, s.nodes...)
		s.run(100 * time.Millisecond) // until the frames on their way are gone
		s.b.boot()
		s.run(time.Second)
		if after := databaseFiles(s.b); !maps.Equal(before, after) {
			s.failf("scenario: b had the files %v, and has %v", before, after)
		}
		s.mend(s.b, s.nodes...)
	})
}

// Were b's disk an old one, the real one would come back under the same identity without the replica.
func TestNodeFoundsNothingUntilItIsAdmitted(t *testing.T) {
	perform(t, func(s *scene) {
		s.cut(s.b, s.nodes...)
		s.run(100 * time.Millisecond) // until the frames on their way are gone
		s.restart(s.b)
		db := s.found([]*node{s.a, s.c, s.b})
		s.run(time.Second)
		_, has := s.b.status(db)
		s.check(!has, "b has founded a replica before its witnesses could object")
		s.mend(s.b, s.nodes...)
		s.until("the founding", func() bool { return db.founded })
	})
}
