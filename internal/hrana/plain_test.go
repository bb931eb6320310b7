package hrana

import "testing"

func TestPlainPrefixStopsAtTheFirstOtherByte(t *testing.T) {
	for pair := range 1 << 16 {
		for at := range 17 {
			text, want := []byte("abcdefghijklmnopqr"), 0
			text[at], text[at+1] = byte(pair), byte(pair>>8)
			for want < len(text) && isPlain[text[want]] {
				want++
			}
			if plainPrefix(text) != want || plainPrefix(string(text)) != want {
				t.Fatalf("%q: got %d, want %d", text, plainPrefix(text), want)
			}
		}
	}
}
