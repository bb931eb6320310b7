package salvage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/identity"
	"github.com/flotilla-db/flotilla/internal/multiraft/witness"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/raftlog"
)

// A replica is what there is to salvage of one: a directory, a stream, or both.
type replica struct {
	setAside string
	forked   bool
	dir      string
	stream   *raftlog.Stream // nil if no log names the directory
	base     datadir.Base
	// doubt is why its log is not to be trusted, or why it has none.
	doubt error
}

var errUnnamed = errors.New("no log names this file, so it may lack writes or hold parts of some")

// A survey finds the replicas in a data directory.
type survey struct {
	fs       disk.FS
	replicas []replica
	problems []string
	// seen is how far the data directory has seen its logs get.
	seen witness.Record
}

func surveyOf(from disk.FS) (*survey, error) {
	s := &survey{fs: from}
	top, err := from.List(".")
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(top, func(name string) bool {
		return name == datadir.Log || name == datadir.Replicas || name == datadir.SetAside
	}) {
		return nil, errors.New("it is not a node's data directory, or its volume is not mounted")
	}
	s.readStanding()
	roots := []string{""}
	for _, name := range s.list(datadir.SetAside) {
		roots = append(roots, path.Join(datadir.SetAside, name))
	}
	// No two directories are made with one name, so one that is in two places has been moved or copied.
	unnamed, places := map[string]string{}, map[string][]string{}
	for _, root := range roots {
		for _, name := range s.list(path.Join(root, datadir.Replicas)) {
			dir := path.Join(datadir.Replicas, name)
			unnamed[path.Join(root, dir)], places[dir] = root, append(places[dir], root)
		}
	}
	for _, root := range roots {
		for _, r := range s.readLog(root) {
			// Files are set aside before their log, and an operator may move them back without it.
			found := slices.DeleteFunc(slices.Clone(places[r.dir]), func(in string) bool {
				_, free := unnamed[path.Join(in, r.dir)]
				return in != root && !free
			})
			// Each copy that is set aside has a directory before the node starts a new log.
			if len(found) == 0 && root != "" && slices.Contains(top, datadir.Log) {
				continue // it was purged, or taken back
			}
			r.dir = s.locate(r.dir, root, found)
			delete(unnamed, r.dir)
			s.replicas = append(s.replicas, r)
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(unnamed)) {
		r := replica{setAside: unnamed[dir], dir: dir, doubt: errUnnamed}
		s.replicas = append(s.replicas, r)
	}
	s.markForks(roots[1:])
	return s, nil
}

// markForks reads why some sets were set aside.
func (s *survey) markForks(sets []string) {
	forked := map[string]bool{}
	for _, set := range sets {
		_, reason, err := datadir.ReadReason(s.fs, set)
		if err != nil {
			s.problems = append(s.problems, err.Error())
		}
		forked[set] = datadir.IsForked(reason)
	}
	for i := range s.replicas {
		s.replicas[i].forked = forked[s.replicas[i].setAside]
	}
}

// locate returns where a replica's file is: beside its log, or else in the first of some other roots.
func (s *survey) locate(dir, own string, roots []string) string {
	if slices.ContainsFunc(roots, func(root string) bool { return root != own }) {
		for _, root := range append([]string{own}, roots...) {
			files, err := pages.Find(s.fs, path.Join(root, dir))
			if len(files) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
				return path.Join(root, dir)
			}
		}
	}
	return path.Join(own, dir)
}

func (s *survey) list(dir string) []string {
	names, err := s.fs.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.problems = append(s.problems, err.Error())
	}
	return names
}

func (s *survey) readStanding() {
	b, err := datadir.New(s.fs, nil).ReadStanding()
	if b != nil {
		s.seen, err = witness.DecodeRecord(b)
	}
	if err != nil {
		s.problems = append(s.problems, fmt.Sprintf("%s: %v", datadir.Standing, err))
	}
}

func (s *survey) readLog(root string) (replicas []replica) {
	dir := path.Join(root, datadir.Log)
	var old bool
	streams, err := raftlog.InspectMeta(s.fs, dir, func(meta func(string) []byte) {
		old = identity.Contradicts(&s.seen, meta)
	})
	if root != "" && errors.Is(err, fs.ErrNotExist) {
		return nil // its files will say that they have none
	}
	var doubt error
	if err != nil {
		s.problems = append(s.problems, fmt.Sprintf("%s: %v", dir, err))
		doubt = errors.New("the log is damaged, so this may lack writes or hold some that failed")
	} else if old {
		s.problems = append(s.problems,
			fmt.Sprintf("%s: it is older than the file %s says", dir, datadir.Standing))
		doubt = errors.New("the log was rolled back or has lost its end, so this may lack writes")
	}
	for _, stream := range streams {
		base, err := datadir.DecodeBase(stream.Base().Data)
		if err != nil {
			s.problems = append(s.problems,
				fmt.Sprintf("%s: group %d: %v", dir, stream.Group(), err))
			continue
		}
		replicas = append(replicas, replica{
			setAside: root, dir: datadir.Replica(stream.Group(), base.Replica, base.Generation),
			stream: stream, base: base, doubt: doubt,
		})
	}
	return replicas
}
