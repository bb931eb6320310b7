package logging

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"sync"
	"syscall"
	"time"
)

// A Rank is the size of the backlog from which an audit line is dropped. So no number of lines can
// displace one of a higher rank.
type Rank int

// The ranks.
const (
	Refusal Rank = 1 << 20  // of what was not done
	Routine Rank = 16 << 20 // of what programs do all day
	Act     Rank = 32 << 20
	Outcome Rank = math.MaxInt // of an act that has begun, of which there are only so many
)

const (
	// readerPatience is how long lines wait for the reader before they go to the file.
	readerPatience = 50 * time.Millisecond
	// safePatience is how long an act waits for its line if the disk hangs too.
	safePatience = time.Second
	// maxWrite is about the most that one write has.
	maxWrite = 4 << 10
)

// An Audit is the audit log. Its lines go where the others do, but at any log level and in a queue of their
// own. What the reader does not take promptly is also put into a file, from which the next start writes it.
// It is safe for concurrent use.
type Audit struct {
	out     io.Writer
	handler slog.Handler
	waiting chan struct{} // tells mind of a new waiter
	spare   spare

	mu         sync.Mutex
	path       string      // of the file; empty until Keep
	syncFailed func(error) // is told if the file cannot be synced
	backlog    []byte      // whole lines that the reader lacks
	// These count bytes since the start. The file has those from fileFrom to fileTo.
	taken, fileFrom, fileTo int64
	waiters                 []waiter // in the order of their ends
	diskFull                bool     // the file has had no room for lines that the reader lacks
	writing, minding        bool     // a goroutine is in write, or in mind
}

type waiter struct {
	end  int64
	safe func()
}

// NewAudit returns the audit log that shares a queue's output, in the format that newHandler writes.
func NewAudit(q *Queue, newHandler func(io.Writer) slog.Handler) *Audit {
	a := &Audit{out: q.out, waiting: make(chan struct{}, 1)}
	a.handler = newHandler((*auditWriter)(a))
	return a
}

// Keep names the file, and queues the lines that an earlier process has left in it. It must precede Log.
// syncFailed is given the error of a sync of that file, unless it is for lack of space.
func (a *Audit) Keep(path string, syncFailed func(error)) error {
	left, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.syncFailed = syncFailed; a.path == "" {
		if a.path = path; len(left) > 0 {
			a.add(append(bytes.TrimRight(left, "\x00\n"), '\n')) // a crash may have cut the last line short
			a.fileTo = a.end()
		}
	}
	return nil
}

// Log queues a line, and reports whether there was room for it. It does not block.
func (a *Audit) Log(rank Rank, message string, attributes ...any) bool {
	a.mu.Lock()
	full := len(a.backlog) >= int(rank) || a.diskFull && a.backlog != nil && rank != Outcome
	a.mu.Unlock()
	if full {
		dropped.Add(1)
		return false
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add(attributes...)
	_ = a.handler.Handle(context.Background(), record) // which, unlike a Logger, knows no level
	return true
}

// Then calls safe, on any goroutine, once the lines so far would outlive the process: the reader or the file
// has them. If neither takes them it goes on all the same. safe must not block.
func (a *Audit) Then(safe func()) {
	a.mu.Lock()
	a.waiters = append(a.waiters, waiter{a.end(), safe})
	kept := max(a.taken, a.fileTo)
	a.mu.Unlock()
	a.release(kept)
	select {
	case a.waiting <- struct{}{}:
	default:
	}
}

// Flush is Then for a caller that can wait.
func (a *Audit) Flush() {
	safe := make(chan struct{})
	a.Then(func() { close(safe) })
	<-safe
}

func (a *Audit) end() int64 { return a.taken + int64(len(a.backlog)) }

func (a *Audit) release(through int64) {
	a.mu.Lock()
	n := 0
	for n < len(a.waiters) && a.waiters[n].end <= through {
		n++
	}
	due := a.waiters[:n]
	a.waiters = a.waiters[n:]
	a.mu.Unlock()
	for _, w := range due {
		w.safe()
	}
	clear(due)
}

type auditWriter Audit

func (w *auditWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	(*Audit)(w).add(line)
	return len(line), nil
}

// add needs mu.
func (a *Audit) add(lines []byte) {
	if a.backlog = append(a.backlog, lines...); !a.writing {
		a.writing = true
		go a.write()
	}
	if !a.minding {
		a.minding = true
		go a.mind()
	}
}

// write hands the backlog to the reader, for however long that takes.
func (a *Audit) write() {
	for n := 0; ; {
		a.mu.Lock()
		if a.backlog, a.taken = a.backlog[n:], a.taken+int64(n); len(a.backlog) == 0 {
			a.backlog, a.writing, a.diskFull = nil, false, false
		}
		lines, taken := a.backlog, a.taken
		a.mu.Unlock()
		if a.release(taken); lines == nil {
			return
		}
		if len(lines) > maxWrite {
			lines = lines[:maxWrite+bytes.IndexByte(lines[maxWrite:], '\n')+1]
		}
		var err error
		if n, err = a.out.Write(lines); err != nil {
			time.Sleep(time.Second)
		}
	}
}

// mind has the file hold the backlog while the reader is behind, and removes it afterwards.
func (a *Audit) mind() {
	tick := time.NewTicker(readerPatience)
	defer tick.Stop()
	// The reader has had a whole tick for all before overdue.
	for overdue, due := int64(0), int64(0); ; {
		a.mu.Lock()
		end, behind := a.end(), a.taken < overdue
		a.minding = a.backlog != nil || a.fileFrom < a.fileTo
		minding := a.minding
		a.mu.Unlock()
		if !minding {
			return
		}
		if a.updateFile(behind); behind {
			a.release(end)
		}
		select {
		case <-a.waiting:
		case <-tick.C:
			overdue, due = due, end
		}
	}
}

func (a *Audit) updateFile(behind bool) {
	a.mu.Lock()
	path, backlog, taken, end, from, to := a.path, a.backlog, a.taken, a.end(), a.fileFrom, a.fileTo
	a.mu.Unlock()
	spent := from < to && (to <= taken || taken-from > int64(Act))
	if !spent && (!behind || to == end) {
		return
	}
	defer a.excuseDisk()()
	if spent {
		_ = os.Remove(path) // or a start repeats its lines
		a.spare.renew()
	}
	if spent || from == to {
		from, to = taken, taken
	}
	var err error
	if behind && to < end {
		if err = a.appendFile(path, backlog[to-taken:]); err == nil {
			to = end
		}
	}
	a.mu.Lock()
	a.fileFrom, a.fileTo, a.diskFull = from, to, lacksRoom(err)
	a.mu.Unlock()
}

func lacksRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// excuseDisk lets those who wait go on from time to time, until it is stopped.
func (a *Audit) excuseDisk() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for patience := safePatience; ; patience = readerPatience {
			select {
			case <-stopped:
				return
			case <-time.After(patience):
				a.release(math.MaxInt64)
			}
		}
	}()
	return func() { close(stopped) }
}

// appendFile adds all of some lines, or tries to add none. Its sync survives a power cut after their acts.
func (a *Audit) appendFile(path string, lines []byte) error {
	a.spare.become(path)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if _, err := f.Write(lines); err != nil {
		return errors.Join(err, f.Truncate(size))
	}
	err = f.Sync()
	if err != nil && !lacksRoom(err) {
		a.mu.Lock()
		syncFailed := a.syncFailed
		a.mu.Unlock()
		syncFailed(err)
	}
	return err
}
