package elastic

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/test/harness"
)

func (f *fleet) export(name string) (file []byte) {
	f.t.Helper()
	f.must(f.any().Admin(http.MethodGet, "/v1/databases/"+name+"/export", nil, &file))
	return file
}

func TestLifeOfADatabase(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5, Secure: true}, 100)
	f.awaitEven(5)
	f.checkListed()
	source := f.databases[0]
	_, err := f.any().Exec(source, "INSERT INTO rows VALUES (-1, randomblob(3000000))")
	f.must(err)
	file := f.export(source)

	f.expect(f.any().Create("copy", bytes.Repeat([]byte("x"), 8192)), http.StatusBadRequest, "")
	f.expect(f.any().Create("copy", file[:len(file)/2]), http.StatusBadRequest, "")
	f.must(f.any().Create("copy", file))
	f.expect(f.any().Create("copy", nil), http.StatusConflict, "exists")
	client := f.Nodes[0].Client
	client.Token = f.IssueToken("copy")
	rows, err := client.Exec("copy", "SELECT length(padding) FROM rows")
	if err != nil || rows[0][0][0] != int64(3000000) {
		t.Fatalf("the copy holds %v: %v", rows, err)
	}

	var deleted atomic.Int32
	f.must(forEach([]string{"copy", "copy", "copy"}, func(name string) error {
		err := f.any().Delete(name)
		if err == nil {
			deleted.Add(1)
		} else if harness.Status(err) != http.StatusNotFound {
			return err
		}
		return nil
	}))
	if deleted.Load() != 1 {
		t.Fatalf("%d of three deletions succeeded", deleted.Load())
	}
	for _, n := range f.Nodes {
		_, err := n.Exec("copy", "SELECT 1")
		f.expect(err, http.StatusNotFound, "")
	}
	f.awaitNoStrays()

	f.must(f.any().Create("copy", nil))
	_, err = client.Exec("copy", "SELECT 1")
	f.expect(err, http.StatusUnauthorized, "")
	client.Token = f.IssueToken("copy")
	rows, err = client.Exec("copy", "SELECT count(*) FROM sqlite_schema")
	if err != nil || rows[0][0][0] != int64(0) {
		t.Fatalf("the new database holds %v: %v", rows, err)
	}
	f.must(f.any().Admin(http.MethodPost, "/v1/databases/copy/revoke", nil, nil))
	_, err = client.Exec("copy", "SELECT 1")
	f.expect(err, http.StatusUnauthorized, "")

	f.must(f.any().Admin(http.MethodPatch, "/v1/databases/copy", map[string]int{"max_size": 65536},
		nil))
	_, err = f.any().Exec("copy", "CREATE TABLE t AS SELECT randomblob(100000)")
	f.expect(err, http.StatusOK, "SQLITE_FULL")
}

// stallImport starts an import and leaves it waiting for the rest of its file.
func (f *fleet) stallImport(n *harness.Node, name string) (abandon func()) {
	body, upload := io.Pipe()
	request, err := http.NewRequest(http.MethodPut, n.URL+"/v1/databases/"+name, body)
	f.must(err)
	go func() {
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	upload.Write(make([]byte, 1<<16))
	f.Eventually("the upload is being spooled", func() error {
		if len(n.TemporaryFiles()) == 0 {
			return errors.New("it is not")
		}
		return nil
	})
	return func() { upload.CloseWithError(os.ErrClosed) }
}

func TestAbandonedImportsFreeTheName(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 4}, 0)
	importer, other := f.Nodes[0], f.Nodes[1]
	for name, end := range map[string]func(abandon func()){
		"client-left": func(abandon func()) { abandon() },
		"node-died":   func(abandon func()) { importer.Kill(); abandon() },
	} {
		abandon := f.stallImport(importer, name)
		f.expect(other.Create(name, nil), http.StatusServiceUnavailable, "being created")
		_, err := other.Exec(name, "SELECT 1")
		f.expect(err, http.StatusNotFound, "")
		end(abandon)
		f.Eventually("the name is free", func() error { return other.Create(name, nil) })
		if !importer.Running() {
			importer.Start()
			importer.WaitReady()
		}
		if spooled := importer.TemporaryFiles(); len(spooled) > 0 {
			t.Errorf("%s left %v", name, spooled)
		}
	}
}

