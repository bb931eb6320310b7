package database

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// stageForAnHour commits all steps of a large write but the last.
func (h *fakeHost) stageForAnHour() {
	for last := false; !last; {
		h.awaitCommits(1)
		var c fakeCommit
		h.set(func() {
			c = h.commits[0]
			if last = pages.Rewrites(c.delta) > 0; !last {
				h.apply(c)
				h.commits = nil
			}
		})
		if !last {
			c.done(nil)
		}
	}
	h.atRest(func(*tenant) { h.m.born = h.m.born.Add(-time.Hour) })
}

func TestAKeysLifetimeBeginsWithItsCommit(t *testing.T) {
	for _, leaderDies := range []bool{false, true} {
		h := withLargeTable(t, Options{})
		h.set(func() { h.paused = true })
		reply := h.keyed("k").send(updateLarge, closeStream)
		h.stageForAnHour()
		if leaderDies {
			h.atRest(func(t *tenant) { t.large.undated = false })
			h.depose(multiraft.ErrUnknown, true)
		} else {
			h.set(func() { h.paused = false })
			h.client().check(reply, "ok ok")
			h.keyed("next").expect("ok ok", "CREATE TABLE next(a)", closeStream)
		}
		h.keyed("k").expect("ok ok", updateLarge, closeStream)
		h.expectLarge(60000)
		h.age(defaultKeyLifetime / 2)
		h.keyed("k").expect("ok ok", updateLarge, closeStream)
		h.age(defaultKeyLifetime)
		h.keyed("k").expect(tooLate, updateLarge, closeStream)
		h.expectLarge(60000)
	}
}

func TestTheResultOfAStagedWriteExpiresInAnIdleDatabaseToo(t *testing.T) {
	h := withLargeTable(t, Options{})
	h.keyed("earlier").expect("ok ok", "CREATE TABLE t(a)", closeStream)
	h.age(defaultKeyLifetime * 3 / 4)
	h.keyed("k").expect("ok ok", updateLarge, closeStream)
	h.expectLarge(60000)
	h.age(defaultKeyLifetime / 2)
	h.keyed("earlier").expect(tooLate, "CREATE TABLE t(a)", closeStream)
	h.age(defaultKeyLifetime)
	h.keyed("k").expect(tooLate, updateLarge, closeStream)
}
