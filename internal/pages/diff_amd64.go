package pages

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

func compare(from, to *[blockSize]byte, same, zero *wordSet) {
	switch {
	case hasAVX512:
		compareAVX512(from, to, same, zero)
	case cpu.X86.HasAVX2:
		compareAVX2(from, to, same, zero)
	default:
		compareWords(from, to, same, zero)
	}
}

//go:noescape
func compareAVX512(from, to *[blockSize]byte, same, zero *wordSet)

//go:noescape
func compareAVX2(from, to *[blockSize]byte, same, zero *wordSet)

// commonPrefix returns how many bytes two slices begin with alike.
//
//go:noescape
func commonPrefix(a, b []byte) int

// commonSuffix is the same from their ends.
//
//go:noescape
func commonSuffix(a, b []byte) int
