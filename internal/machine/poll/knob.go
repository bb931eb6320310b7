package poll

import (
	"syscall"
	_ "unsafe"
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
//go:norace
//go:uintptrescapes
func waitFor(trap, a1, a2, a3, a4 uintptr) {
	entersyscallblock()
	syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	exitsyscall()
}
