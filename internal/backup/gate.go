package backup

import (
	"context"
	"encoding/hex"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store"
)

// An erasure does not wait for a node that seems dead, and that node cannot tell whether it has. So each side writes
// before it looks: an erasure puts its mark and then lists the objects, and a node ends an upload and then lists the
// marks ([Catalog.TakeBack]). One of them sees the other, wherever either was paused.

// A gate keeps the uploads of erased groups from a store, whichever job has begun them, and notes those that it lets pass.
type gate struct {
	store.Store
	// ended has a value once unchecked has grown.
	ended chan struct{}

	mu sync.Mutex
	// barred are all the groups that it has heard to be erased, and listedAt is when the last listing of those ended.
	barred   map[uint64]bool
	listedAt time.Time
	// uploading has a group once for each of its uploads that is under way.
	uploading []uint64
	// unchecked has the groups of the uploads that have ended since the last [Catalog.TakeBack] began. One that failed counts.
	unchecked map[uint64]digest
	// savedAt is when the last upload but a beat or a coverage ended, or the gate was made.
	savedAt time.Time
}

// listingLasts is for how long a listing of the marks lets bases and logs pass. It only makes those rare that are taken back.
const listingLasts = 2 * time.Second

func newGate(s store.Store) *gate {
	return &gate{Store: s, ended: make(chan struct{}, 1), barred: map[uint64]bool{}, unchecked: map[uint64]digest{}, savedAt: time.Now()}
}

var groupOfKey = regexp.MustCompile(`^(?:db/|` + deleted + `)([0-9a-f]+)[/-]([0-9a-f]{16})`)

func (g *gate) Put(ctx context.Context, key string, r io.Reader) error {
	if match := groupOfKey.FindStringSubmatch(key); match != nil {
		var name digest
		decoded, _ := hex.DecodeString(match[1])
		copy(name[:], decoded)
		group, _ := strconv.ParseUint(match[2], 16, 64)
		if hasRows := strings.HasSuffix(key, "."+string(Base)) || strings.HasSuffix(key, "."+string(Log)); hasRows && g.listingIsOld() {
			if _, err := (&Archive{store: g, gate: g}).Erased(ctx); err != nil {
				return err
			}
		}
		if !g.enter(group) {
			_, err := io.Copy(io.Discard, r)
			return err
		}
		defer g.leave(name, group)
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

func (g *gate) listingIsOld() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.listedAt) > listingLasts
}

// noteListing bars the groups of all the marks that there are, and returns all that are barred.
func (g *gate) noteListing(marks []End) map[uint64]bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, e := range marks {
		g.barred[e.Group] = true
	}
	g.listedAt = time.Now()
	return maps.Clone(g.barred)
}

func (g *gate) enter(group uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.barred[group] {
		return false
	}
	g.uploading = append(g.uploading, group)
	return true
}

func (g *gate) leave(name digest, group uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.uploading, group)
	g.uploading, g.unchecked[group] = slices.Delete(g.uploading, i, i+1), name
	select {
	case g.ended <- struct{}{}:
	default:
	}
}

// Bar has this handle drop all further uploads of some erased groups. It reports whether any is still under way.
func (a *Archive) Bar(groups []uint64) (uploading bool) {
	g := a.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, group := range groups {
		g.barred[group] = true
		uploading = uploading || slices.Contains(g.uploading, group)
	}
	return uploading
}

// Barred reports whether this handle drops a group's uploads.
func (a *Archive) Barred(group uint64) bool {
	a.gate.mu.Lock()
	defer a.gate.mu.Unlock()
	return a.gate.barred[group]
}

// Uploaded yields a value when [Catalog.TakeBack] has something new to look at.
func (a *Archive) Uploaded() <-chan struct{} { return a.gate.ended }

// TakeBack deletes the erased databases of which this handle has uploaded anything since the last call that succeeded.
// It returns [Archive.Erased], since packs are left to its caller.
func (a Catalog) TakeBack(ctx context.Context) (erased map[uint64]bool, err error) {
	g := a.gate
	g.mu.Lock()
	sent := g.unchecked
	g.unchecked = map[uint64]digest{}
	g.mu.Unlock()
	erased, err = a.Erased(ctx)
	var late []End
	for group, name := range sent {
		if erased[group] {
			late = append(late, End{Database: Database{Group: group}, name: name})
		}
	}
	if len(late) > 0 {
		err = a.purge(ctx, late...)
	}
	if err != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		maps.Copy(g.unchecked, sent)
	}
	return erased, err
}
