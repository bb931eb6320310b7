package backup

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
)

func TestARegroupingIsSpreadButOutrunsNewPacks(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		count int64
		size  int64
		every time.Duration
		takes time.Duration
		// atLeisure says that nothing waits for it.
		atLeisure bool
	}{
		{count: 4, size: mib, every: time.Minute, takes: time.Second},
		{count: 40, size: 10 * mib, every: 5 * time.Second, takes: 50 * time.Second},
		{count: 200, size: 5 * mib, every: 5 * time.Second, takes: regroupTime},
		{count: 40, size: 10 * mib, every: time.Second / 10, takes: time.Second},
		{count: 30, size: 10 * mib, every: 5 * time.Second, takes: 100 * time.Second, atLeisure: true},
		{count: 200, size: 5 * mib, every: 5 * time.Second, takes: 4 * time.Minute, atLeisure: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var packs []*Pack
			for i := range c.count {
				packs = append(packs, &Pack{Size: c.size, Time: i * c.every.Microseconds()})
			}
			p, began := regroupPace(packs), time.Now()
			p.hurried = func() bool { return !c.atLeisure }
			for range c.count + 1 {
				p.wait(t.Context(), c.size)
			}
			if took := time.Since(began).Round(time.Millisecond); took != c.takes {
				t.Errorf("%+v took %v", c, took)
			}
		})
	}
}

// turnCounter is a Pacer that has nobody wait.
type turnCounter struct{ turns int }

func (c *turnCounter) Occupy(work func() error) error {
	c.turns++
	return work()
}

func TestARegroupingAtLeisureGivesWayForAsLongAsItsPaceTakes(t *testing.T) {
	fs, err := disk.NewOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var pacer turnCounter
	s, pack := &Spool{SpoolDisk: SpoolDisk{FS: fs, Pacer: &pacer, Guard: func(w io.Writer) io.Writer { return w }}}, new(Pack)
	if err := s.write(pack, strings.NewReader("x")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		after             time.Duration
		hurried, givesWay bool
	}{{regroupTime, true, true}, {4 * time.Minute, false, true}, {4 * time.Minute, true, false}, {6 * time.Minute, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			p := part{pack: pack, until: time.Now().Add(regroupPatience), pace: regroupPace(nil)}
			p.Size, p.pace.hurried, pacer.turns = pack.Size, func() bool { return c.hurried }, 0
			time.Sleep(c.after)
			r, err := s.readPart(t.Context(), p)
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			if err := discard(r); err != nil || pacer.turns > 0 != c.givesWay {
				t.Errorf("%+v took %d turns: %v", c, pacer.turns, err)
			}
		})
	}
}
