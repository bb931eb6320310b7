package backup

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

// wantAlarm requires that all the places where an operator looks say that the backup is in a state.
func (s *site) wantAlarm(state string) {
	s.t.Helper()
	s.awaitState(state)
	s.want(3, "Backup state: "+state, "backup status")
	s.want(3, "Backup state: "+state, "status")
	s.Eventually("the metrics show it", func() error {
		var metrics []byte
		err := s.node().Admin(http.MethodGet, "/metrics", nil, &metrics)
		if err == nil && !strings.Contains(string(metrics), `flotilla_status_findings{kind="backup_`+state+`"} 1`) {
			err = os.ErrNotExist
		}
		return err
	})
}

func TestABucketThatFailsDelaysNoWriteAndLosesNone(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	written := 0
	for fault, state := range map[storetest.Fault]string{
		storetest.Cut: "behind", storetest.Hung: "behind", storetest.Full: "failing",
	} {
		s.bucket.Set(fault)
		began, before := time.Now(), written
		var midway string
		// The fault outlasts every request, so one that waited for the bucket would time out.
		for ; time.Since(began) < 7*time.Second; written++ {
			if s.exec("acme", insert); written == before+9 {
				midway = now()
			}
			time.Sleep(5 * time.Millisecond)
		}
		if s.wantAlarm(state); s.awaitState(state).Lag < 6 {
			t.Errorf("fault %d: the lag leaves out writes that are not saved", fault)
		}
		s.bucket.Set(storetest.None)
		if st := s.awaitSaved(); st.Gaps > 0 {
			t.Errorf("fault %d: %+v", fault, st)
		}
		s.wantExport("acme", written)
		s.wantExport("acme", before+10, "--at", midway)
	}

	s.bucket.Set(storetest.Hung)
	s.exec("acme", insert)
	harness.Stop(s.Nodes...) // nor does it hold up a stop
}

func TestDamageIsNoticedAndMended(t *testing.T) {
	for name, damage := range storetest.Damages {
		for _, kind := range []string{".base", "/packs/"} {
			t.Run(name+" "+strings.Trim(kind, "./"), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, 1)
				s.create("acme")
				s.start()
				for range 3 { // a pack each
					s.exec("acme", insert)
					s.bookmark("acme")
				}
				files := storetest.Files(t, s.bucket.Dir, kind)
				file := files[len(files)/2]
				if damage(t, file); name == "truncated" && kind == "/packs/" { // or the marker would stand in for the footer
					damage(t, strings.Replace(file, kind, "/footers/", 1))
				}
				if rows, refusal := s.export("acme"); !strings.Contains(refusal, "the backup lacks that state") {
					t.Errorf("the export has %d rows of 3: %s", rows, refusal)
				}
				s.want(3, "Backup state: failing", "backup verify")
				s.Eventually("it is saved again", func() error {
					if rows, refusal := s.export("acme"); rows != 3 {
						return &harness.Error{Message: refusal}
					}
					return nil
				})
				s.wantAlarm("failing")
				if kind == ".base" { // a pack is mended from the spool, with nothing lost
					s.Nodes[0].Stop()
					s.Nodes[0].Start()
					s.WaitReady()
					s.wantAlarm("failing")
				}
			})
		}
	}
}

func TestAPackThatHasLostOnlyItsFooterRestoresAndIsNoticed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	for range 3 {
		s.exec("acme", insert)
		s.bookmark("acme")
	}
	packs := storetest.Files(t, s.bucket.Dir, "/packs/")
	storetest.Damages["truncated"](t, packs[len(packs)/2])
	s.wantExport("acme", 3)
	s.want(3, "Backup state: failing", "backup verify")
	s.wantAlarm("failing")
	s.wantExport("acme", 3)
}

func TestAnEmptiedBucketStopsTheBackupUntilItIsStartedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	s.must(os.RemoveAll(s.bucket.Dir))
	s.wantAlarm("failing")
	s.want(3, "key-1 is missing", "backup status")
	s.exec("acme", insert)
	s.start()
	s.wantExport("acme", 1)
}

func TestADatabaseWithoutALeaderIsNotCountedAsSaved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	harness.Kill(s.Nodes[1:]...)
	s.awaitState("unknown")
	s.want(3, "no node answers for", "backup status")
}

func TestAClusterThatIsRolledBackLeavesTheArchiveAlone(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.start()
	startAll := func() {
		for _, n := range s.Nodes {
			n.Start()
		}
		s.WaitReady()
	}
	harness.Stop(s.Nodes...)
	var copies []string
	for _, n := range s.Nodes {
		copies = append(copies, n.Copy())
	}
	startAll()
	for range 20 {
		s.exec("acme", insert)
	}
	old := s.awaitSaved().Archive
	harness.Stop(s.Nodes...)
	for i, n := range s.Nodes {
		n.Restore(copies[i])
	}
	startAll()
	s.wantAlarm("conflict")
	for range 30 {
		s.exec("acme", insert)
	}
	harness.Stop(s.Nodes...) // it is now further than the archive
	startAll()
	s.wantAlarm("conflict")
	s.wantExport("acme", 20)

	s.start()
	archives := []string{old, s.awaitState("ok").Archive}
	if _, refusal := s.export("acme"); slices.ContainsFunc(archives, func(a string) bool { return !strings.Contains(refusal, a) }) {
		t.Errorf("with two archives: %q", refusal)
	}
	for i, rows := range []int{20, 30} {
		s.bucket.URL = archives[i]
		s.wantExport("acme", rows)
	}
}

func TestAnExportAndAForkOutlastAThrottle(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.start()
	s.exec("acme", insert)
	at := s.bookmark("acme")
	throttle := func() {
		s.bucket.Set(storetest.Busy)
		time.AfterFunc(2*time.Second, func() { s.bucket.Set(storetest.None) })
	}
	throttle()
	s.wantExport("acme", 1)
	throttle()
	s.want(0, "copy", "db fork acme copy --at "+at)
}
