package salvage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// An Input is the output of Run for one node.
type Input struct {
	Name string
	FS   disk.FS
}

type candidate struct {
	Copy
	input Input
}

// Choose copies the newest sound state of each database from several salvages into to, which must
// be empty. Newest is by Raft's rule for elections, so that state has every committed write that any
// of the sound ones has. In the report, a copy's Source is the file that it was taken from.
func Choose(ctx context.Context, inputs []Input, to disk.FS) (*Report, error) {
	report := new(Report)
	byName, deleted := map[string][]candidate{}, map[uint64]bool{}
	for _, input := range inputs {
		var r Report
		text, err := disk.ReadFile(input.FS, ReportName)
		if err = cmp.Or(err, json.Unmarshal(text, &r)); err != nil {
			return nil, fmt.Errorf("%s is not a finished salvage: %w", input.Name, err)
		}
		for _, problem := range r.Problems {
			report.Problems = append(report.Problems, input.Name+": "+problem)
		}
		for _, c := range r.Copies {
			if c.Kind == Deleted {
				deleted[c.Group] = true
			} else if !c.isSystem() && c.Kind != Unpublished {
				byName[c.Name] = append(byName[c.Name], candidate{c, input})
			}
		}
	}
	out, err := newOutput(to)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		live := slices.DeleteFunc(byName[name], func(c candidate) bool { return deleted[c.Group] })
		if len(live) == 0 {
			continue
		}
		best := choose(live)
		if err := cmp.Or(context.Cause(ctx), best.take(out)); err != nil {
			return nil, errors.Join(err, to.RemoveAll(workDir))
		}
		report.Copies = append(report.Copies, best.Copy)
	}
	return report, out.finish(report)
}

func (c candidate) file() string { return path.Join(c.input.Name, c.Path) }

func newer(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex),
		cmp.Compare(a.Index, b.Index))
}

// choose returns a candidate with no Path if the choice is an operator's to make.
func choose(all []candidate) candidate {
	sound := slices.DeleteFunc(slices.Clone(all), func(c candidate) bool { return !c.Sound() })
	// What was set aside may be all that is left of a database, or an earlier one with its name.
	live := slices.DeleteFunc(slices.Clone(sound), func(c candidate) bool { return c.SetAside != "" })
	undecided := func(why string, among []candidate) candidate {
		c := Copy{Name: all[0].Name, Kind: Committed, Checksum: Unchecked, Integrity: Unchecked}
		for _, other := range among {
			if other.Path != "" {
				why += " " + other.file()
			}
		}
		c.fault(errors.New(why))
		return candidate{Copy: c}
	}
	if len(sound) == 0 {
		return undecided("no copy is sound; there are these:", all)
	} else if len(live) == 0 {
		live = sound
	}
	group := live[0].Group
	if slices.ContainsFunc(live, func(c candidate) bool { return c.Group != group }) {
		return undecided("more than one database has had this name:", live)
	}
	best := slices.MaxFunc(slices.DeleteFunc(sound,
		func(c candidate) bool { return c.Group != group }), newer)
	for _, c := range all {
		if !c.Sound() && c.Group == group && c.Index != best.Index && newer(c, best) > 0 {
			best.fault(fmt.Errorf("%s has a later log, but its copy is not sound", c.input.Name))
			break
		}
	}
	return best
}

// take copies the candidate's file, if it has one.
func (c *candidate) take(out *output) error {
	if c.Path == "" {
		return nil
	}
	f, err := out.create(&c.Copy)
	if err != nil {
		return err
	}
	defer f.Close() // it is synced by then
	if err := copyFile(f, c.input.FS, c.Path); err != nil {
		return fmt.Errorf("%s: %w", c.file(), err)
	}
	c.Source, c.Path = c.file(), c.Name+suffix
	return f.Sync() // as for Run's copies
}
