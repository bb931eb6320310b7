package cluster

import "github.com/flotilla-db/flotilla/internal/cluster/tenants"

// Past is [tenants.Past].
type Past = tenants.Past

// ParsePast is [tenants.ParsePast].
func ParsePast(query string) (Past, error) { return tenants.ParsePast(query) }
