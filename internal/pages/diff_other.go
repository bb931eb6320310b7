//go:build !amd64

package pages

func compare(from, to *[blockSize]byte, same, zero *wordSet) { compareWords(from, to, same, zero) }
