package files

import account "github.com/flotilla-db/flotilla/internal/memory"

// State names the file's state.
func (f *File) State() string {
	return [...]string{"sound", "recovering", "probing", "faulty", "damaged", "obsolete"}[f.state]
}

// Transitions names the states that the table lets follow each.
func Transitions() (all [][2]string) {
	name := func(s state) string { return (&File{generation: &generation{state: s}}).State() }
	for from, next := range successors {
		for _, to := range next {
			all = append(all, [2]string{name(state(from)), name(to)})
		}
	}
	return all
}

// Pieces returns the memory of the file's unfinished unit.
func (f *File) Pieces() int64 { return f.unit.Bytes() }

// LimitDirty sets [Limits.Dirty].
func (s *Scheduler) LimitDirty(files int) { s.limits.Dirty = files }

// WithAccount gives it the account of a node with so many bytes.
func (s *Scheduler) WithAccount(bytes int64) *account.Account {
	s.limits.Account = account.NewAccount(bytes)
	return s.limits.Account
}

// Kept is [pages.Pool.Kept].
func (s *Scheduler) Kept() (leaders, heirs int64) { return s.pool.Kept() }
