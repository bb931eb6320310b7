//go:build !linux

package main

// Only Linux has the settings that are worth making.
func tuneProcess() {}
