package main

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/units"
)

type byteSize = units.Bytes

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
