//go:build !linux

package database

// Only Linux has a niceness for each thread. Elsewhere long work shares the processor equally.

func threadID() int { return 0 }

func setNiceness(thread, niceness int) {}
