package harness

import (
	"os/exec"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

var lastCPU atomic.Uint32

// confine has a command run on one of our CPUs, which it deals out in turn.
func confine(cmd *exec.Cmd) (err error) {
	const maxCPUs = 1024 // in a unix.CPUSet
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return err
	}
	cpu := maxCPUs
	for !ours.IsSet(cpu) {
		cpu = int(lastCPU.Add(1) % maxCPUs)
	}
	cmd.Args = append([]string{"taskset", "-c", strconv.Itoa(cpu), cmd.Path}, cmd.Args[1:]...)
	cmd.Path, err = exec.LookPath("taskset")
	return err
}
