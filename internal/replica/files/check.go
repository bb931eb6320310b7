package files

import (
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Nothing opens a quiet replica's file, so one that was removed, made unreadable or put back while the node
// was down would pass for sound until a client came for it, and the same may have befallen all three.
// After a start, each is therefore opened once, and its manifest's header compared with the log. One that
// may have changed since its manifest is read whole. A stop does the same again. Since nothing is unloaded
// any more by then, it loads only those dormant replicas whose file is in doubt.

// checksAtOnce is how many files one job opens. There is one job at a time, and at most one a tick.
const checksAtOnce = 256

// checker opens each file once after a start.
type checker struct {
	s *Scheduler
	// left are the files that have not been opened since the start, and dormant the groups whose files follow those.
	left    []*File
	dormant []uint64
	// unseen are the groups that were dormant as a stop began. Those that are in doubt join dormant.
	unseen  []uint64
	running bool
	// touched are the files that may have to be read whole. The first has been, up to offset.
	touched []*File
	offset  int64
	// hurried says that a stop waits for them.
	hurried bool
}

// Checking reports whether some files have not been opened since the start.
func (s *Scheduler) Checking() bool { return s.checker.unfinished() }

// CheckAgain is for a stop, since a file may also have been put back while the node ran.
func (s *Scheduler) CheckAgain() {
	for _, f := range s.all.Members() {
		if f.generation != nil && f.wantsCheck() {
			s.checker.left = append(s.checker.left, f)
		}
	}
	if s.Dormant.replicas != nil {
		s.checker.unseen = s.Dormant.replicas.WithContent()
	}
	s.HurryChecks()
}

// HurryChecks has the rest opened without a pause.
func (s *Scheduler) HurryChecks() {
	s.checker.hurried = true
	s.checker.next()
}

func (ch *checker) unfinished() bool {
	return len(ch.left)+len(ch.dormant)+len(ch.unseen)+len(ch.touched) > 0 || ch.running
}

func (ch *checker) next() {
	if ch.running || !ch.unfinished() || ch.s.loop.Draining() || ch.s.settling() && !ch.hurried {
		return
	}
	if len(ch.unseen) > 0 {
		ch.lookAtDormant()
		return
	}
	if len(ch.left)+len(ch.dormant) == 0 {
		ch.readOn()
		return
	}
	ch.s.Dormant.loadSome(&ch.dormant, &ch.left, checksAtOnce)
	type check struct {
		f             *File
		g             *generation
		dir, name     string
		logged        pages.Position
		fits, touched bool
		err           error
	}
	var checks []check
	n := min(len(ch.left), checksAtOnce)
	for _, f := range ch.left[:n:n] {
		switch f = ch.s.Dormant.current(f); {
		case !f.wantsCheck():
		case f.users > 0: // a job is about to meet its other errors
			ch.touched = append(ch.touched, f)
		case ch.s.loop.Now() < f.retryAt:
			ch.left = append(ch.left, f)
		default:
			checks = append(checks, check{
				f: f, g: f.generation, dir: f.dir(f.generation), name: f.owner.Config().Name, logged: f.logged(),
			})
		}
	}
	if ch.left = ch.left[n:]; len(ch.left) == 0 {
		ch.left = nil
	}
	if len(checks) == 0 {
		return
	}
	ch.running = true
	ch.s.housekeeper.run(func() error {
		for i, c := range checks {
			checks[i].fits, checks[i].err = ch.s.pool.Check(c.dir, c.name, c.logged)
			checks[i].touched = ch.s.pool.Touched(c.dir, c.name)
		}
		return nil
	}, func(error) {
		ch.running = false
		for _, c := range checks {
			if c.touched && c.err == nil {
				ch.touched = append(ch.touched, c.f)
			}
			if c.f.unloaded && !c.fits {
				ch.left = append(ch.left, c.f)
			} else if c.f.generation == c.g && c.f.wantsCheck() && c.f.users == 0 {
				ch.checked(c.f, c.fits, c.err)
			}
		}
		if ch.hurried {
			ch.next()
		}
	})
}

// lookAtDormant opens the next of the unseen files.
func (ch *checker) lookAtDormant() {
	n := min(len(ch.unseen), checksAtOnce)
	groups, bases := ch.unseen[:n], make([]*DormantBase, n)
	for i, group := range groups {
		bases[i] = ch.s.Dormant.replicas.Base(group)
	}
	ch.unseen, ch.running = ch.unseen[n:], true
	sound := make([]bool, n)
	ch.s.housekeeper.run(func() error {
		for i, b := range bases {
			if b != nil { // or it has been loaded since
				dir := datadir.Replica(groups[i], b.Replica, b.Generation)
				fits, _ := ch.s.pool.Check(dir, b.Config.Name, pages.Position{Index: b.Index, Version: b.Version})
				sound[i] = fits && !ch.s.pool.Touched(dir, b.Config.Name)
			}
		}
		return nil
	}, func(error) {
		for i, group := range groups {
			if !sound[i] {
				ch.dormant = append(ch.dormant, group)
			}
		}
		ch.running = false
		ch.next()
	})
}

// readOn reads the next part of the first file that is touched.
func (ch *checker) readOn() {
	f := ch.s.Dormant.current(ch.touched[0])
	finish := func() { ch.touched[0], ch.touched, ch.offset = nil, ch.touched[1:], 0 }
	if !f.wantsCheck() || f.job == repairJob { // which reads it too
		finish()
		ch.next()
		return
	}
	if f.users > 0 || ch.s.loop.Now() < f.retryAt {
		return
	}
	pool, dir, name, part := ch.s.pool, f.dir(f.generation), f.owner.Config().Name, f.scrubFrom(ch.offset)
	read, last := int64(0), true
	ch.running = true
	ch.s.runJob(f, scrubJob, func() (err error) {
		if pool.Touched(dir, name) { // a checkpoint may have seen to it
			if read, last, err = part(); last {
				pool.Vouch(dir, name)
			}
		}
		return err
	}, func() {}, func(err error) {
		if ch.running, ch.offset = false, ch.offset+read; last {
			finish()
		}
		if err == nil && (ch.hurried || read == 0) {
			ch.next()
		}
	})
}

// wantsCheck reports whether the file is in use, and has a name and content.
func (f *File) wantsCheck() bool {
	return f.state <= recovering && f.running() && !f.unpublished && f.version.Size > 0
}

func (ch *checker) checked(f *File, fits bool, err error) {
	defer f.owner.Contain()
	switch {
	case fits:
		f.failures = 0
	case err == nil:
		f.run(retryJob, f.open().Retry, func() { f.failures = 0 })
	default:
		f.failed(err)
		ch.left = append(ch.left, f)
	}
}
