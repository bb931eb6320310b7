// Flotilla is a replicated SQLite server that gives every database its own Raft group.
//
// This package owns the command line and nothing else: flags, their FLOTILLA_* environment
// variables, signals, exit codes and what is printed. Each command is a file.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Exit codes. Scripts rely on them; the root command's help lists them.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitPartial     = 3
	exitUnavailable = 4
	exitInterrupted = 130

	// After these a node must not be restarted blindly, and deploy/flotilla.service does not.
	// The numbers are EX_DATAERR and EX_IOERR of sysexits.h.
	exitUnknownFormat = 65
	exitSyncFailed    = 74

	// exitCutShort is EX_TEMPFAIL. Nothing is wrong, but the node's files are not plain yet.
	exitCutShort = 75
)

// exitError is an error that asks for a particular exit code.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

// usageErrorf reports a command line that can never work.
func usageErrorf(format string, args ...any) error {
	return exitError{exitUsage, fmt.Errorf(format, args...)}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "flotilla",
		Short: "Thousands of SQLite databases, each replicated by its own Raft group",
		Long: `Flotilla runs thousands of SQLite databases, each replicated by its own Raft group.

Every flag has an environment variable: --secret-file is FLOTILLA_SECRET_FILE.
Sizes and durations take units: 256MiB, 90s, 30d.

Exit codes: 0 all of the job was done, 1 failure, 2 bad usage, 3 some databases failed or are at
risk, 4 the cluster could not be reached or could not answer, 130 interrupted. After 4 and 130, a
change that was under way may have been made. 'flotilla serve --help' has a node's own codes.`,
		Example:       "  flotilla dev --demo",
		Version:       describeBuild(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		// Running nodes.
		refusingPartialBuild(newServeCommand()),
		newDevCommand(),
		newBenchCommand(),
		newSalvageCommand(),
		newVersionCommand(),

		// Talking to a cluster.
		newDBCommand(),
		newSQLCommand(),
		newQueryCommand(),
		newMigrateCommand(),
		newBackupCommand(),
		newFeedCommand(),
		newStatusCommand(),
		newClusterCommand(),
		newNodeCommand(),
		newCellCommand(),
		newSetAsideCommand(),
		newSecretCommand(),
		newTokenCommand(),
	)
	return root
}

func main() {
	serving := len(os.Args) > 1 && os.Args[1] == "serve"
	if serving {
		tuneProcess()
		// These come from the terminal or pipe that takes the log, and would end or stop the node.
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGTTOU)
	}
	// The first signal cancels the command's context and asks for a clean stop.
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	if serving {
		ctx = withRestartSignal(ctx)
		context.AfterFunc(ctx, stop) // the second kills, which a node takes as any crash
	} else {
		exitOnSecondSignal()
	}
	os.Exit(execute(ctx, newRootCommand()))
}

var stopSignals = []os.Signal{os.Interrupt, syscall.SIGTERM}

// exitOnSecondSignal ends a command that one signal does not, but never without a word on its
// changes. Two can come at once, as from timeout(1), so the command gets a moment to give its own.
func exitOnSecondSignal() {
	const grace = time.Second
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, stopSignals...)
	go func() {
		<-signals
		<-signals
		time.Sleep(grace)
		time.AfterFunc(grace, func() { os.Exit(exitInterrupted) }) // standard error may be stuck too
		fmt.Fprintln(os.Stderr, "flotilla: OUTCOME_UNKNOWN: interrupted again; "+
			"any change that the command was to make may have been made")
		os.Exit(exitInterrupted)
	}()
}

// execute runs the command line, prints its error if any, and returns the exit code.
func execute(ctx context.Context, root *cobra.Command) int {
	parsed := false // errors before this is set are about the command line itself
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		err := errors.Join(bindEnvironment(cmd.Flags()), refuseURLs(cmd, args), refuseEmpty(cmd.Flags()),
			cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		parsed = err == nil
		return err
	}
	acceptDays(root)
	defer flushLog(root)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	code, message := exitUsage, err.Error()
	switch {
	case ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))):
		code = exitInterrupted
		message = strings.ReplaceAll(message, context.Canceled.Error(), "interrupted")
	case parsed:
		code = exitCode(err)
	}
	root.PrintErrln("flotilla:", printableLines(message))
	if code == exitUsage {
		root.PrintErrf("See '%s --help'.\n", cmd.CommandPath())
	}
	return code
}

func exitCode(err error) int {
	if e, ok := errors.AsType[exitError](err); ok {
		return e.code
	}
	return exitFailure
}

// needsValue annotates a flag without which its command would change more, or something else.
const needsValue = "needs-value"

func needValues(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cmd.Flags().SetAnnotation(name, needsValue, []string{})
	}
}

// refuseEmpty keeps an unset variable from passing for such a flag that was left out.
func refuseEmpty(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(f *pflag.Flag) {
		if f.Annotations[needsValue] != nil && f.Value.String() == "" {
			err = usageErrorf("--%s needs a value", f.Name)
		}
	})
	return err
}

// notFromEnvironment annotates a flag that only the command line sets.
const notFromEnvironment = "not-from-environment"

// bindEnvironment gives each flag that the command line left out the value of its FLOTILLA_*
// variable, if that is not empty. An empty pattern is passed on to be refused, since to have none means all databases.
func bindEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(f *pflag.Flag) {
		name := "FLOTILLA_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		value, set := os.LookupEnv(name)
		given := value != "" || set && f.Name == "match"
		if f.Changed || !given || f.Annotations[notFromEnvironment] != nil {
			return
		}
		if err := flags.Set(f.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
	})
	return errors.Join(errs...)
}
