package placement

// DiskUse returns the part of a cell's space for replicas that they take, given their bytes on each node.
// Where every zone holds a copy of everything, that is the part in the fullest zone.
func DiskUse(cell []*Node, bytes map[string]int64, replicas int) (use float64) {
	type space struct{ used, room int64 }
	zones, all := map[string]space{}, space{}
	for _, n := range cell {
		if n.usable() {
			zones[n.Zone] = space{zones[n.Zone].used + bytes[n.Name], zones[n.Zone].room + n.Room}
			all = space{all.used + bytes[n.Name], all.room + n.Room}
		}
	}
	if len(zones) != replicas && len(zones) > 0 {
		zones = map[string]space{"": all}
	}
	for _, s := range zones {
		use = max(use, 1-float64(s.room)/float64(max(s.used+s.room, 1)))
	}
	return use
}
