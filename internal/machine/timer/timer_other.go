//go:build !linux

package timer

import "time"

type kernelTimer struct{}

func newKernelTimer(func()) *kernelTimer    { return nil }
func (*kernelTimer) set(time.Duration) bool { return false }
func (*kernelTimer) close()                 {}
