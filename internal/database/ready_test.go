package database

import (
	"testing"
	"time"
)

func TestBulkWorkIsNotStarved(t *testing.T) {
	var q readyQueue
	bulk, small := &tenant{slot: slot{bulky: true}}, &tenant{}
	q.bulk.push(bulk, bulk)
	q.small.push(small, small, small)
	for i, want := range []*tenant{bulk, small, bulk, small, small} {
		if q.pop(promptLag+time.Duration(i)*promptLag/2) != want {
			t.Errorf("turn %d went to the wrong line", i)
		}
	}
}
