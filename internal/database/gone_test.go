package database

import (
	"sync/atomic"
	"testing"
)

func (h *fakeHost) clientThatMayGo() *client {
	return &client{h: h, call: Call{Gone: new(atomic.Bool)}}
}

func TestWorkWhoseCallerHasGoneIsDropped(t *testing.T) {
	h := withTable(t, Options{})
	holder, writer, beginner, reporter := h.clientThatMayGo(), h.clientThatMayGo(), h.clientThatMayGo(), h.clientThatMayGo()
	reading := reporter.send(endless)
	h.await("the read runs", func() bool { return h.m.scheduler.Reads() == 1 })
	holder.expect("ok ok", "BEGIN", "INSERT INTO t VALUES (2)")
	writing, beginning := writer.send("INSERT INTO t VALUES (3)", closeStream), beginner.send("BEGIN IMMEDIATE")
	h.awaitWriters(2)
	for _, c := range []*client{holder, writer, beginner, reporter} {
		c.call.Gone.Store(true)
	}
	reporter.check(reading, "not_applied")
	holder.expect("ok", "COMMIT") // for which others may be waiting
	writer.check(writing, "not_applied")
	beginner.check(beginning, "not_applied")
	h.expect("1,2", all)
}
