package main

import (
	"testing"

	"github.com/spf13/pflag"
)

func TestAnEmptyPatternInTheEnvironmentIsNotLeftOut(t *testing.T) {
	t.Setenv("FLOTILLA_MATCH", "")
	t.Setenv("FLOTILLA_SUBJECT", "")
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.String("match", "", "")
	flags.String("subject", "", "")
	if err := bindEnvironment(flags); err != nil || !flags.Changed("match") || flags.Changed("subject") {
		t.Errorf("match is given: %v, subject: %v, with %v", flags.Changed("match"), flags.Changed("subject"), err)
	}
}
