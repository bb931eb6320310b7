package multiraft

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// experiment picks a rival design, for measuring only: see journal/speed.md.
var experiment = os.Getenv("FLOTILLA_EXPERIMENT")

var groupFiles = map[uint64]disk.File{}

// syncPerGroup adds to a batch's write what a log per group would cost: a write and a sync of a
// file of its own for each group in it, all at once.
func (e *Engine) syncPerGroup(write func() error) func() error {
	if experiment != "sync-per-group" {
		return write
	}
	files := map[uint64]disk.File{}
	for _, saved := range e.writer.writing.commits {
		id := saved.g.id
		if groupFiles[id] == nil {
			groupFiles[id], _ = e.fs.Open(fmt.Sprintf("group-%x.log", id), disk.Create)
		}
		files[id] = groupFiles[id]
	}
	return func() error {
		var wg sync.WaitGroup
		for _, f := range files {
			wg.Go(func() {
				_, err := f.WriteAt(make([]byte, 2048), 0)
				if err = errors.Join(err, f.Sync()); err != nil {
					panic(err)
				}
			})
		}
		defer wg.Wait()
		return write()
	}
}
