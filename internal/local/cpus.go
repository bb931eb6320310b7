package local

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// CPUs is a list of CPU numbers. As a flag it reads like "0-4,8".
type CPUs []int

// Set parses a list.
func (c *CPUs) Set(text string) error {
	*c = nil
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(from, 10, 10)
		last, err2 := strconv.ParseUint(to, 10, 10)
		if err1 != nil || err2 != nil || last < first {
			return fmt.Errorf("%q is not a list of CPUs such as 0-4,8", text)
		}
		for cpu := first; cpu <= last; cpu++ {
			*c = append(*c, int(cpu))
		}
	}
	return nil
}

func (c CPUs) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(c)), "[]"), " ", ",")
}

// Type names the flag's value in help texts.
func (CPUs) Type() string { return "list" }

// Without returns the CPUs of c that are not among taken.
func (c CPUs) Without(taken CPUs) CPUs {
	return slices.DeleteFunc(slices.Clone(c), func(cpu int) bool {
		return slices.Contains(taken, cpu)
	})
}
