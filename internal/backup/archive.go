// Package backup owns what lies in a bucket, and how a database is got back from it. It needs no cluster.
//
// A bucket holds archives, each of one cluster and under a key of its own:
//
//	ARCHIVE/key-N                     that key, sealed under the cluster's secret
//	ARCHIVE/packs/NODE/RUN-SEQ-TIME   a few seconds of the changes to all databases that a node leads
//	ARCHIVE/footers/NODE/RUN-SEQ-TIME that pack's marker, which shows if it is lost (marker.go)
//	ARCHIVE/witnesses/NODE/...        a later copy of it, for the first and last packs of a run
//	ARCHIVE/db/HMAC(NAME)/GROUP/      a database's bases, its changes once regrouped, its settings and its end
//	ARCHIVE/lists/GROUP/              what one of the cluster's own databases says: names, migrations
//	ARCHIVE/deleted/HMAC(NAME)-GROUP- marks that a database has ended
//	ARCHIVE/erased/HMAC(NAME)-GROUP-  marks that nothing of one is to be kept
//	ARCHIVE/outdated/                 marks that the cluster has left the archive
//	ARCHIVE/postscripts/              the holds and withdrawals since `backup stop`
//	ARCHIVE/contested/                marks that two clusters have each been its writer
//	ARCHIVE/regrouped/NODE-RUN        how far a run's packs are no longer needed
//	ARCHIVE/coverage, ARCHIVE/heads/  say how far the archive is whole (coverage.go)
//	ARCHIVE/beat                      shows that its cluster is alive, and keeps that cluster's clones out (beat.go)
//
// The listing is the only index: an object's name says which part of a history it holds. So nobody
// coordinates the nodes that write, and these rules suffice:
//
//  1. Only committed states are uploaded.
//  2. No object that holds a state is overwritten: each name has a random part. Overlaps are harmless.
//  3. A restore is byte for byte a committed state, or fails. It never takes an earlier one unasked.
//  4. Erasure aside, no object is deleted that a state within the retention needs.
//  5. The loss of any one object is harmless, or shows in the listing.
package backup

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/format"
)

var (
	// ErrDamaged means that an object is missing, or is not as it was written.
	ErrDamaged = errors.New("lost or damaged")
	// ErrKey means that an archive's key is missing, or does not open with the secret.
	ErrKey = errors.New("the archive cannot be opened")
)

// An Archive is safe for concurrent use.
type Archive struct {
	location store.Location
	store    store.Store
	gate     *gate // which all writes to the store pass
	key      key
	// run begins the random part of the names that this handle writes.
	run    string
	branch uint16 // see [CreateBranch]
	// Started is when the archive was made.
	Started time.Time
}

// An archive's name begins with its start, for people who look into the bucket.
var archiveName = regexp.MustCompile(`^\d{8}T\d{6}Z-[0-9a-f]{12}$`)

func random(size int) string {
	b := make([]byte, size)
	rand.Read(b)
	return hex.EncodeToString(b)
}

// Enclosing returns the bucket of the outermost archive that a location is or lies in, if there is one.
func Enclosing(at store.Location) (bucket store.Location, found bool) {
	for parent, name := at.Split(); parent != at; parent, name = at.Split() {
		if at = parent; archiveName.MatchString(name) {
			bucket, found = parent, true
		}
	}
	return bucket, found
}

// Create begins an archive in a bucket.
func Create(ctx context.Context, bucket store.Location, secret *auth.Secret) (*Archive, error) {
	return create(ctx, bucket, secret, 0)
}

// CreateBranch is Create for a cluster that has been rolled back or cloned, whose groups give the indexes of another
// history to other states. So the archive's bookmarks get a random part, and it takes no others. It needs format.Fifth.
func CreateBranch(ctx context.Context, bucket store.Location, secret *auth.Secret) (*Archive, error) {
	return create(ctx, bucket, secret, 1+mathrand.N[uint16](math.MaxUint16))
}

func create(ctx context.Context, bucket store.Location, secret *auth.Secret, branch uint16) (*Archive, error) {
	doc := keyDocument{Format: format.Archive, Key: make([]byte, 32), Started: time.Now().UTC(), Branch: branch}
	rand.Read(doc.Key)
	name := doc.Started.Format("20060102T150405Z-") + random(6)
	s, err := bucket.Open()
	if err == nil {
		err = (&Archive{store: s, key: outerKey(secret)}).putJSONAs(ctx, name+"/"+keyName, keyName, doc)
	}
	if err != nil {
		return nil, err
	}
	return Open(ctx, bucket.Join(name), secret)
}

// Open opens the archive at a location.
func Open(ctx context.Context, at store.Location, secret *auth.Secret) (*Archive, error) {
	s, err := at.Open()
	if err != nil {
		return nil, err
	}
	g := newGate(s)
	a := &Archive{location: at, store: g, gate: g, run: random(4)}
	doc, err := a.readKey(ctx, secret)
	if err != nil {
		return nil, err
	}
	a.key, a.Started, a.branch = doc.Key, doc.Started, doc.Branch
	return a, nil
}

