package backup

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

var (
	firstSeed = flag.Uint64("lives-seed", 1, "the first seed of TestWholeLives")
	seeds     = flag.Uint64("lives-seeds", 1, "how many seeds it tries")
	steps     = flag.Int("lives-steps", 80, "how many steps it takes with each")
)

// A state is what a database should hold. Its lineage numbers the creations and undeletes that have led to it.
type state struct {
	rows    string
	lineage []int
}

// A moment is what all names held at a time.
type moment struct {
	at        string
	databases map[string]state
	// bookmarks are taken only where clocks are wrong.
	bookmarks map[string]string
	// whole says that it was saved, and that no outage or rescue has come since. Only then must it be restorable.
	whole bool
}

// A model does what an operator might, and knows what must come of it.
type model struct {
	*site
	rng           *rand.Rand
	step          int
	live, deleted map[string]state
	moments       []moment
	away, rescued bool
	// clocks says that those are wrong. A time may then lead to any state that the database has had.
	clocks bool
	had    []state
}

var modelNames = []string{"acme", "shop"}

// Whatever succeeds gives the right database at the right moment, and whatever was saved succeeds.
func TestWholeLives(t *testing.T) { playLives(t, false) }

func TestWholeLivesUnderWrongClocks(t *testing.T) { playLives(t, true) }

func playLives(t *testing.T, clocks bool) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{site: newSite(t, 3), rng: rand.New(rand.NewPCG(seed, 0)), live: map[string]state{}, deleted: map[string]state{}}
			if m.clocks = clocks; clocks {
				m.withClocks()
			}
			for m.start(); m.step < *steps; m.step++ {
				if clocks && m.rng.IntN(4) == 0 {
					m.changeClock()
				}
				m.act(modelNames[m.rng.IntN(len(modelNames))])
			}
			m.endOutage()
			m.recover(moment{databases: m.live, whole: true})
			for i := 0; i < min(len(m.moments), 3) && !clocks; i++ {
				m.recover(m.someMoment())
			}
		})
	}
}

func (m *model) act(name string) {
	db, exists := m.live[name]
	switch die := m.rng.IntN(100); {
	case die < 4:
		m.log("power loss")
		m.powerLoss()
	case die < 10 && m.away:
		m.endOutage()
	case die < 7:
		m.log("outage")
		m.bucket.Set(storetest.Cut)
		m.awaitState("behind")
		m.away = true
		m.doubtMoments()
	case die < 9 && !m.rescued && m.step > *steps/2:
		m.rescue()
	case die < 25:
		if !m.away {
			m.awaitSaved()
		}
		m.moments = append(m.moments, moment{now(), maps.Clone(m.live), m.bookmarks(), !m.away})
		m.log("moment", m.moments[len(m.moments)-1])
	case die < 40 && len(m.moments) > 0 && !m.away:
		m.goBack(name, m.someMoment(), exists && die < 33)
	case !exists && die < 70 && m.deleted[name].lineage != nil && !m.away:
		m.log("undelete", name)
		m.want(0, "Undeleted", "db undelete", name)
		m.expect(name, state{m.deleted[name].rows, append(slices.Clip(m.deleted[name].lineage), m.step)})
	case !exists:
		m.log("create", name)
		m.create(name)
		m.write(name, state{lineage: []int{m.step}})
	case die < 75:
		m.write(name, db)
	default:
		m.log("delete", name)
		m.must(m.node().Delete(name))
		m.deleted[name] = db
		delete(m.live, name)
	}
}

func (m *model) changeClock() {
	wrong := []time.Duration{-10 * time.Minute, -20 * time.Second, 0, 20 * time.Second, 10 * time.Minute} // S3 allows 15 minutes
	n, ahead := m.Nodes[m.rng.IntN(len(m.Nodes))], wrong[m.rng.IntN(len(wrong))]
	m.log("clock", n, ahead)
	m.setClock(n, ahead)
}

func (m *model) bookmarks() map[string]string {
	bookmarks := map[string]string{}
	for name := range m.live {
		if m.clocks && !m.away {
			bookmarks[name] = m.bookmark(name)
		}
	}
	return bookmarks
}

func (m *model) log(what ...any) { m.t.Log(append([]any{m.step, now()}, what...)...) }

func (m *model) someMoment() moment { return m.moments[m.rng.IntN(len(m.moments))] }

func (m *model) doubtMoments() {
	for i := range m.moments {
		m.moments[i].whole = false
	}
}

func (s *site) rowsOf(name string) string {
	return s.exec(name, "SELECT coalesce(group_concat(' ' || pad, ''), '') FROM t")[0][0].(string)
}

