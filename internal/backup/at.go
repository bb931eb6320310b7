package backup

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

// A Bookmark names one committed state of one database.
type Bookmark struct {
	Group, Index uint64
	// Branch is that of its archive.
	Branch uint16
}

// indexBits are the low bits of a bookmark's second number. The Branch is above them, so that every release parses it.
const indexBits = 48

func (b Bookmark) String() string {
	return fmt.Sprintf("%016x-%d", b.Group, uint64(b.Branch)<<indexBits|b.Index)
}

// Bookmark returns that of a state in the archive.
func (a *Archive) Bookmark(group, index uint64) Bookmark { return Bookmark{group, index, a.branch} }

// A Mark is a point as users see it.
type Mark struct {
	Bookmark string    `json:"bookmark,omitempty"`
	Time     time.Time `json:"time"`
}

// Mark returns a point of the database for users.
func (h *History) Mark(p Point) Mark {
	return Mark{Bookmark{h.Group, p.Index, h.branch}.String(), time.UnixMicro(p.Time).UTC()}
}

func (m Mark) String() string {
	return fmt.Sprintf("%s (%s)", m.Bookmark, m.Time.Format("2006-01-02T15:04:05.000000Z07:00"))
}

// At is the state that a restore is to give: the latest if it is zero, else that of a bookmark, or the
// last one before the first change that was stamped later than a time. See clocks.go for stamps that fall.
type At struct {
	Bookmark Bookmark
	Time     time.Time
}

// ParseAt reads a time with a zone, a bookmark, or nothing.
func ParseAt(text string) (at At, err error) {
	if text = strings.TrimSpace(text); text == "" {
		return at, nil
	}
	var group, number uint64
	fmt.Sscanf(text, "%x-%d", &group, &number)
	at.Bookmark = Bookmark{group, number & (1<<indexBits - 1), uint16(number >> indexBits)}
	if at.Bookmark.Group != 0 && at.Bookmark.String() == strings.ToLower(text) {
		return at, nil
	}
	t, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(text, " ", "T", 1)))
	if err != nil || t.IsZero() {
		return At{}, fmt.Errorf("%q is neither a time with its zone, such as 2027-01-31T17:00:00Z, "+
			"nor a bookmark from `flotilla db history`", text)
	}
	return At{Time: t}, nil
}

// CheckPast refuses a time that has yet to come, which would pass for the latest state.
func (at At) CheckPast() error {
	if ahead := time.Until(at.Time); ahead > time.Second {
		return fmt.Errorf("%s is %v in the future; is its zone right?", at.Time.Format(time.RFC3339), ahead.Round(time.Second))
	}
	return nil
}

// Latest reports whether it asks for the latest state.
func (at At) Latest() bool { return at.Bookmark.Group == 0 && at.Time.IsZero() }

// limits returns the highest index and time that the state may have.
func (at At) limits() (index uint64, time int64) {
	switch {
	case at.Latest():
		return math.MaxUint64, math.MaxInt64
	case at.Time.IsZero():
		return at.Bookmark.Index, math.MaxInt64
	}
	return math.MaxUint64, at.Time.UnixMicro()
}

// includes reports whether a point is no later than the state.
func (at At) includes(p Point) bool {
	index, time := at.limits()
	return p.Index <= index && p.Time <= time
}

// within reports whether the state is no later than a point.
func (at At) within(p Point) bool {
	index, time := at.limits()
	return index <= p.Index || time <= p.Time
}

// ErrNotRestorable is what every [Gap] wraps.
var ErrNotRestorable = errors.New("not restorable")

// A Gap says that the archive lacks a state, and which ones near it it has.
type Gap struct {
	Name string
	// Cause is the object whose loss has made the gap, if that is known.
	Cause         error
	Before, After *Mark
	// Namesake says that Before is a state of an earlier database of the name.
	Namesake bool
}

func (g *Gap) Unwrap() error { return ErrNotRestorable }

func (g *Gap) Error() string {
	text := fmt.Sprintf("the backup lacks that state of %q", g.Name)
	if g.Cause != nil {
		text += fmt.Sprintf(" (%v)", g.Cause)
	}
	switch {
	case g.Namesake && g.Before != nil:
		if g.After != nil {
			text += fmt.Sprintf("; the first that it has is %s", g.After)
		}
		return fmt.Sprintf("%s; to take the data of an earlier database of that name all the same, give --at %s",
			text, g.Before.Bookmark)
	case g.Before != nil && g.After != nil:
		return fmt.Sprintf("%s; the nearest that it has are %s and %s: ask for one by its bookmark", text, g.Before, g.After)
	case g.Before != nil:
		return fmt.Sprintf("%s; the last that it has is %s: ask for that by its bookmark", text, g.Before)
	case g.After != nil:
		return fmt.Sprintf("%s; the first that it has is %s: ask for that by its bookmark", text, g.After)
	}
	if g.Cause == errOtherBranch {
		return text
	}
	return text + ", and has no other"
}
