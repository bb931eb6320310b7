package flotilla

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// A run is what one call of Retry's function has committed, lost or left in doubt. Every outcome of the work is computed
// from that. The driver reports to it, since a library may hide errors, and goroutines of the function may outlive it.
type run struct {
	outer *run
	// isTransaction says that the function is that of [Transact].
	isTransaction bool
	sending       sync.WaitGroup // the calls under way that may commit

	mu        sync.Mutex
	committed bool
	concluded bool           // the COMMIT of its latest transaction has succeeded, even if that wrote nothing
	doubts    map[any]*Error // by the write's key, or the transaction
	loss      *Error         // of a transaction that might commit in another run
	fenced    bool           // nothing more of it may commit
}

type runKey struct{}

// runOf returns nil outside Retry, on which the driver's methods of a run do nothing.
func runOf(ctx context.Context) *run {
	r, _ := ctx.Value(runKey{}).(*run)
	return r
}

// isUntouched needs mu.
func (r *run) isUntouched() bool { return !r.committed && len(r.doubts) == 0 }

// noteLoss fences the run if the work can still start over.
func (r *run) noteLoss(why *Error, wrote bool) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fenced = r.fenced || r.isUntouched()
	if r.loss == nil && (r.fenced || wrote) {
		r.loss = why.clone()
	}
}

func (r *run) noteConcluded(concluded bool) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.concluded = concluded
	}
}

func (r *run) hasConcluded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.concluded
}

// mayStartOver waits until the fate of all that the run has sent is known. Each call has a timeout.
func (r *run) mayStartOver() bool {
	r.mu.Lock()
	fenced := r.fenced
	r.mu.Unlock()
	if !fenced {
		return false
	}
	r.sending.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isUntouched()
}

// unfinished returns why work that has returned nil is not done, if it is not.
func (r *run) unfinished() *Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, doubt := range r.doubts {
		return doubt.clone()
	}
	return r.loss.clone()
}

// endWith gives an error the outcome of all the work. That stays true only if what the work has left running commits nothing.
func (r *run) endWith(err error) {
	errs := errorsIn(err)
	if len(errs) == 0 {
		return
	}
	r.mu.Lock()
	r.fenced, r.loss = true, cmp.Or(r.loss, &Error{Outcome: ErrNotApplied, Code: errs[0].Code, Message: errs[0].Message})
	r.mu.Unlock()
	r.sending.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range errs {
		switch {
		case e.Outcome != ErrNotApplied && e.keptIn != r:
		case len(r.doubts) > 0:
			e.Outcome, e.Retryable = ErrOutcomeUnknown, false
		case r.committed:
			e.Outcome, e.Retryable = ErrPartlyApplied, false
		default:
			e.Outcome = ErrNotApplied
		}
	}
}

// refusal returns why nothing more may be written in it, or nil.
func (r *run) refusal() (why *Error) {
	for ; r != nil && why == nil; r = r.outer {
		r.mu.Lock()
		why = r.ownRefusal()
		r.mu.Unlock()
	}
	return why
}

// ownRefusal needs mu.
func (r *run) ownRefusal() *Error {
	if !r.fenced {
		return nil
	}
	why := r.loss.clone()
	why.Message, why.Retryable = "this run of the work has been given up, after: "+why.Message, false
	return why
}

// enter announces a call that may commit, unless the run is fenced.
func (r *run) enter() *Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if why := r.ownRefusal(); why != nil {
		return why
	}
	r.sending.Add(1)
	return nil
}

// leave takes what has become of that call. A success ends an earlier doubt under its name.
func (r *run) leave(name any, committed bool, err *Error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.sending.Done()
	switch {
	case err != nil && err.Outcome == ErrOutcomeUnknown:
		if r.doubts == nil {
			r.doubts = map[any]*Error{}
		}
		r.doubts[name] = err.clone()
	case committed, err != nil && err.Outcome != ErrNotApplied:
		r.committed = true
		delete(r.doubts, name)
	}
}

// commitIn makes a call that may commit, unless the run of its context, or that in which its transaction began, has been given up.
func commitIn(ctx context.Context, beganIn *run, name any, send func() (committed bool, _ *Error)) (err *Error) {
	var entered []*run
	for _, r := range [...]*run{beganIn, runOf(ctx)} {
		for ; r != nil && err == nil && !slices.Contains(entered, r); r = r.outer {
			if err = r.enter(); err == nil {
				entered = append(entered, r)
			}
		}
	}
	committed := false
	if err == nil {
		committed, err = send()
	}
	for _, r := range entered {
		r.leave(name, committed, err)
	}
	return err
}

// errorsIn returns an error, and those that a library has wrapped in it.
func errorsIn(err error) (found []*Error) {
	switch e := err.(type) {
	case *Error:
		return []*Error{e}
	case interface{ Unwrap() error }:
		return errorsIn(e.Unwrap())
	case interface{ Unwrap() []error }:
		for _, inner := range e.Unwrap() {
			found = append(found, errorsIn(inner)...)
		}
	}
	return found
}
