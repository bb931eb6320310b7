package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// An Input is the output of Run for one node.
type Input struct {
	Name string
	FS   disk.FS
}

type candidate struct {
	Copy
	input Input
	// others are the copies that its flaws are mended from, if they are.
	others []candidate
	// joined is where its temp is, if that has been made of another replica's file and its own changes.
	joined disk.FS
}

// Choose copies the newest sound state of each database from several salvages into to, which is as
// for Run. Newest is by Raft's rule for elections, so that state has every committed write that
// any of the sound ones has. If it may lack some, it goes in a folder that says so. In the report,
// a copy's Source is the file that it was taken from.
func Choose(ctx context.Context, inputs []Input, to disk.FS) (*Report, error) {
	report := new(Report)
	byName, shards := map[string][]candidate{}, map[uint64][]candidate{}
	var roots, staged []candidate
	nameOf := map[uint64]string{} // by group
	var tombstones []candidate
	rescues := map[uint64]uint64{} // the most that a copy of each group knows of
	reports, err := readReports(inputs)
	if err != nil {
		return nil, err
	}
	for i, r := range reports {
		input := inputs[i]
		for _, problem := range r.Problems {
			report.Problems = append(report.Problems, input.Name+": "+problem)
		}
		roots = append(roots, r.roots(input)...)
		for _, c := range r.Copies {
			if rescues[c.Group] = max(rescues[c.Group], c.Rescues); c.Kind == Deleted {
				tombstones = append(tombstones, candidate{Copy: c, input: input})
			}
			if c.Staged {
				staged = append(staged, candidate{Copy: c, input: input})
			} else if nameOf[c.Group] = c.Name; c.isShard() && c.Kind != Deleted {
				shards[c.Group] = append(shards[c.Group], candidate{Copy: c, input: input})
			} else if !c.isSystem() {
				byName[c.Name] = append(byName[c.Name], candidate{Copy: c, input: input})
			}
		}
	}
	// A file that was only half received is of no use, and no sign that a database is missing.
	for _, c := range staged {
		name, known := nameOf[c.Group]
		if c.Name = cmp.Or(name, c.Name); !c.isSystem() && (known || c.Checksum != Unchecked) {
			byName[c.Name] = append(byName[c.Name], c)
		}
	}
	root := chooseRoot(roots)
	known := readListings(shards, root.Shards)
	report.Withdrawn = root.Withdrawn
	report.Holds, report.Problems = root.Holds, append(report.Problems, known.problems...)
	for _, c := range tombstones {
		// A majority that was given up for lost may have deleted what was rescued and is in use.
		if c.Rescues < rescues[c.Group] {
			known.doubts[c.Group] = fmt.Errorf("%s says that it was deleted, but it has been "+
				"rescued since", c.input.Name)
		} else {
			known.deleted[c.Group] = true
		}
	}
	out, err := newOutput(to)
	if err != nil {
		return nil, err
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(byName)), maps.Keys(known.live))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if slices.ContainsFunc(byName[name], func(c candidate) bool {
			return known.deleted[c.Group] || known.rescued[c.Group] && len(known.live[name]) == 0
		}) {
			report.Deleted = append(report.Deleted, name)
		}
		if err := joinSplit(out, byName[name]); err != nil {
			return nil, errors.Join(err, to.RemoveAll(workDir))
		}
		best, exists := known.settle(name, byName[name])
		if !exists {
			continue
		}
		if err := cmp.Or(context.Cause(ctx), best.take(out)); err != nil {
			return nil, errors.Join(err, to.RemoveAll(workDir))
		}
		for _, c := range byName[name] { // one whose file is unsound may know of a later suspension
			if c.Group == best.Group && c.SuspensionVersion > best.SuspensionVersion {
				best.Suspension, best.SuspensionVersion = c.Suspension, c.SuspensionVersion
			}
		}
		report.Copies = append(report.Copies, best.Copy)
	}
	report.markKnownPasts(reports...)
	return report, out.finish(report)
}

