package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Zoned reports whether a cluster whose nodes are in these zones is meant to outlast one. A cluster
// that lies in a single zone, named or not, is not.
func Zoned(zones []string) bool {
	return slices.ContainsFunc(zones, func(zone string) bool { return zone != zones[0] })
}

// commonest returns the zone that is listed most often, the first by name if several are.
func commonest(zones []string) (zone string, count int) {
	for _, z := range zones {
		n := 0
		for _, other := range zones {
			if other == z {
				n++
			}
		}
		if n > count || n == count && z < zone {
			zone, count = z, n
		}
	}
	return zone, count
}

// cellsThatNeedAZone describes the cells that one zone's loss would stop in whole or in part,
// wherever their replicas were put.
func cellsThatNeedAZone(f *Facts) (int, []string) {
	var all, details []string
	byCell := map[int][]string{}
	for _, n := range f.Nodes {
		all, byCell[n.Cell] = append(all, n.Zone), append(byCell[n.Cell], n.Zone)
	}
	if !Zoned(all) {
		return 0, nil
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		zones := byCell[cell]
		zone, most := commonest(zones)
		spread := len(slices.Compact(slices.Sorted(slices.Values(zones))))
		// Two nodes go on alone only if they were two of three, or lost the others one at a time.
		if spread < 3 || len(zones) > 3 && len(zones)-most < 3 {
			details = append(details, fmt.Sprintf("cell %d has %d of its %s in %s", cell, most,
				plural(len(zones), "node"), cmp.Or(when(zone != "", "zone "+zone), "no zone")))
		}
	}
	return len(details), details
}
