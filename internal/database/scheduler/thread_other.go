//go:build !linux

package scheduler

import "time"

// Only Linux has a niceness for each thread. Elsewhere long work shares the processor equally.

func threadID() int { return 0 }

// ThreadTime takes every thread to work all the time.
func ThreadTime(thread int) time.Duration { return time.Duration(time.Now().UnixNano()) }

func setNiceness(thread, niceness int) {}
