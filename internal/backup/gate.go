package backup

import (
	"context"
	"io"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// A gate keeps the uploads of erased groups from a store, whichever job has begun them.
type gate struct {
	store.Store

	mu sync.Mutex
	// uploading has a group once for each of its uploads that is under way.
	barred, uploading []uint64
	// savedAt is when the last upload but a beat or a coverage ended, or the gate was made.
	savedAt time.Time
}

func newGate(s store.Store) *gate { return &gate{Store: s, savedAt: time.Now()} }

var groupOfKey = regexp.MustCompile(`^(?:db/|` + deleted + `)[0-9a-f]+[/-]([0-9a-f]{16})`)

func (g *gate) Put(ctx context.Context, key string, r io.Reader) error {
	if match := groupOfKey.FindStringSubmatch(key); match != nil {
		group, _ := strconv.ParseUint(match[1], 16, 64)
		if !g.enter(group) {
			_, err := io.Copy(io.Discard, r)
			return err
		}
		defer g.leave(group)
	}
	if key != beatKey && key != coverageKey {
		defer g.noteSaved()
	}
	return g.Store.Put(ctx, key, r)
}

func (g *gate) noteSaved() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.savedAt = time.Now()
}

// IdleFor returns how long ago this handle was opened, or last uploaded anything but those.
func (a *Archive) IdleFor() time.Duration {
	a.gate.mu.Lock()
	defer a.gate.mu.Unlock()
	return time.Since(a.gate.savedAt)
}

func (g *gate) enter(group uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if slices.Contains(g.barred, group) {
		return false
	}
	g.uploading = append(g.uploading, group)
	return true
}

func (g *gate) leave(group uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.uploading, group)
	g.uploading = slices.Delete(g.uploading, i, i+1)
}

// Bar has this handle drop all further uploads of some erased groups. It reports whether any is still under way.
func (a *Archive) Bar(groups []uint64) (uploading bool) {
	g := a.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, group := range groups {
		if !slices.Contains(g.barred, group) {
			g.barred = append(g.barred, group)
		}
		uploading = uploading || slices.Contains(g.uploading, group)
	}
	return uploading
}
