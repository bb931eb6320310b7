package cli

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestMigrateOnlyPausesAfterTheChosenDatabases(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	o, dir := operator{t, c.Nodes[0]}, t.TempDir()
	createFirms(t, o.node, 12)
	migrate := func(flags string) []string { return line("migrate "+flags, dir) }
	wantChanged := func(want string) {
		t.Helper()
		got := o.want(0, line("sql --all --format csv", "SELECT n FROM t WHERE n >= 100"))
		if got = strings.Join(strings.Fields(got)[1:], " "); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	write(t, dir, "1_add.sql", "UPDATE tt SET n = n + 100")
	write(t, dir, "2_double.sql", "UPDATE t SET n = n * 2")
	o.want(2, migrate("--only="))
	o.want(1, migrate("--only firm007,nosuch"), "nosuch")
	o.want(3, migrate("--only firm007"), "no such table", "changed nothing")

	write(t, dir, "1_add.sql", "UPDATE t SET n = n + 100")
	o.want(0, migrate("--only firm007,firm011"), "2_double paused 2 0 12", "--resume")
	o.want(0, line("status"), "Healthy")
	o.want(3, migrate("--retry"), "2_double paused 2 0 12", "--resume")
	harness.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Start()
	}
	c.WaitReady()
	o.want(0, migrate("--only firm003"), "2_double paused 3 0 12")
	wantChanged("firm003,206 firm007,214 firm011,222")

	o.want(0, line("migrate --resume"), "2_double done 12 0 12")
	wantEverywhere(o, "SELECT n BETWEEN 200 AND 222 FROM t", 12, "1")
	if status, body := o.request("POST", "/v1/migrations",
		[]byte(`{"name":"3","sql":"DELETE FROM t","only":[]}`)); status != 400 {
		t.Errorf("an empty list: %d %s", status, body)
	}
}
