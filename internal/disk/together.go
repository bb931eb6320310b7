package disk

import (
	"path"
	"sync"
)

// SyncTogether wraps fs so that those who sync one directory at the same time share a sync. Every replica that is
// made or deleted syncs the same two. A caller gets only a sync that began after it asked, and that sync's error.
func SyncTogether(fs FS) FS { return &together{FS: fs, dirs: map[string]*dirSyncs{}} }

type together struct {
	FS
	mu   sync.Mutex
	dirs map[string]*dirSyncs // those for which somebody waits
}

type dirSyncs struct {
	running *dirSync // the latest to have begun
	next    *dirSync // has not begun; nil if nobody waits for one
}

type dirSync struct {
	done chan struct{} // closed once err is set
	err  error
}

func (t *together) SyncDir(dir string) error {
	dir = path.Clean(dir)
	t.mu.Lock()
	d := t.dirs[dir]
	if d == nil {
		d = new(dirSyncs)
		t.dirs[dir] = d
	}
	if s := d.next; s != nil {
		t.mu.Unlock()
		<-s.done
		return s.err
	}
	s := &dirSync{done: make(chan struct{})}
	if before := d.running; before != nil {
		d.next = s
		t.mu.Unlock()
		<-before.done
		t.mu.Lock()
	}
	d.running, d.next = s, nil
	t.mu.Unlock()

	s.err = t.FS.SyncDir(dir)

	t.mu.Lock()
	defer t.mu.Unlock()
	if close(s.done); d.next == nil {
		delete(t.dirs, dir)
	}
	return s.err
}
