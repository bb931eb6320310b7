package backup

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
	"github.com/flotilla-db/flotilla/test/harness"
)

func TestATimeNeverLeadsToAnEarlierDatabaseOfTheName(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.exec("acme", insert, insert, insert)
	s.start()
	s.bucket.Set(storetest.Cut)
	s.awaitState("behind")
	first := now()
	s.must(s.node().Delete("acme"))
	s.create("acme", "newcomer")
	second := now()
	s.exec("acme", insert)
	s.exec("newcomer", insert)
	s.create("latecomer")
	s.bucket.Set(storetest.None)
	s.awaitSaved()
	_, refusal := s.export("acme", "--at", first)
	s.wantExport("acme", 3, "--at", s.namesakeIn(refusal))
	s.namesakeIn(s.want(1, "another database had the name then", "db fork acme other --at", first))
	if rows, refusal := s.export("acme", "--at", "2999-01-01T00:00:00Z"); !strings.Contains(refusal, "in the future") {
		t.Errorf("an export of a time to come has %d rows: %s", rows, refusal)
	}
	s.want(1, "NOT_RESTORABLE", "db fork acme other --at", second)

	s = s.destroy()
	out := s.want(3, "Recovered 0 of 2", "backup recover --at "+second, "--from", s.bucket.URL)
	if !strings.Contains(out, "acme: missing") || !strings.Contains(out, "newcomer: missing") {
		t.Errorf("it does not name what it lacks:\n%s", out)
	}
}

func TestARecoveryIsNotResumedWithAnotherTime(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.create("acme")
	s.exec("acme", insert)
	s.start()
	before := now()
	s.exec("acme", "DELETE FROM t")
	s.awaitSaved()
	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --lost-at unknown --from", s.bucket.URL)
	harness.Stop(s.Nodes...)
	for _, n := range s.Nodes {
		n.Start()
	}
	s.WaitReady()
	s.want(1, "start an empty cluster", "backup recover --at "+before, "--from", s.bucket.URL)
	s.want(0, "had been recovered already", "backup recover --lost-at unknown --from", s.bucket.URL)
}

func TestARecoveryToBeforeARescueRevivesNoToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("acme")
	s.exec("acme", insert)
	s.start()
	before, leaked := now(), s.token("acme")
	s.exec("acme", insert)
	s.awaitSaved()
	harness.Kill(s.Nodes[1:]...)
	for _, n := range s.Nodes[1:] {
		n.Wipe()
	}
	s.want(0, "", "db rescue --all --lost-are-off --accept-data-loss --lost", s.Nodes[1].Name+","+s.Nodes[2].Name)
	s.want(0, "", "db revoke acme")
	renewed := s.token("acme")
	s.awaitSaved()
	s.wantExport("acme", 2)

	s = s.destroy()
	s.want(0, "Recovered 1 of 1", "backup recover --at "+before, "--from", s.bucket.URL)
	s.wantRows("acme", 1)
	s.wantAccess("acme", leaked, false)
	s.wantAccess("acme", renewed, true)
}

func TestWritesThatOnlyARescueHasKeptAreNotPassedOver(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.create("busy", "idle")
	s.start()
	s.bucket.Set(storetest.Cut)
	s.awaitState("behind")
	s.exec("busy", insert)
	at := now()
	s.Eventually("every replica has the write", func() error { return s.node().Verify("busy") })
	harness.Kill(s.Nodes...) // and with them the spools
	s.Nodes[0].Start()
	s.bucket.Set(storetest.None)
	s.Eventually("both are rescued", func() error {
		if code, out := s.try("db rescue --all --lost-are-off --accept-data-loss --lost", s.Nodes[1].Name+","+s.Nodes[2].Name); code != 0 {
			return &harness.Error{Message: out}
		}
		return nil
	})
	s.awaitSaved()
	s.wantRows("busy", 1)
	if rows, refusal := s.export("busy", "--at", at); !strings.Contains(refusal, "rescued from another state") {
		t.Errorf("the export has %d rows of 1: %s", rows, refusal)
	}
	s.wantExport("idle", 0, "--at", at)

	out := s.destroy().want(3, "Recovered 2 of 2", "backup recover --at "+at, "--from", s.bucket.URL)
	if !strings.Contains(out, "it ends before a gap") || strings.Contains(out, "idle") {
		t.Errorf("want a gap in busy alone:\n%s", out)
	}
}
