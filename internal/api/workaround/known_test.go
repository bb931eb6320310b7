package workaround

import (
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestAnEarlyServerlessClientIsGuarded(t *testing.T) {
	// As releases 1.1.3 and 1.2.3 send migrate(["DELETE FROM p"]).
	const call = `{"baton":null,"batch":{"steps":[{"stmt":{"sql":"DELETE FROM p","args":[],"named_args":[],"want_rows":false}}]}}`
	var broken error
	if Identify(nil, database.Cursor, []byte(call)) != stock.Serverless {
		broken = errors.New("it is taken for any client")
	}
	knownbug.Expect(t, "early-serverless-releases-are-unguarded", broken)
}
