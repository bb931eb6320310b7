//go:build !amd64

package pages

func compare(from, to *[blockSize]byte, same, zero *wordSet) { compareWords(from, to, same, zero) }

func commonPrefix(a, b []byte) int { return commonPrefixByWords(a, b) }

func commonSuffix(a, b []byte) int { return commonSuffixByWords(a, b) }
