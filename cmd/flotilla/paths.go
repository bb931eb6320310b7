package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// remotePath matches a URL, also one that has lost slashes or that a script has put behind a
	// directory, and scp's user@host:path.
	remotePath = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9+.-]*:/|(?i:file|s3|gs|sftp|arn):|` +
		`[\w.-]+@[A-Za-z][\w.-]*:)|[A-Za-z][A-Za-z0-9+.-]*://`)
	takesPaths = regexp.MustCompile(`DIR|FILE|\.json`) // in a command's usage line
	takesURLs  = regexp.MustCompile(`\bURL\b`)
	pathFlag   = regexp.MustCompile(`^(data|out|into|binary|tls-cert|tls-key|(.*-)?(dir|file))$`)
)

// refuseURLs fails if a file or a directory is given as a URL. The system would take s3://bucket for
// a local directory called "s3:", and a backup there would never leave the machine.
func refuseURLs(cmd *cobra.Command, args []string) error {
	var errs []error
	check := func(what, value string) {
		if scheme := remotePath.FindString(value); scheme != "" && !strings.HasPrefix(value, "./") {
			// The rest may hold a password.
			errs = append(errs, fmt.Errorf("%s takes a path on this machine, and %q is the start of "+
				"a URL; copy to or from there with another program, or write ./ ahead of a local name",
				what, scheme))
		}
	}
	if takesPaths.MatchString(cmd.Use) && !takesURLs.MatchString(cmd.Use) {
		for _, arg := range args {
			check("'"+cmd.CommandPath()+"'", arg)
		}
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if pathFlag.MatchString(f.Name) {
			check("--"+f.Name, f.Value.String())
		}
	})
	return errors.Join(errs...)
}