// readReports leaves out the groups in whose place a rescue has put another that is in use.
func readReports(inputs []Input) (reports []Report, _ error) {
	succeeded := map[uint64]bool{}
	for _, input := range inputs {
		r, err := readReport(input.FS, ReportName)
		if err != nil {
			return nil, fmt.Errorf("%s is not a finished salvage: %w", input.Name, err)
		}
		reports = append(reports, r)
	}
	withoutForks(reports)
	for _, r := range reports {
		for _, c := range r.Copies {
			if c.Origin != 0 && c.Kind != Unpublished && c.Kind != Unconfirmed && !c.Presumed {
				succeeded[c.Origin] = true
			}
		}
	}
	for i, r := range reports {
		reports[i].Copies = slices.DeleteFunc(r.Copies, func(c Copy) bool { return succeeded[c.Group] })
	}
	return reports, nil
}

func (c candidate) file() string { return path.Join(c.input.Name, c.Path) }

func newer(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex),
		cmp.Compare(a.Index, b.Index))
}

// later goes by what the copies hold, and not by their logs.
func later(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func only(all []candidate, keep func(candidate) bool) []candidate {
	return slices.DeleteFunc(slices.Clone(all), func(c candidate) bool { return !keep(c) })
}

// choose returns a candidate with no Path if the choice is an operator's to make.
func choose(all []candidate) candidate {
	usable, order := only(all, func(c candidate) bool { return c.Sound() }), newer
	if len(usable) == 0 {
		usable, order = only(all, func(c candidate) bool { return c.intact() }), later
	}
	if len(usable) == 0 {
		return undecided("no copy could be verified; there are these:", all)
	}
	// What was set aside may be all that is left of a database, or an earlier one with its name.
	live := only(usable, func(c candidate) bool { return c.SetAside == "" })
	if len(live) == 0 {
		live = usable
	}
	same := func(c candidate) bool { return c.Group == live[0].Group }
	if len(only(live, same)) < len(live) {
		return undecided("more than one database has had this name:", live)
	}
	best := slices.MaxFunc(only(usable, same), order)
	for _, c := range only(all, same) {
		switch {
		case c.Kind == AsFound && c.Index > best.Index:
			best.fault(fmt.Errorf("%s has later writes, but no log that fits it", c.file()))
		case best.Sound() && c.Sound() && best.tip().Differs(c.tip()):
			return undecided("its copies have different histories, as after a disk was restored:", only(usable, same))
		case best.Sound() && !c.Sound() && newer(c, best) > 0:
			best.fault(fmt.Errorf("%s has a later log, but its copy is not sound", c.input.Name))
		}
	}
	return best
}

func undecided(why string, among []candidate) candidate {
	c := Copy{Name: among[0].Name, Kind: Committed, Checksum: Unchecked, Integrity: Unchecked}
	for _, other := range only(among, func(c candidate) bool { return c.Path != "" }) {
		why += " " + other.file()
	}
	c.fault(errors.New(why))
	return candidate{Copy: c}
}

// take copies the candidate's file, if it has one.
func (c *candidate) take(out *output) error {
	if c.Changes, c.Changed = "", 0; c.Path == "" {
		return nil
	}
	from := *c
	f, err := out.create(&c.Copy)
	if err != nil {
		return err
	}
	defer f.Close() // it is synced by then
	if err := from.copyTo(f); err != nil {
		return fmt.Errorf("%s: %w", c.file(), err)
	}
	if c.others != nil {
		if err := c.mend(f); err != nil {
			return fmt.Errorf("%s: %w", c.file(), err)
		}
	}
	if c.Source, c.Path = c.file(), fileName(c.Name)+suffix; !c.Sound() {
		c.Path = path.Join(unverifiedFolder, c.Path)
	}
	return f.Sync() // as for Run's copies
}

// copyTo copies the candidate's file, which may have been cut short or damaged on its way to this machine.
func (c candidate) copyTo(f disk.File) error {
	from, name := c.input.FS, c.Path
	if c.joined != nil {
		from, name = c.joined, c.temp
	}
	if err := copyFile(f, from, name); err != nil {
		return err
	}
	switch found, err := pages.Measure(f); {
	case err != nil:
		return err
	case found.Size < c.Size:
		return fmt.Errorf("it has %d of its %d bytes; copy it here again", found.Size, c.Size)
	case c.Sum != 0 && found.Sum != c.Sum:
		return errors.New("it has changed since it was salvaged; copy it here again")
	}
	return nil
}
