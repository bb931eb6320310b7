package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/format"
)

func describeBuild() string {
	return fmt.Sprintf("%s (reads cluster version %v)", format.Build(), format.Readable())
}

func newVersionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Show this build, and the cluster versions that it reads",
		Example: "  flotilla version",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			r := remote{json: asJSON, out: cmd.OutOrStdout()}
			return r.report(map[string]any{"version": format.Build(), "reads": format.Readable()},
				"flotilla version %s", describeBuild())
		},
	}
	// For scripts. Off because people read the output. It has no gain to measure, and no journal
	// entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
