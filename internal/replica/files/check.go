package files

import "github.com/flotilla-db/flotilla/internal/pages"

// Nothing opens a quiet replica's file, so one that was removed, made unreadable or put back while the node
// was down would pass for sound until a client came for it, and the same may have befallen all three.
// After a start, each is therefore opened once, and its manifest's header compared with the log.

// checksAtOnce is how many files one job opens. There is one job at a time, and at most one a tick.
const checksAtOnce = 256

// checker opens each file once after a start.
type checker struct {
	s *Scheduler
	// left are the files that have not been opened since the start, and dormant the groups whose files follow those.
	left    []*File
	dormant []uint64
	running bool
	// hurried says that a stop waits for them.
	hurried bool
}

// Checking reports whether some files have not been opened since the start.
func (s *Scheduler) Checking() bool { return s.checker.unfinished() }

// HurryChecks has the rest opened without a pause.
func (s *Scheduler) HurryChecks() {
	s.checker.hurried = true
	s.checker.next()
}

func (ch *checker) unfinished() bool {
	return len(ch.left)+len(ch.dormant) > 0 || ch.running
}

func (ch *checker) next() {
	if ch.running || !ch.unfinished() || ch.s.loop.Draining() || ch.s.settling() && !ch.hurried {
		return
	}
	ch.s.Dormant.loadSome(&ch.dormant, &ch.left, checksAtOnce)
	type check struct {
		f         *File
		g         *generation
		dir, name string
		logged    pages.Position
		fits      bool
		err       error
	}
	var checks []check
	n := min(len(ch.left), checksAtOnce)
	for _, f := range ch.left[:n:n] {
		switch f = ch.s.Dormant.current(f); {
		case !f.wantsCheck():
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
		}
		return nil
	}, func(error) {
		ch.running = false
		for _, c := range checks {
			if c.f.unloaded && !c.fits {
				ch.left = append(ch.left, c.f)
			} else if c.f.generation == c.g && c.f.wantsCheck() {
				ch.checked(c.f, c.fits, c.err)
			}
		}
		if ch.hurried {
			ch.next()
		}
	})
}

// wantsCheck reports whether the file has a name and content, and no job is about to meet its errors.
func (f *File) wantsCheck() bool {
	return f.state <= recovering && f.running() && !f.unpublished && f.version.Size > 0 &&
		f.users == 0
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
