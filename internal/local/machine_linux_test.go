package local

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/test/harness"
)

func TestFlagsChangeTheReferenceNode(t *testing.T) {
	slow, sized := Reference, Reference
	slow.Memory, slow.DiskSize, sized.DiskSize = 5<<30, 11<<30, 1<<30
	slow.Disk.Operations, slow.Disk.ReadLatency = 500, 2500*time.Microsecond
	for line, want := range map[string]Hardware{
		"--memory 1GiB":                {Memory: 1 << 30},
		"--reference --disk-size 1GiB": sized,

		"--disk-operations 500 --reference --memory 5GiB --disk-read-latency 2.5ms": slow,
	} {
		var choice HardwareFlags
		f := pflag.NewFlagSet("", pflag.ContinueOnError)
		choice.Bind(f)
		parseErr := f.Parse(strings.Fields(line))
		if got, err := choice.Hardware(1 << 30); got != want || errors.Join(parseErr, err) != nil {
			t.Errorf("%s: %+v, %v, %v", line, got, parseErr, err)
		}
	}
}

func TestTooLittleMemoryIsSaidBeforehand(t *testing.T) {
	harness.NeedRoot(t)
	err := Hardware{DiskSize: 1 << 50}.CheckRoom(5)
	if err == nil || !strings.Contains(err.Error(), "need 5.0 PiB") {
		t.Fatal(err)
	}
}

func TestAMachineHasItsOwnPageCache(t *testing.T) {
	harness.NeedRoot(t)
	const small, large = 1 << 20, 96 << 20
	ms := &Machines{Hardware: Hardware{Memory: 64 << 20, DiskSize: 256 << 20}, Dir: t.TempDir()}
	m, err := ms.Add("a")
	if err != nil {
		t.Fatal(err)
	}
	defer ms.Close()
	run := func(script string) Usage {
		t.Helper()
		cmd := exec.Command("sh", "-c", script)
		cmd.Dir = m.Dir()
		if err := m.Start(cmd, nil); err != nil {
			t.Fatal(err)
		}
		waitErr := cmd.Wait()
		all, err := ms.Usage()
		if err := errors.Join(waitErr, err); err != nil {
			t.Fatal(script, err)
		}
		return all["a"]
	}
	// The kernel's figures can be two seconds old.
	u, start := run("head -c 1M /dev/zero >small"), time.Now()
	for ; u.Dirty == 0; u = run("sleep 0.1; head -c 1M /dev/zero >small") {
		if time.Since(start) > time.Minute {
			t.Fatal("no page was ever dirty")
		}
	}
	if u := run("cat small >/dev/null"); u.ReadBytes >= small {
		t.Errorf("a file just written: %+v", u)
	}
	if err := ms.EmptyCaches(); err != nil {
		t.Fatal(err)
	}
	if u := run("cat small >/dev/null"); u.ReadBytes < small {
		t.Errorf("after the cache was emptied: %+v", u)
	}
	if u := run("head -c 96M /dev/zero >large; cat large >/dev/null"); u.ReadBytes < large/4 {
		t.Errorf("a file larger than the memory: %+v", u)
	}
}
