//go:build race

package buffers

// poisoned is how many bytes Free overwrites: all, so that the detector sees any later use.
const poisoned = maxSize
