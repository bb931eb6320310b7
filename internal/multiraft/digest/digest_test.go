package digest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

type file struct {
	*strings.Reader
	open *int
}

func (f file) Close() { *f.open-- }

// rig is a queue whose work runs when the test says so.
type rig struct {
	*Queue
	jobs    []func()
	open    int
	answers []error
}

func newRig() *rig {
	r := &rig{}
	r.Queue = NewQueue(func(work func() error, done func(error)) {
		r.jobs = append(r.jobs, func() { done(work()) })
	})
	return r
}

func (r *rig) reach(index uint64) {
	r.Reach(0, Mark{Group: 1, Index: index}, func() File {
		r.open++
		return file{strings.NewReader(fmt.Sprint(index)), &r.open}
	})
}

func (r *rig) await(index uint64, ahead bool) {
	r.Await(0, Mark{Group: 1, Index: index}, ahead, func(sum Sum, err error) {
		if err == nil && sum != sha256.Sum256(fmt.Append(nil, index)) {
			err = errors.New("wrong sum")
		}
		r.answers = append(r.answers, err)
	})
}

func (r *rig) work() {
	for ; len(r.jobs) > 0; r.jobs = r.jobs[1:] {
		r.jobs[0]()
	}
}

func (r *rig) expect(t *testing.T, want ...error) {
	t.Helper()
	if !slices.Equal(r.answers, want) {
		t.Errorf("answers %v, not %v", r.answers, want)
	}
	r.answers = nil
}

func TestFewAreHashedAtOnce(t *testing.T) {
	r := newRig()
	r.await(0, true)
	for index := range uint64(jobs + 3) {
		r.reach(index)
		r.reach(index)
	}
	r.await(jobs+2, false)
	if len(r.jobs) != jobs || r.open != jobs+3 {
		t.Errorf("%d jobs on %d files", len(r.jobs), r.open)
	}
	r.Expire(markWait) // which spares the marks that were reached
	r.expect(t)
	r.work()
	r.await(1, false)
	if r.expect(t, nil, nil, nil); r.open != 0 {
		t.Errorf("%d files are still pinned", r.open)
	}
}

func TestCloseUnpinsWhatWaits(t *testing.T) {
	r := newRig()
	for index := range uint64(jobs + 3) {
		r.reach(index)
	}
	r.await(jobs+2, false)
	r.await(jobs+9, true)
	r.Close()
	r.expect(t, ErrMissed, ErrMissed)
	if r.open != jobs {
		t.Errorf("%d files are pinned for %d jobs", r.open, jobs)
	}
}

func TestWaitRunsOut(t *testing.T) {
	r := newRig()
	r.await(1, false)
	r.expect(t, ErrMissed)
	r.await(2, true)
	r.Expire(markWait - 1)
	r.expect(t)
	r.Expire(markWait)
	r.expect(t, ErrMissed)
}

func TestOnlyFinishedMarksMakeRoom(t *testing.T) {
	r := newRig()
	for index := range uint64(maxDigests) {
		r.reach(index)
	}
	r.await(maxDigests, true)
	r.expect(t, ErrMissed)
	r.work()
	r.reach(maxDigests)
	r.await(0, false)
	r.await(1, false)
	r.expect(t, ErrMissed, nil)
}
