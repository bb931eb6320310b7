package independent

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

// TestRecreatedWhileMigrating deletes and creates a name again while its first create still applies
// migrations. The second database must get them in order all the same.
func TestRecreatedWhileMigrating(t *testing.T) {
	cl := quietCluster(t, "acme")
	c, l := cl.cluster, &load{client: cl}
	var migrations []string
	for i := range 24 {
		migrations = append(migrations, l.migrate(i))
	}
	c.await("the migrations to be done", func() bool {
		var m struct{ State string }
		path := "/v1/migrations/" + migrations[len(migrations)-1]
		json.Unmarshal([]byte(cl.admin("GET", path, nil).Received), &m)
		return m.State == "done"
	})
	for round := range 20 {
		var races sync.WaitGroup
		name := func(i int) string { return fmt.Sprintf("raced-%d-%d", round, i) }
		for i := range 10 {
			path := "/v1/databases/" + name(i)
			races.Go(func() { cl.admin("PUT", path, nil) })
			races.Go(func() {
				time.Sleep(time.Duration(10+5*i) * time.Millisecond)
				races.Go(func() { cl.admin("DELETE", path, nil) })
				for try := 0; try < 50 && cl.admin("PUT", path, nil).Outcome != ok; try++ {
					time.Sleep(time.Millisecond)
				}
			})
		}
		races.Wait()
		for i := range 10 {
			_, rows := cl.answer(name(i), "", "SELECT name FROM migrated ORDER BY rowid")
			var got []string
			for _, r := range rows {
				got = append(got, r[0].Value)
			}
			if len(got) > len(migrations) || !slices.Equal(got, migrations[:len(got)]) {
				t.Fatalf("VIOLATION %s had its migrations in the order %v", name(i), got)
			}
		}
	}
}
