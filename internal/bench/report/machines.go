package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/flotilla-db/flotilla/internal/local"
	"github.com/flotilla-db/flotilla/internal/local/volume"
)

// A Machine is what one node asked of its own disk and memory. Rates are means, a second, and a
// share is that of the disk's limit, with reads and writes together; it is 0 if there is no limit.
type Machine struct {
	Name string `json:"name"`

	Reads           float64 `json:"reads_per_s"`
	Writes          float64 `json:"writes_per_s"`
	OperationsShare float64 `json:"operations_percent"`
	LogOperations   float64 `json:"log_operations_percent"` // the part of that share

	ReadBytes    float64 `json:"read_bytes_per_s"`
	WrittenBytes float64 `json:"written_bytes_per_s"`
	BytesShare   float64 `json:"bytes_percent"`
	LogBytes     float64 `json:"log_bytes_percent"`

	ReadTime  Millis `json:"mean_read_ms"`
	WriteTime Millis `json:"mean_write_ms"`
	Resident  int64  `json:"peak_resident_bytes"`
	Dirty     int64  `json:"peak_dirty_bytes"`
}

func newMachine(name string, u local.Usage, limits volume.Limits) Machine {
	rate := func(n int64) float64 { return ratio(float64(n), u.Seconds) }
	operations := func(n int64) float64 { return ratio(100*rate(n), float64(limits.Operations)) }
	bytes := func(n int64) float64 { return ratio(100*rate(n), float64(limits.Bytes)) }
	return Machine{
		Name:  name,
		Reads: rate(u.Reads), Writes: rate(u.Writes),
		OperationsShare: operations(u.Reads + u.Writes), LogOperations: operations(u.LogOperations),
		ReadBytes: rate(u.ReadBytes), WrittenBytes: rate(u.WrittenBytes),
		BytesShare: bytes(u.ReadBytes + u.WrittenBytes), LogBytes: bytes(u.LogBytes),
		ReadTime:  Millis(ratio(float64(u.ReadMillis), float64(u.Reads))),
		WriteTime: Millis(ratio(float64(u.WriteMillis), float64(u.Writes))),
		Resident:  u.Resident, Dirty: u.Dirty,
	}
}

// Used adds to what a machine did in a second of the phase.
func (p *Phase) Used(machine string, second int, u local.Usage) {
	if p.Machines == nil {
		p.Machines = map[string][]local.Usage{}
	}
	for len(p.Machines[machine]) <= second {
		p.Machines[machine] = append(p.Machines[machine], local.Usage{})
	}
	p.Machines[machine][second].Add(u)
}

// machines leaves out the time after the load in which its last calls ended.
func (p *Phase) machines() (all []Machine) {
	for _, name := range slices.Sorted(maps.Keys(p.Machines)) {
		var total local.Usage
		for _, u := range p.Machines[name][:min(len(p.Machines[name]), len(p.Seconds))] {
			total.Add(u)
		}
		all = append(all, newMachine(name, total, p.Limits))
	}
	return all
}

const mib = 1 << 20

func (r *Report) machineTable(w io.Writer) {
	const row = "%s%s\t%s\t%s\t%s\t%s\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.0f\t%v\t%v\t%s\t%s\t\n"
	heading := "\nphase\trate\tnode\treads/s\twrites/s\t% of limit\tlog's\tread MiB/s\twritten\t" +
		"% of limit\tlog's\tms a read\ta write\tpeak memory MB\tdirty MB\t\n"
	for _, p := range r.Phases {
		for _, m := range p.Summary.Machines {
			fmt.Fprintf(w, row, heading, p.Name, Count(p.Rate), m.Name,
				Count(m.Reads), Count(m.Writes), m.OperationsShare, m.LogOperations,
				m.ReadBytes/mib, m.WrittenBytes/mib, m.BytesShare, m.LogBytes,
				m.ReadTime, m.WriteTime, Count(m.Resident/1e6), Count(m.Dirty/1e6))
			heading = ""
		}
	}
}

// machinePanels plot, for each second, the disk that did most and the most dirty pages.
func machinePanels(phases []*Phase) []panel {
	traffic := func(label string) panel {
		return panel{label: "busiest disk, " + label, height: 110, series: []series{
			{name: "reads and writes"}, {name: "reads"}, {name: "limit"}, {name: "the log's"}}}
	}
	operations, bytes := traffic("operations/s"), traffic("MiB/s")
	dirty := panel{label: "dirty pages, MB", height: 80, series: []series{{name: "most at a node"}}}
	x := 0.5
	for _, p := range phases {
		if len(p.Machines) == 0 {
			return nil
		}
		for second := range p.Seconds {
			o, b, d := make([]float64, 4), make([]float64, 4), 0.0
			for _, seconds := range p.Machines {
				if second >= len(seconds) {
					continue
				}
				u := seconds[second]
				rate := func(n int64) float64 { return ratio(float64(n), u.Seconds) }
				if all := rate(u.Reads + u.Writes); all >= o[0] {
					o = []float64{all, rate(u.Reads), float64(p.Limits.Operations),
						rate(u.LogOperations)}
				}
				if all := rate(u.ReadBytes+u.WrittenBytes) / mib; all >= b[0] {
					b = []float64{all, rate(u.ReadBytes) / mib, float64(p.Limits.Bytes) / mib,
						rate(u.LogBytes) / mib}
				}
				d = max(d, float64(u.Dirty)/1e6)
			}
			operations.add(x, o...)
			bytes.add(x, b...)
			dirty.add(x, d)
			x++
		}
	}
	return []panel{operations, bytes, dirty}
}
