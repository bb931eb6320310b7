package main

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// byteSize is a flag's value such as 256MiB or 2GB. A bare number is bytes.
type byteSize int64

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return formatBytes(int64(*s))
}

func (s *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, and would take a European's 1,5GB for 15.
	if err != nil || n > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("%q is not a size such as 500MiB", text)
	}
	*s = byteSize(n)
	return nil
}

// acceptDays lets every duration flag of cmd and its subcommands take days, weeks and years.
func acceptDays(cmd *cobra.Command) {
	extend := func(f *pflag.Flag) {
		if _, done := f.Value.(longDuration); done || f.Value.Type() != "duration" {
			return
		}
		f.Value = longDuration{f.Value}
		if f.DefValue == "0s" {
			f.DefValue = "0" // which help leaves out
		}
	}
	cmd.Flags().VisitAll(extend)
	cmd.PersistentFlags().VisitAll(extend)
	for _, sub := range cmd.Commands() {
		acceptDays(sub)
	}
}

// longDuration adds Prometheus's units to a flag that has Go's.
type longDuration struct{ pflag.Value }

func (d longDuration) Set(text string) error {
	if long, err := model.ParseDuration(text); err == nil {
		text = time.Duration(long).String()
	}
	if d.Value.Set(text) != nil {
		return fmt.Errorf("%q is not a duration such as 90s, 12h or 30d", text)
	}
	return nil
}
