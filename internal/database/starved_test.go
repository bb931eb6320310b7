package database

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A sluggishFS has nothing cached, and takes its time over each read.
type sluggishFS struct {
	disk.FS
	delay atomic.Int64
}

type sluggishFile struct {
	disk.File
	fs *sluggishFS
}

func (fs *sluggishFS) Open(path string, mode disk.Mode) (disk.File, error) {
	f, err := fs.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return sluggishFile{f, fs}, nil
}

func (f sluggishFile) ReadAt(p []byte, off int64) (int, error) {
	time.Sleep(time.Duration(f.fs.delay.Load()))
	return f.File.ReadAt(p, off)
}

func TestATimeLimitThatWasSpentWaitingIsNotRecordedUnderTheKey(t *testing.T) {
	for sql, want := range map[string]string{
		"INSERT INTO t SELECT sum(i) FROM u RETURNING a": "45150 ok",
		"SELECT sum(i) FROM u":                           "45150 ok",
	} {
		fs := &sluggishFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2)))}
		h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour})
		h.keyed("first").expect("ok ok ok", "CREATE TABLE t(a)",
			"CREATE TABLE u AS "+counted+"SELECT i, randomblob(900) FROM n LIMIT 300", closeStream)
		pace := func(limit, delay time.Duration) {
			h.limitCalls(limit)
			fs.delay.Store(int64(delay))
		}
		pace(100*time.Millisecond, 250*time.Millisecond)
		h.keyed("k").expect("not_applied", sql, closeStream)
		pace(time.Hour, 0)
		h.keyed("k").expect(want, sql, closeStream)
	}
}

// The read needs a millisecond of work. A slow disk stands in for the CPU that it does not get.
func TestAStarvedReadIsNotCalledTooLong(t *testing.T) {
	fs := &sluggishFS{FS: disk.NewMem(rand.New(rand.NewPCG(1, 2)))}
	h := newFakeOn(t, fs, Options{IdleTimeout: time.Hour})
	h.expect("ok", "CREATE TABLE u AS "+counted+"SELECT i, randomblob(900) FROM n LIMIT 300")
	h.limitCalls(time.Second)
	fs.delay.Store(int64(250 * time.Millisecond))
	h.expect("not_applied", "SELECT sum(i) FROM u")
	fs.delay.Store(0)
	h.limitCalls(time.Hour)
	h.expect("45150", "SELECT sum(i) FROM u")
}
