package directory

import (
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// ReadLive returns the group of each Live name that a copy of a shard answers for.
func ReadLive(shard *sqlite.Conn) (map[string]uint64, error) {
	live := map[string]uint64{}
	err := shard.Query(`SELECT name, id FROM databases WHERE state = 2 AND `+owned, nil,
		func(row *sqlite.Stmt) { live[string(row.Column(0).Bytes)] = uint64(row.Column(1).Int) })
	if err != nil && strings.Contains(err.Error(), "no such table") {
		return nil, nil // it was founded, and never put to use
	}
	return live, err
}
