package files

// Nothing opens a quiet replica's file, so one that was removed or made unreadable while the node was
// down would pass for sound until a client came for it, and the same may have befallen all three.
// After a start, each is therefore opened once. No byte is read.

// checksAtOnce is how many files one job opens. There is one job at a time, and at most one a tick.
const checksAtOnce = 256

// Checking reports whether some files have not been opened since the start.
func (s *Scheduler) Checking() bool {
	return len(s.unchecked)+len(s.dormant.unchecked) > 0 || s.checking
}

func (s *Scheduler) checkNext() {
	if s.checking || !s.Checking() || s.loop.Draining() || s.settling() {
		return
	}
	s.dormant.loadSome(&s.dormant.unchecked, &s.unchecked, checksAtOnce)
	type check struct {
		f         *File
		g         *generation
		dir, name string
		err       error
	}
	var checks []check
	n := min(len(s.unchecked), checksAtOnce)
	for _, f := range s.unchecked[:n:n] {
		switch f = s.current(f); {
		case !f.wantsCheck():
		case s.loop.Now() < f.retryAt:
			s.unchecked = append(s.unchecked, f)
		default:
			checks = append(checks, check{f: f, g: f.generation, dir: f.dir(f.generation), name: f.owner.Config().Name})
		}
	}
	if s.unchecked = s.unchecked[n:]; len(s.unchecked) == 0 {
		s.unchecked = nil
	}
	if len(checks) == 0 {
		return
	}
	s.checking = true
	s.housekeep(func() error {
		for i := range checks {
			checks[i].err = s.pool.Check(checks[i].dir, checks[i].name)
		}
		return nil
	}, func(error) {
		s.checking = false
		for _, c := range checks {
			if c.f.unloaded && c.err != nil {
				s.unchecked = append(s.unchecked, c.f)
			} else if c.f.generation == c.g && c.f.wantsCheck() {
				c.f.checked(c.err)
			}
		}
	})
}

// wantsCheck reports whether the file has a name and content, and no job is about to meet its errors.
func (f *File) wantsCheck() bool {
	return f.state <= recovering && f.running() && !f.unpublished && f.version.Size > 0 &&
		f.users == 0
}

func (f *File) checked(err error) {
	defer f.owner.Contain()
	if err == nil {
		f.failures = 0
		return
	}
	f.failed(err)
	f.s.unchecked = append(f.s.unchecked, f)
}
