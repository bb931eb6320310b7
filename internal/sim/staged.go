package sim

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// In a world that stages, some writes go the way of those that are too large for one delta, a block or two at a time.
// Until the last delta, files have the version before, and a tail that SQLite would not read.

// A target takes a write's changes: a head, or its draft.
type target interface {
	io.WriterAt
	Truncate(int64) error
}

func anyRoom(int64) bool { return true }

// fits reports whether a file of some size can have the version.
func (v *version) fits(size int64) bool {
	return size == int64(len(v.content)) || size > int64(len(v.content)) && v.stagedOn
}

// isIn reports whether a file has the version.
func (v *version) isIn(content []byte) bool {
	return v.fits(int64(len(content))) && bytes.HasPrefix(content, v.content)
}

// stages reports whether a call is to be staged. An empty file has no stamp that would say where it ends.
func (s *session) stages(c call, parent *version) bool {
	return s.db.w.staging && c.write && c.size == 0 && len(parent.content) > 0 && s.db.w.oneIn(4)
}

// tidy cuts a tail off, and puts a call back for the next proposer.
func (s *session) tidy(c call, v *version) error {
	t, draft := s.proposer, s.proposer.Head().Draft(anyRoom)
	defer draft.Close()
	cut := draft.Truncate(int64(len(v.content)))
	staging, err := draft.Seal()
	if err = cmp.Or(cut, err); err != nil {
		return err
	} else if staging.Left() > 0 {
		return errors.New("a tail has changed the block in which the file ends")
	}
	s.waiting = true
	s.commitStep(t, staging.Last(), func(err error) {
		s.resume()
		if err != nil {
			c.done(multiraft.ErrNotApplied)
			return
		}
		s.db.w.mark("staged blocks cut off")
		s.queue = append(s.queue, c)
	})
	return nil
}

func (s *session) resume() {
	s.waiting = false
	s.release()
	s.schedule()
}

func (s *session) commitStep(t *multiraft.Proposer, delta []byte, done func(error)) {
	answered := s.p.ask("Commit")
	t.Commit(delta, func(err error) {
		if answered() {
			done(err)
		}
	})
}

// stage makes a random write in a draft, and sends it.
func (s *session) stage(c call, parent *version, began moment) error {
	w, t := s.db.w, s.proposer
	draft := t.Head().Draft(anyRoom)
	v, changed := s.change(draft, parent, c.size)
	staging, err := draft.Seal()
	if err = cmp.Or(changed, err); err != nil {
		draft.Close()
		return err
	}
	end := func(err error) {
		draft.Close()
		s.resume()
		s.judge(c, v, began, err)
		s.finish(c, err)
	}
	var step func(error)
	step = func(err error) {
		var delta []byte
		if err == nil && staging.Left() > 0 {
			delta, err = staging.Next(pick(w.rng, 4<<10, 8<<10, w.fileSize/3))
			err = cmp.Or(err, t.AdmitStaged(len(delta)))
		}
		switch {
		case err != nil: // whatever has become of that step
			w.mark("staged write given up")
			end(multiraft.ErrNotApplied)
		case delta != nil:
			s.commitStep(t, delta, func(err error) {
				w.after(w.around(time.Millisecond), func() {
					if s.p.alive() {
						step(err)
					}
				})
			})
		default:
			w.mark("staged write proposed")
			s.commitStep(t, staging.Last(), end)
		}
		if err == nil && w.oneIn(20) {
			w.delicate(s.p.node, "delicate: write in flight")
		}
	}
	parent.stagedOn, s.waiting = true, true
	w.tracef("%s stages %s: %v", s.p.node.name, s.db.name, v)
	step(nil)
	return nil
}
