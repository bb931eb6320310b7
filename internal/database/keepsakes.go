package database

import "time"

// Keepsakes are what a closed database still knows of its clients, who may only be pausing.
type keepsakes struct {
	words  map[string]unrecordedWord
	begins bareBegins
	until  time.Duration
}

// A shelf has them by group. It is guarded by Manager.mu.
type shelf map[uint64]keepsakes

// put comes as a tenant is dropped.
func (s shelf) put(t *tenant, now time.Duration) {
	k := keepsakes{words: t.strayPragma.take(), begins: t.bareBegins}
	for _, w := range k.words {
		k.until = max(k.until, w.until)
	}
	for _, b := range k.begins {
		k.until = max(k.until, b.until)
	}
	if k.until <= now {
		return
	}
	for group, other := range s {
		if other.until <= now {
			delete(s, group)
		}
	}
	s[t.group] = k
}

// handBack comes as one is made.
func (s shelf) handBack(t *tenant) {
	t.strayPragma.words, t.bareBegins = s[t.group].words, s[t.group].begins
	delete(s, t.group)
}
