package pages

// Version returns that of the database after the last committed delta.
func (s *Store) Version() Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.version
}

// VersionAfter returns the version that a delta leads to, given its pieces.
func VersionAfter(delta []byte, rest [][]byte) (Version, error) {
	h, _, err := parseHeader(newCommit(0, delta, rest).delta)
	return h.version, err
}
