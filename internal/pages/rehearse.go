package pages

// Rehearse has a function read the latest checkpoint at the pace of background work, so that the page cache
// has what it reads. Like Warm, it waits for the disk.
func (s *Store) Rehearse(read func(*Snapshot)) {
	s.mu.Lock()
	v := s.pin(&Snapshot{version: s.base.Version})
	s.mu.Unlock()
	defer v.Close()
	read(v.ForCopying())
}

// Pacer returns that of its [Options].
func (p *Pool) Pacer() Pacer { return p.options.Pacer }
