//go:build race

package pages

// The models have one goroutine each, so the race detector needs few of their seeds.
const seedShare = 10
