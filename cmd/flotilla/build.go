package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// partialBuildFlag is how `flotilla dev` starts nodes from a build without the Makefile's tags.
const partialBuildFlag = "partial-build"

// refusingPartialBuild keeps a node from leading databases whose tables or indexes it cannot use.
func refusingPartialBuild(serve *cobra.Command) *cobra.Command {
	// Lets `go run ./cmd/flotilla dev` work. Off because such a node fails every statement that
	// needs FTS5 or a mathematical function. Only dev turns it on. See journal/decisions/sqlite-binding.md.
	allowed := serve.Flags().Bool(partialBuildFlag, false, "run although parts of SQLite are missing")
	serve.Flags().Lookup(partialBuildFlag).Hidden = true
	serve.PreRunE = func(*cobra.Command, []string) error {
		if *allowed {
			return nil
		}
		return sqlite.CheckBuild()
	}
	return serve
}

// allowPartialBuild says what this build lacks, if anything, and returns the flags that its nodes need.
func allowPartialBuild(w io.Writer) []string {
	err := sqlite.CheckBuild()
	if err == nil {
		return nil
	}
	fmt.Fprintf(w, "Note: %v.\n", err)
	return []string{"--" + partialBuildFlag}
}
