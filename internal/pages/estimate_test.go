package pages

import "testing"

func TestAnEstimateFailsWhereOneDeltaIsFull(t *testing.T) {
	e, block := NewEstimate(1<<30), randomBlocks(1)
	for no := range int64(maxDelta-maxHeader) / maxRecord {
		_, err := e.WriteAt(block, no*blockSize)
		must(t, err)
	}
	_, err := e.WriteAt(block, 1<<29)
	wantError(t, err, ErrTooLarge)
	_, err = NewEstimate(0).WriteAt(zeros[:], maxDelta)
	wantError(t, err, ErrTooLarge)
}
