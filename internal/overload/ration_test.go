package overload

import (
	"math"
	"testing"
)

// The log holds 1,600 and should be freed within 1,000. Deltas may take 1,600.
func TestRation(t *testing.T) {
	for name, c := range map[string]struct {
		Stores
		writes, patience float64
		bulk             int64
	}{
		"an idle node":                       {Stores{}, 1, 1, 1300},
		"checkpoints hurry before they must": {Stores{Owed: 625}, 1, 0.5, 675},
		"and before anything is refused":     {Stores{Owed: 850}, 1, 0, 450},
		"or if something waits for them":     {Stores{Urgent: true}, 1, 0, 1300},
		"a node that only follows":           {Stores{OnlyFollows: true}, 1, followerPatience, 1300},
		"large writes stop first":            {Stores{Owed: 1200, Queued: 100}, 1, 0, 0},
		"a log that fills":                   {Stores{Owed: 1450}, 0.25, 0, -150},
		"unless its room would last":         {Stores{Owed: 1450, Forecast: Forecast{Lasts: 0.5}}, 0.5, 0, -150},
		"a log that is short":                {Stores{Owed: 1500}, 0, 0, -200},
		"one that is full":                   {Stores{Full: true}, 0, 1, 1300},
		"a slow disk first only hurries":     {Stores{Forecast: Forecast{Fits: 0.4}}, 1, 1, 1300},
		"and then takes what fits":           {Stores{Forecast: Forecast{Fits: 0.4, Binds: true}}, 0.4, 1, 1300},
		"memory lowers the share":            {Stores{Deltas: 1450}, 0.5, 1, -50},
		"to a trickle":                       {Stores{Deltas: 1599}, trickle, 1, -199},
		"and to nothing":                     {Stores{Deltas: 1600}, 0, 1, -200},
		"a sound disk follows no peer":       {Stores{Peers: 0.3}, 1, 1, 1300},
		"a slow one follows the slowest":     {Stores{Saturated: true, Peers: 0.3}, 0.3, 1, 1300},
		"but not all the way":                {Stores{Saturated: true}, leastFollowed, 1, 1300},
		"nor upwards":                        {Stores{Saturated: true, Peers: 0.9, Deltas: 1450}, 0.5, 1, -50},
	} {
		c.Capacity, c.Span, c.MaxDeltas = 1600, 1000, 1600
		r := Ration(c.Stores)
		if math.Abs(r.Writes-c.writes) > 1e-9 || math.Abs(r.Patience-c.patience) > 1e-9 || r.Bulk != c.bulk {
			t.Errorf("%s: %+v", name, r)
		}
		if r.Writes > r.Drains || r.Drains > r.Own {
			t.Errorf("%s: the shares are out of order: %+v", name, r)
		}
	}
}
