//go:build !race

package buffers

// poisoned is how many bytes Free overwrites: enough that no decoder takes them.
const poisoned = 16
