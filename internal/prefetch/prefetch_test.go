package prefetch

import "testing"

func TestAnyAddressWillDo(t *testing.T) {
	Value[int](nil)
	Slice([]int(nil))
	Slice(make([]struct{}, 3))
	Spans([]Span{{}, {Addr: 1, Size: 1 << 16}, {Addr: ^uintptr(0) - 8, Size: 256}})
}
