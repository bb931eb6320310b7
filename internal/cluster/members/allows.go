package members

import "github.com/flotilla-db/flotilla/internal/format"

// Allows reports whether the node knows its cluster to have a version. It takes no lock.
func (m *Members) Allows(version format.Version) bool {
	v := m.View()
	return v != nil && v.Allows(version)
}