// Find opens the archive that a URL names: itself, or the only one in a bucket that opens with the
// secret. It leaves out the archive at except. It does not guess among several, since the newest may
// be that of a rehearsal, or of a recovery that was not finished.
func Find(ctx context.Context, from store.Location, secret *auth.Secret, except string) (*Archive, error) {
	if _, name := from.Split(); archiveName.MatchString(name) {
		return Open(ctx, from, secret)
	}
	s, err := from.Open()
	if err != nil {
		return nil, err
	}
	items, err := s.List(ctx, "")
	if err != nil {
		return nil, err
	}
	var found *Archive
	var urls []string
	none := fmt.Errorf("%w: there is none at %s; give the URL that `flotilla backup start` was given",
		ErrKey, from)
	for _, item := range items {
		at := from.Join(item.Name)
		if !archiveName.MatchString(item.Name) || at.String() == except {
			continue
		}
		switch a, err := Open(ctx, at, secret); {
		case errors.Is(err, ErrKey) && !errors.Is(err, disk.ErrUnknownFormat):
			none = fmt.Errorf("%w; use the secret file of the cluster that wrote it", err)
			urls = append(urls, at.String()+" (which does not open)")
		case err != nil:
			return nil, err
		default:
			found, urls = a, append(urls, at.String())
		}
	}
	switch {
	case found == nil:
		return nil, none
	case len(urls) > 1:
		slices.Sort(urls)
		return nil, fmt.Errorf("%w: %s holds several, each named after its start; give one of\n  %s",
			ErrKey, from, strings.Join(urls, "\n  "))
	}
	return found, nil
}

// Location returns where the archive itself lies.
func (a *Archive) Location() store.Location { return a.location }

// Probe fails unless this process may write, list, read and delete in the archive. It returns the store's time.
func (a *Archive) Probe(ctx context.Context) (now time.Time, _ error) {
	name := "probe-" + random(8)
	if err := a.putJSON(ctx, name, name); err != nil {
		return now, err
	}
	items, err := a.store.List(ctx, "")
	if i := slices.IndexFunc(items, func(i store.Item) bool { return i.Name == name }); i >= 0 {
		now = items[i].Stored
	} else if err == nil {
		err = fmt.Errorf("%w: an object that was just written is not listed", store.ErrRefused)
	}
	return now, errors.Join(err, a.getJSON(ctx, name, new(string)), a.store.Delete(ctx, name))
}

// Abandon removes an archive in which nothing has been saved.
func (a *Archive) Abandon(ctx context.Context) error { return a.store.Delete(ctx, keyName) }

// digest stands for some bytes in a name, and tells nothing of them to whoever lacks the key.
func (a *Archive) digest(purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, a.key)
	mac.Write(append([]byte(purpose), 0))
	mac.Write(data)
	return mac.Sum(nil)
}

// Digest returns the [Point.Content] of a document.
func (a *Archive) Digest(document []byte) uint64 {
	return binary.BigEndian.Uint64(a.digest("document", document))
}

// put seals and stores size bytes, and returns the size of the object.
func (a *Archive) put(ctx context.Context, key, label string, plain io.Reader, size int64) (int64, error) {
	var stored counter
	err := a.store.Put(ctx, key, store.Sized{Reader: io.TeeReader(a.key.seal(label, plain, size), &stored), About: size})
	return int64(stored), err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

func (a *Archive) putJSON(ctx context.Context, key string, value any) error {
	return a.putJSONAs(ctx, key, key, value)
}

func (a *Archive) putJSONAs(ctx context.Context, key, label string, value any) error {
	text, err := json.Marshal(value)
	if err == nil {
		_, err = a.put(ctx, key, label, bytes.NewReader(text), int64(len(text)))
	}
	return err
}

// read passes an object's contents to use, which must read to the end to know that they are whole.
func (a *Archive) read(ctx context.Context, key string, use func(io.Reader) error) error {
	sealed, err := a.store.Get(ctx, key, 0, store.Rest)
	if err == nil {
		err = use(a.key.open(key, sealed))
		sealed.Close()
	}
	return blame(key, err)
}

// blame names the object that an error is about.
func blame(key string, err error) error {
	switch {
	case errors.Is(err, store.ErrNotFound):
		return fmt.Errorf("%s is %w: %w", key, ErrDamaged, store.ErrNotFound)
	case errors.Is(err, ErrDamaged):
		return fmt.Errorf("%s is %w", key, err)
	}
	return err
}

func (a *Archive) get(ctx context.Context, key string) (data []byte, err error) {
	for breaks := 0; breaks == 0 || brokeOff(err) && breaks <= maxBreaks; breaks++ {
		err = a.read(ctx, key, func(r io.Reader) error {
			data, err = io.ReadAll(r)
			return err
		})
	}
	return data, err
}

func (a *Archive) getJSON(ctx context.Context, key string, value any) error {
	text, err := a.get(ctx, key)
	if err == nil && json.Unmarshal(text, value) != nil {
		err = fmt.Errorf("%s is %w", key, disk.ErrUnknownFormat)
	}
	return err
}
