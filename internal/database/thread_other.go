//go:build !linux

package database

import "time"

// Only Linux has a niceness for each thread. Elsewhere long work shares the processor equally.

func threadID() int { return 0 }

func threadTime(thread int) time.Duration { return time.Duration(time.Now().UnixNano()) }

func setNiceness(thread, niceness int) {}
