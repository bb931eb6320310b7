package database

import "errors"

// A node that works off calls whose callers have given up falls further behind, and more give up. So such a call is
// refused when its turn comes, and a read is ended where it stands.
//
// A write that has begun goes on, since its repeat would have to start over. So does the next step of a transaction, for
// which others are waiting.

var errCallerGone = errors.New("the client had hung up before the call was done")

// IsGone reports whether nobody waits for the call's reply.
func (c *Call) IsGone() bool { return c.Gone != nil && c.Gone.Load() }

func (c *Call) unwanted() error {
	if c.IsGone() {
		return errCallerGone
	}
	return nil
}

// dropUnwanted reports whether it has refused a call for that.
func (t *tenant) dropUnwanted(j *job) bool {
	if !j.IsGone() || j.Finishes() {
		return false
	}
	t.answer(j, notApplied(errCallerGone.Error()))
	return true
}
