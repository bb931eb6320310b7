package machine

import (
	"sync"

	"golang.org/x/sys/unix"
)

// allowedCPUs returns the numbers of the processors that the process may run on.
var allowedCPUs = sync.OnceValue(func() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
})
