package pages

import "golang.org/x/sys/cpu"

func compare(from, to *[blockSize]byte, same, zero *wordSet) {
	if cpu.X86.HasAVX2 {
		compareAVX2(from, to, same, zero)
	} else {
		compareWords(from, to, same, zero)
	}
}

//go:noescape
func compareAVX2(from, to *[blockSize]byte, same, zero *wordSet)
