package directory

import "github.com/flotilla-db/flotilla/internal/hrana"

// Each group takes a serial from its shard before it is founded. Serials only rise, so they order the
// groups of one name, and tell which groups a replica of the shard that lagged cannot have heard of.
// A rebuilt shard begins a new generation, above all that the lost replicas can have given out.

// generationShift leaves each generation more serials than it can use.
const generationShift = 40

const lastSerial = `(SELECT coalesce(max(last), 0) FROM serial)`

// serialSchema precedes each use, since a shard from before there were serials lacks the table.
var serialSchema = hrana.SQL(`CREATE TABLE IF NOT EXISTS serial (
	one PRIMARY KEY CHECK (one = 1), last INTEGER NOT NULL)`)

// raiseSerial makes the last serial a new one, and no less than least.
func raiseSerial(least uint64) hrana.Statement {
	return hrana.SQL(`REPLACE INTO serial VALUES (1, max(`+lastSerial+` + 1, ?))`, least)
}
