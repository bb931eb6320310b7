package main

import (
	"log/slog"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/logging"
)

// logFlags say what a node logs, and how.
type logFlags struct{ level, format string }

func (l *logFlags) register(f *pflag.FlagSet) {
	f.StringVar(&l.level, "log-level", "info", "the least `level` to log: debug, info, warn or error")
	f.StringVar(&l.format, "log-format", "text", "the `format` of the log: text or json")
}

// open puts a queue in front of standard error, for the log and for the command's last error alike.
func (l *logFlags) open(cmd *cobra.Command, node string) (*slog.Logger, error) {
	var least slog.Level
	if err := least.UnmarshalText([]byte(l.level)); err != nil {
		return nil, usageErrorf("--log-level takes debug, info, warn or error")
	}
	queue, options := logging.NewQueue(cmd.ErrOrStderr()), &slog.HandlerOptions{Level: least}
	var handler slog.Handler
	switch l.format {
	case "text":
		handler = slog.NewTextHandler(queue, options)
	case "json":
		handler = slog.NewJSONHandler(queue, options)
	default:
		return nil, usageErrorf("--log-format takes text or json")
	}
	logger := slog.New(handler).With("node", node)
	queue.TellDrops(logger)
	slog.SetDefault(logger) // or libraries would write to standard error themselves
	cmd.Root().SetErr(queue)
	return logger, nil
}

// flushLog gives the reader of a node's log a moment to take its last lines.
func flushLog(root *cobra.Command) {
	if queue, ok := root.ErrOrStderr().(*logging.Queue); ok {
		queue.Flush()
	}
}
