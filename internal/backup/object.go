package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/commit"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A Database is one group under a name. One of the cluster's own has no name, and only documents.
type Database struct {
	Name  string `json:"name"`
	Group uint64 `json:"id,string"`
}

// nameDigest hides a name, and still lets a reader who knows it find its objects.
func (a *Archive) nameDigest(name string) digest { return digest(a.digest("name", []byte(name))) }

type digest [16]byte

func tenantPrefix(name digest, group uint64) string { return fmt.Sprintf("db/%x/%016x/", name, group) }

func (a *Archive) prefix(db Database) string {
	if db.Name == "" {
		return fmt.Sprintf("lists/%016x/", db.Group)
	}
	return tenantPrefix(a.nameDigest(db.Name), db.Group)
}

// A Point is a committed state of a database.
type Point struct {
	// Term and Index are those of an entry at which the database had the state.
	Term, Index uint64
	// Time is a moment at which it had it, in Unix microseconds by its leader's clock.
	Time int64
	// Content stands for its bytes. Entries that change none, as of an election, leave it as it is.
	Content uint64
	// Changed is that of a [commit.Position]. Archives of the first format lack it.
	Changed uint64
}

// Lasts reports whether the database has had no change between p and another point.
func (p Point) Lasts(to Point) bool { return p.Content == to.Content && to.Changed <= p.Index }

// Reaches reports whether a history that has got to p has all the changes up to other.
func (p Point) Reaches(other Point) bool { return p.Index >= other.Index || p.Lasts(other) }

// Point returns a position as the archive writes it.
func (a *Archive) Point(p commit.Position) Point {
	version, _ := binary.Append(nil, binary.BigEndian, [2]uint64{uint64(p.File.Size), p.File.Sum})
	return Point{p.Term, p.Index, p.Time, binary.BigEndian.Uint64(a.digest("file", version)), p.Changed}
}

// Kind says what an object holds. It ends the object's name.
type Kind string

const (
	// A Base is a database's file.
	Base Kind = "base"
	// A Log is changes to that file, in the form of a pack whose sections continue each other.
	Log Kind = "log"
	// A Document is a tenant's settings, or the [List] of one of the cluster's own databases.
	Document Kind = "doc"
	// A Final says that the directory no longer has the database. Its To is the last state, if a replica that
	// had applied the deletion has written it, and otherwise has only a Time. Among lists it says that the
	// earliest have expired.
	Final Kind = "end"
	// These say how a trial restore ended. Their To has only its Time.
	Passed, Failed Kind = "passed", "failed"
	// A loss is a note that another object was found to be lost or damaged. It has that one's name,
	// and then the time.
	loss Kind = "lost"
)

// An Object takes a database's history from one point to another. All but its Size is in its name.
type Object struct {
	Kind Kind
	// A log holds every change after From, up to To. A base holds only To. Its From is the last state
	// that was saved before, at the last moment at which that is known to have lasted, or zero. A
	// document's From is zero, or has a Time before which the database did not exist, and for a rescued one
	// the Content that it began with.
	From, To Point
	// Key is where it lies in the archive.
	Key  string
	Size int64
	// LostAt is when it was found to be lost or damaged, in Unix microseconds, or zero.
	LostAt int64
	// Unnoted says that only its marker shows the loss. LostAt is then when it was saved.
	Unnoted bool

	random string
	stored time.Time
	marked bool
	// section is set if it is only a part of the pack at Key.
	section *section
}

// Packed reports whether it is a section of a pack, and has yet to be regrouped.
func (o Object) Packed() bool { return o.section != nil }

// Names sort by index. Numbers are decimal, but for the contents.
const pointLayout = "%012d-%d-%d-%016x"

func (p Point) text() string {
	text := fmt.Sprintf(pointLayout, p.Index, p.Term, p.Time, p.Content)
	if p.Changed != 0 {
		text += fmt.Sprint("-", p.Changed)
	}
	return text
}

func parsePoint(text string) (p Point, ok bool) {
	fmt.Sscanf(text, "%d-%d-%d-%x-%d", &p.Index, &p.Term, &p.Time, &p.Content, &p.Changed)
	return p, p.text() == text
}

