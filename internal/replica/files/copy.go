package files

import (
	"errors"
	"io"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/space"
)

// Copy is a file in step 1.
type Copy struct {
	// Changed is [File.Changed] of its original.
	Changed uint64
	// Follows says that its replica is not about to lead, and so will hardly read it.
	Follows bool

	s          *Scheduler
	dir        string
	generation uint32
	size       int64 // that was promised
	stage      stage
	repair     *repair // nil for a whole copy
	version    pages.Version
	claim      *space.Claim
	// writing is set while it has work off the loop, and unwanted once the copy has been discarded.
	writing, unwanted bool
}

// A stage is where a copy's bytes go.
type stage interface {
	io.Writer
	Finish() (pages.Version, error)
	Abort()
}

// NewCopy returns an empty copy for a replica, and promises it the space for a file of that size.
func (s *Scheduler) NewCopy(group, replica uint64, size int64) *Copy {
	generation := s.loop.Rand.Uint32()
	return &Copy{
		s: s, dir: datadir.Replica(group, replica, generation), generation: generation, size: size,
		claim: s.space.Claim(space.Footprint(size)),
	}
}

// Version returns the version of a copy that is complete.
func (c *Copy) Version() pages.Version { return c.version }

// Fill makes the copy of all that content has. If that is nil, it stays empty.
func (c *Copy) Fill(content io.Reader, done func(error)) {
	uncached := c.Follows && c.size >= leastUncached && c.s.crowdsCache()
	c.s.loop.Go(func() error {
		if content == nil {
			return nil
		}
		stage, err := c.s.pool.Stage(c.dir)
		if err != nil {
			return err
		}
		stage.Uncached = uncached
		if _, err = io.CopyBuffer(io.MultiWriter(stage, c.claim), content, make([]byte, min(max(c.size, 16<<10), 256<<10))); err == nil {
			c.version, err = stage.Finish()
		}
		if err != nil && !errors.Is(err, disk.ErrSync) { // which nothing may hide
			stage.Abort()
		}
		return err
	}, done)
}

// leastUncached is the smallest copy for which it is worth asking.
const leastUncached = 1 << 20

// crowdsCache reports whether followers' new files would push leaders' out of the page cache.
func (s *Scheduler) crowdsCache() bool {
	var total int64
	for _, f := range s.all.Members() {
		if f.generation != nil {
			total += f.size
		}
	}
	return total > s.Cache.size/2
}

// Write gives the copy its next bytes, and completes it if those were the last. One may run at a time.
func (c *Copy) Write(data []byte, last bool, done func(error)) {
	if c.repair != nil && !c.repair.begun {
		c.repair.begun = true
		c.claim.Release()
		c.claim = c.s.space.Claim(c.repair.Room())
	}
	c.work(func() error {
		if c.stage == nil {
			stage, err := c.s.pool.Stage(c.dir)
			if err != nil {
				return err
			}
			c.stage = stage
		}
		to := io.Writer(c.stage)
		if c.repair == nil {
			to = io.MultiWriter(to, c.claim)
		}
		_, err := to.Write(data)
		if err == nil && last {
			c.version, err = c.stage.Finish()
		}
		return err
	}, func(err error) {
		if c.repair != nil {
			c.claim.Finish() // it takes all its room at once
		}
		done(err)
	})
}

func (c *Copy) work(work func() error, done func(error)) {
	c.writing = true
	c.s.loop.Go(work, func(err error) {
		if c.writing = false; c.unwanted {
			c.Discard()
		} else if err != nil && c.repair != nil {
			c.repair.failed(err)
		}
		done(err)
	})
}

// Discard removes a copy that will not be installed. That needs no success: the next start removes
// what is only staged, and the next checkpoint or fold what is left of a repair.
func (c *Copy) Discard() {
	if c.repair != nil {
		c.repair.Interrupt()
	}
	if c.unwanted = true; c.writing {
		return
	}
	c.claim.Release()
	c.s.housekeeper.run(func() error {
		if c.stage != nil {
			c.stage.Abort()
		}
		if c.repair != nil {
			return nil
		}
		return c.s.fs.RemoveAll(c.dir)
	}, func(error) {
		if c.repair != nil {
			c.repair.release()
		}
	})
}