func (m *model) expect(name string, db state) {
	m.t.Helper()
	if m.live[name], m.had = db, append(m.had, db); m.rowsOf(name) != db.rows {
		m.t.Fatalf("%s has %q, want %q", name, m.rowsOf(name), db.rows)
	}
}

func (m *model) write(name string, db state) {
	m.log("write", name)
	m.exec(name, fmt.Sprintf("INSERT INTO t (pad) VALUES (%d)", m.step))
	m.expect(name, state{fmt.Sprint(db.rows, " ", m.step), db.lineage})
}

func (m *model) powerLoss() {
	m.restart(harness.Kill)
	if !m.away {
		m.awaitSaved()
	}
}

func (m *model) endOutage() {
	m.log("the bucket works")
	m.bucket.Set(storetest.None)
	m.away = false
	m.awaitSaved()
}

// awaitSaved allows for the alarm of a gap, which an outage and a power loss may leave together.
func (m *model) awaitSaved() { m.awaitLevel("ok", "failing") }

func (m *model) rescue() {
	m.endOutage()
	m.log("rescue")
	harness.Kill(m.Nodes[1:]...)
	for _, n := range m.Nodes[1:] {
		n.Wipe()
		n.Start()
	}
	m.Eventually("all is rescued", func() error {
		if code, out := m.try("db rescue --all --accept-data-loss"); code != 0 {
			return errors.New(out)
		}
		return nil
	})
	m.WaitReady()
	m.rescued = true
	m.awaitSaved()
	m.doubtMoments()
	for _, name := range modelNames {
		if db, exists := m.live[name]; exists {
			m.expect(name, db)
		} else {
			m.wantNone(name)
		}
	}
}

// goBack restores or forks a name at a moment.
func (m *model) goBack(name string, to moment, inPlace bool) {
	last, exists := m.live[name]
	if !exists {
		last = m.deleted[name]
	}
	then, existed := to.databases[name]
	if !existed {
		return
	}
	own := slices.Contains(last.lineage, then.lineage[len(then.lineage)-1])
	target, command := "fork", "db fork "+name+" fork --at"
	if inPlace {
		target, command = name, "db restore "+name+" --again --at"
	}
	if m.clocks {
		m.forkByWrongTime(name, to.at, last)
		if to.at = to.bookmarks[name]; to.at == "" || !own {
			return
		}
	}
	code, out := m.try(command, to.at)
	switch m.log(command, to, out); {
	case code == 0 && !own:
		m.t.Fatal("it has taken the rows of another database")
	case code != 0 && (own && to.whole || !strings.Contains(out, "NOT_RESTORABLE")):
		m.t.Fatal("that should have worked")
	case code == 0:
		if m.expect(target, state{then.rows, last.lineage}); !inPlace {
			m.must(m.node().Delete(target))
			delete(m.live, target)
		}
	}
}

func (m *model) forkByWrongTime(name, at string, last state) {
	code, out := m.try("db fork "+name+" fork --at", at)
	if m.log("fork", name, at, out); code != 0 {
		return
	}
	rows := ""
	if m.exec("fork", "SELECT count(*) FROM sqlite_schema WHERE name = 't'")[0][0] == int64(1) {
		rows = m.rowsOf("fork")
	}
	if rows != "" && !slices.ContainsFunc(m.had, func(s state) bool { return s.rows == rows && s.lineage[0] == last.lineage[0] }) {
		m.t.Fatalf("it has taken %q from another database", rows)
	}
	m.must(m.node().Delete("fork"))
}

// recover requires that each name is as it was, or is named as a problem.
func (m *model) recover(to moment) {
	spare, flags := m.sibling(), []string{"--json", "--lost-at", "unknown", "--from", m.bucket.URL}
	defer harness.Kill(spare.Nodes...)
	if to.at != "" {
		flags = append(flags, "--at", to.at)
	}
	code, out := spare.try("backup recover", flags...)
	if m.log("recover", to, out); code != 0 && (to.whole || code != 3) {
		m.t.Fatal("that should have worked")
	}
	var report struct {
		Databases []struct{ Name, Problem string }
	}
	m.must(json.NewDecoder(strings.NewReader(out[strings.Index(out, "{"):])).Decode(&report))
	left := maps.Clone(to.databases)
	for _, db := range report.Databases {
		then, existed := left[db.Name]
		if delete(left, db.Name); db.Problem == "" && (!existed || spare.rowsOf(db.Name) != then.rows) {
			m.t.Fatalf("%s has %q", db.Name, spare.rowsOf(db.Name))
		} else if !existed {
			spare.wantNone(db.Name)
		}
	}
	if len(left) > 0 {
		m.t.Fatalf("it passes over %v", left)
	}
}
