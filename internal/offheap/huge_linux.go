package offheap

import "golang.org/x/sys/unix"

// adviseHuge matters only to speed, so a kernel may refuse it.
func adviseHuge(b []byte, huge bool) {
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(b, advice)
}

// SplitHollow has the kernel break up the huge pages between two addresses of which a part has been given back.
// Until then it keeps all of each, outside the process's resident size, and would sooner empty the page cache than
// split one. To other pages the advice only says that they may be swapped first. Kernels before 5.4 refuse it.
func SplitHollow(from, to uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLD)
}
