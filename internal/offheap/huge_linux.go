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
