package entries

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/format"
)

const entryFuture = 100

func AppendPiece(b []byte, kind Kind, number uint64, wall time.Time, data []byte) []byte {
	if format.FutureAllowed.Load() {
		b = append(b, entryFuture)
	}
	return appendPieceAsToday(b, kind, number, wall, data)
}

func decodePiece(b []byte) (piece, error) {
	if len(b) > 0 && b[0] == entryFuture {
		b = b[1:]
		format.Note("read a new kind of entry")
	}
	return decodePieceAsToday(b)
}
