package topology

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// ValidName reports whether a tenant's database may have this name. Flotilla's own
// databases begin with an underscore, so no client can name them.
func ValidName(name string) bool {
	if name == "" || len(name) > 63 {
		return false
	}
	for i := range len(name) {
		c := name[i]
		alphanumeric := 'a' <= c && c <= 'z' || '0' <= c && c <= '9'
		if !alphanumeric && (i == 0 || c != '_' && c != '-') {
			return false
		}
	}
	return true
}

// Union returns the names in a and b without repeats, in order of appearance.
func Union(a, b []string) []string {
	var all []string
	for _, name := range slices.Concat(a, b) {
		if !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return all
}

// SameSet reports whether two lists without repeats have the same names.
func SameSet(a, b []string) bool { return len(a) == len(b) && len(Union(a, b)) == len(a) }

// A shard's group is named for the version of the topology that it was made to succeed. If a later
// version does not list it, none ever will. The id keeps the names of a node's files distinct.
const shardGroupPrefix = "_directory-after-"

// ShardGroupName names the group of a shard that is to be listed in the version after this one.
func ShardGroupName(version, group uint64) string {
	return fmt.Sprintf("%s%d-%016x", shardGroupPrefix, version, group)
}

// Stillborn reports whether a system group that t does not list is garbage, rather than too new.
func (t *Topology) Stillborn(name string) bool {
	version, _, _ := strings.Cut(strings.TrimPrefix(name, shardGroupPrefix), "-")
	after, _ := strconv.ParseUint(version, 10, 64)
	return t.Version > after
}
