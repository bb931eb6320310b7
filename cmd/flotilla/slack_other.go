//go:build !linux

package main

// Only Linux has timer slack.
func loosenTimers() {}
