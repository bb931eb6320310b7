package main

import (
	"os"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
)

// The heap's last pages have been used and freed, as after a collection during the program's start.
func TestAdvisingTheHeapTouchesNoneOfIt(t *testing.T) {
	runtime.KeepAlive(make([]byte, 64<<20))
	runtime.GC()
	adviseHugeHeap()
	self, err := procfs.NewProc(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	if status, err := self.NewStatus(); err != nil || status.VmHWM > 1<<30 {
		t.Errorf("%d MiB were resident: %v", status.VmHWM>>20, err)
	}
}
