package elastic

import (
	"net/http"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

// The old leader has logged the transaction, and never hears that the others have gone on without it.
func TestARepeatedCommitThatWasRefusedIsNotRescued(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5, Proxy: true}, 1)
	name := f.databases[0]
	home := f.lastingHomes()[name]
	f.insert(f.any(), name)
	f.audit()
	d, err := f.any().Describe(name)
	f.must(err)
	old := f.Node(d.Leader)
	stream := harness.Stream{Database: name}
	_, err = stream.Run(old.Client, "BEGIN IMMEDIATE", "INSERT INTO rows VALUES (-1, 'refused')")
	f.must(err)
	first := stream
	f.Isolate(old)
	if _, err := first.Finish(old.Client, "COMMIT"); !harness.Unknown(err) {
		t.Fatalf("the first COMMIT got %v", err)
	}
	lost := f.Others(append(f.Others(home...), old)...)
	f.Eventually("the repeat is refused", func() error {
		repeat := stream
		_, err := repeat.Finish(lost[0].Client, "COMMIT")
		if err == nil {
			t.Fatal("it has committed")
		} else if harness.Refused(err) {
			return nil
		}
		return err
	})

	harness.Kill(lost...)
	f.Heal()
	f.awaitDown(old, lost...)
	f.Eventually("it is rescued", func() error {
		return old.Admin(http.MethodPost, "/v1/databases/"+name+"/rescue", map[string]any{"lost": names(lost), "lost_are_off": true}, nil)
	})
	rows, err := old.Exec(name, "SELECT * FROM rows WHERE rowid = -1")
	if f.must(err); len(rows[0]) > 0 {
		t.Fatal("the transaction has appeared")
	}
	f.audit()
	f.awaitSetAside(name, old) // with the entry that was left out
}
