//go:build !race

package pages

const seedShare = 1
