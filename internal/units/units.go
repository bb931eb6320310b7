// Package units owns the flag values that take a unit, for every program's command line.
package units

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Bytes is a flag's value such as 256MiB or 2GB. A bare number is bytes.
type Bytes int64

// Type names the flag's value in help texts.
func (Bytes) Type() string { return "size" }

func (s Bytes) String() string {
	if s <= 0 {
		return "0"
	}
	return humanize.IBytes(uint64(s))
}

// Set parses a size.
func (s *Bytes) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, and would take a European's 1,5GB for 15.
	if err != nil || n > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("%q is not a size such as 500MiB", text)
	}
	*s = Bytes(n)
	return nil
}
