package machine

import (
	"testing"
	"testing/fstest"
)

func TestTheTightestLimitsCount(t *testing.T) {
	const meminfo, groups, tree = "proc/meminfo", "proc/self/cgroup", "sys/fs/cgroup/"
	for name, c := range map[string]struct {
		files  map[string]string
		cpus   float64
		memory int64
	}{
		"not Linux": {nil, 8, 1 << 60},
		"no limits": {map[string]string{
			meminfo: "MemTotal: 4096 kB\n", groups: "0::/\n",
			tree + "cpu.max": "max 100000\n", tree + "memory.max": "max\n",
		}, 8, 4 << 20},
		"version 2": {map[string]string{
			meminfo: "MemTotal: 4096 kB\n", groups: "0::/a/b\n",
			tree + "a/b/cpu.max": "150000 100000\n", tree + "a/b/memory.max": "3000\n",
			tree + "a/cpu.max": "200000 100000\n", tree + "a/memory.max": "2000\n",
		}, 1.5, 2000},
		"systemd's MemoryHigh": {map[string]string{
			groups: "0::/a\n", tree + "a/memory.max": "max\n", tree + "a/memory.high": "2000\n",
		}, 8, 2000},
		"version 1, seen from inside": {map[string]string{
			groups:                                 "4:memory:/box\n3:cpu,cpuacct:/box\n",
			tree + "cpu,cpuacct/cpu.cfs_quota_us":  "100000\n",
			tree + "cpu,cpuacct/cpu.cfs_period_us": "100000\n",
			tree + "memory/memory.limit_in_bytes":  "5000\n",
		}, 1, 5000},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if cpus, memory := readLimits(root, 8); cpus != c.cpus || memory != c.memory {
			t.Errorf("%s: %v CPUs and %d bytes", name, cpus, memory)
		}
	}
}

func TestIdleTimeIsThatOfTheAllowedProcessors(t *testing.T) {
	const stat = "cpu  0 0 0 900 90 0 0 0\ncpu0 5 0 5 100 10 0 1 7\ncpu1 5 0 5 800 80 0 1 7\nintr 1 2 3 4 5 6 7\n"
	if idle, known := idleTime(stat, []int{0}); idle != 110*tick || !known {
		t.Errorf("processor 0 was idle for %v", idle)
	}
	if _, known := idleTime(stat, []int{1, 2}); known {
		t.Error("a processor that is not listed counts as busy")
	}
}