// Whatever a crash interrupts, a name ends with a whole database or with nothing, and as its
// client was told.
func TestCreatesAndDeletesAcrossCrashes(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 0)
	var stopped atomic.Bool
	var exists, gone []string // as far as clients were told for sure
	finished := make(chan error)
	go func() {
		finished <- forEach(strings.Split("abcdefgh", ""), func(client string) error {
			for i := 0; !stopped.Load(); i++ {
				name := fmt.Sprintf("%s-%d", client, i)
				err := f.any().Create(name, nil)
				created := err == nil
				if created && i%4 > 0 {
					err = f.any().Delete(name)
					created = err != nil
				}
				if err != nil && !harness.Refused(err) && !harness.Unknown(err) {
					return fmt.Errorf("%s: %w", name, err)
				}
				f.mu.Lock()
				switch {
				case harness.Unknown(err):
				case created:
					exists = append(exists, name)
				default:
					gone = append(gone, name)
				}
				f.mu.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
	}()
	for _, n := range f.Nodes {
		time.Sleep(300 * time.Millisecond)
		n.Kill()
		time.Sleep(300 * time.Millisecond)
		n.Start()
		n.WaitReady()
	}
	stopped.Store(true)
	f.must(<-finished)

	f.Eventually("every listed database is whole", func() (err error) {
		if f.databases, err = f.list(); err != nil {
			return err
		}
		return forEach(f.databases, func(name string) error { return f.any().Healthy(name) })
	})
	for _, name := range exists {
		if !slices.Contains(f.databases, name) {
			t.Errorf("%s was created and is not listed", name)
		}
	}
	f.must(forEach(gone, func(name string) error {
		if _, err := f.any().Describe(name); harness.Status(err) != http.StatusNotFound {
			return fmt.Errorf("%s should be gone: %v", name, err)
		}
		return nil
	}))
	f.awaitNoStrays()
	t.Logf("%d exist and %d are gone for sure; %d are listed", len(exists), len(gone),
		len(f.databases))
}

// The others stop before they can have found out which creations the dead node had finished.
func TestACreatorThatDiesLeavesNoFileNamedLikeAReplica(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{}, 0)
	creator, others := f.Nodes[0], f.Nodes[1:]
	files := [][]byte{nil, sqliteFile(f)}
	var drawn atomic.Int64
	var created sync.Map
	var clients sync.WaitGroup
	for i := range 32 {
		clients.Go(func() {
			for creator.Running() {
				name := fmt.Sprint("firm-", drawn.Add(1))
				if creator.Create(name, files[i%2]) == nil {
					created.Store(name, nil)
				}
			}
		})
	}
	f.Eventually("many are created", func() error {
		if drawn.Load() < 200 {
			return errors.New("not yet")
		}
		return nil
	})
	creator.Kill()
	clients.Wait()
	harness.Stop(others...)
	left := []map[string][]string{others[0].Replicas(), others[1].Replicas()}

	for _, n := range f.Nodes {
		n.Start()
	}
	f.Eventually("the directory is read", func() (err error) {
		f.databases, err = f.list()
		return err
	})
	for _, replicas := range left {
		for name, paths := range replicas {
			if name[0] != '_' && !slices.Contains(f.databases, name) {
				t.Errorf("%s never existed, and yet there was %s", name, paths)
			}
		}
		for name := range created.Range {
			if len(replicas[name.(string)]) != 1 {
				t.Errorf("%s was created, and a node had no file of that name", name)
			}
		}
	}
	f.awaitNoStrays() // the rest get their names without being used
}

// sqliteFile returns a small database that the cluster does not have.
func sqliteFile(f *fleet) []byte {
	f.create(1)
	file := f.export(f.databases[0])
	f.must(f.any().Delete(f.databases[0]))
	return file
}

func TestDeletionReachesANodeThatWasCutOff(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Proxy: true}, 10)
	away, via := f.Nodes[2], f.Nodes[0]
	f.Isolate(away)
	for _, name := range f.databases[5:] {
		f.Eventually(name+" is deleted", func() error {
			if err := via.Delete(name); harness.Status(err) != http.StatusNotFound {
				return err
			}
			return nil
		})
	}
	f.databases = f.databases[:5]
	f.expect(via.Create("late", nil), http.StatusServiceUnavailable, "needs 3 nodes")
	f.BreakLinks()
	f.Heal()
	f.awaitNoStrays()
}

// The directory outlives three lost disks of five only by a rescue, and a database may not at all.
func TestTheNameOfALostDatabaseCanBeUsedAgain(t *testing.T) {
	t.Parallel()
	f := startFleet(t, harness.Options{Nodes: 5}, 1)
	name := f.databases[0]
	backup := f.export(name)
	d, err := f.any().Describe(name)
	f.must(err)
	var lost []*harness.Node
	for _, r := range d.Replicas {
		lost = append(lost, f.Node(r.Node))
	}
	harness.Kill(lost...)
	for _, n := range lost {
		n.Wipe()
		n.Start()
	}
	f.WaitReady()
	survivor := map[string]string{"node": f.Others(lost...)[0].Name}
	rescue := func(name string) error {
		return f.any().Admin(http.MethodPost, "/v1/databases/"+name+"/rescue", survivor, nil)
	}
	f.must(rescue(systems[0]))
	f.must(forEach(systems[1:], rescue))
	f.Eventually("it is deleted", func() error { return f.any().Delete(name) })
	f.must(f.any().Create(name, backup))
	f.audit()
}