func (a *Archive) newObject(prefix string, kind Kind, from, to Point) Object {
	o := Object{Kind: kind, From: from, To: to, random: a.run + random(4)}
	o.Key = fmt.Sprintf("%s%s_%s_%s.%s", prefix, to.text(), from.text(), o.random, kind)
	return o
}

// parseObject returns false for a key that no Flotilla has made.
func parseObject(key string) (o Object, ok bool) {
	name := strings.Split(path.Base(key), ".")
	fields := strings.Split(name[0], "_")
	if len(fields) != 3 || len(name) < 2 {
		return o, false
	}
	o = Object{Kind: Kind(name[1]), Key: key, random: fields[2]}
	if len(name) == 4 && Kind(name[3]) == loss {
		o.Key = strings.TrimSuffix(key, "."+name[2]+"."+name[3])
		fmt.Sscan(name[2], &o.LostAt)
	}
	to, okTo := parsePoint(fields[0])
	from, okFrom := parsePoint(fields[1])
	o.From, o.To = from, to
	return o, okTo && okFrom && (len(name) == 2 || o.LostAt != 0)
}

// Wrote reports whether an object was written through this handle.
func (a *Archive) Wrote(o Object) bool { return strings.HasPrefix(o.random, a.run) }

// A File is a fixed version of a database, such as a *pages.Snapshot.
type File interface {
	io.ReaderAt
	Version() pages.Version
}

// PutBase saves a file, whose Content must be that of to.
func (a *Archive) PutBase(ctx context.Context, db Database, from, to Point, f File) (o Object, err error) {
	o = a.newObject(a.prefix(db), Base, from, to)
	size := f.Version().Size
	o.Size, err = a.put(ctx, o.Key, o.Key, io.NewSectionReader(f, 0, size), size)
	if err == nil {
		err = a.putMarker(ctx, o, nil)
	}
	return o, err
}

// PutDocument saves a document, whose Digest must be the Content of at.
func (a *Archive) PutDocument(ctx context.Context, db Database, founding, at Point, doc []byte) (o Object, err error) {
	o = a.newObject(a.prefix(db), Document, founding, at)
	o.Size, err = a.put(ctx, o.Key, o.Key, bytes.NewReader(doc), int64(len(doc)))
	if err == nil {
		err = a.putMarker(ctx, o, doc)
	}
	return o, err
}

// Check reads all of an object, and fails with [ErrDamaged] unless it is as it was written.
func (a *Archive) Check(ctx context.Context, o Object) error {
	if o.Kind == Log {
		return a.readLog(ctx, o, 0, discard)
	}
	return a.read(ctx, o.Key, discard)
}

func discard(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

// NoteLoss records that an object is lost or damaged, so that no restart makes the archive look sound,
// and no restore ends before it unawares. Of one that has vanished, the Kind and the points suffice.
func (a *Archive) NoteLoss(ctx context.Context, db Database, o Object, cause error) error {
	return a.noteLoss(ctx, a.prefix(db), o, cause)
}

func (a *Archive) noteLoss(ctx context.Context, prefix string, o Object, cause error) error {
	if o.Key == "" || o.Packed() {
		o = a.newObject(prefix, o.Kind, o.From, o.To)
	}
	return a.putJSON(ctx, lossKey(o.Key, time.Now().UnixMicro()), cause.Error())
}

func lossKey(key string, at int64) string { return fmt.Sprintf("%s.%d.%s", key, at, loss) }

// PutDrill records how a trial restore has ended, in the place of a history's earlier results.
func (a *Archive) PutDrill(ctx context.Context, h *History, failure error) (Object, error) {
	kind := Passed
	if failure != nil {
		kind = Failed
	}
	o := a.newObject(a.prefix(h.Database), kind, Point{}, Point{Time: time.Now().UnixMicro()})
	if err := a.putJSON(ctx, o.Key, fmt.Sprint(failure)); err != nil {
		return o, err
	}
	return o, a.deleteObjects(ctx, h.Drills)
}
