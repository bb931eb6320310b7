package main

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/flotilla-db/flotilla/internal/logging"
)

// logFlags say what a node logs, and how.
type logFlags struct{ level, format string }

func (l *logFlags) register(f *pflag.FlagSet) {
	f.StringVar(&l.level, "log-level", "info", "the least `level` to log: debug, info, warn or error; audit lines are always logged")
	f.StringVar(&l.format, "log-format", "text", "the `format` of the log: text or json")
}

// open puts a queue in front of standard error, for the log and for the command's last error alike.
func (l *logFlags) open(cmd *cobra.Command, node string) (*slog.Logger, *logging.Audit, error) {
	var least slog.Level
	if err := least.UnmarshalText([]byte(l.level)); err != nil {
		return nil, nil, usageErrorf("--log-level takes debug, info, warn or error")
	}
	if l.format != "text" && l.format != "json" {
		return nil, nil, usageErrorf("--log-format takes text or json")
	}
	options, name := &slog.HandlerOptions{Level: least}, []slog.Attr{slog.String("node", node)}
	newHandler := func(w io.Writer) slog.Handler {
		if l.format == "json" {
			return slog.NewJSONHandler(w, options).WithAttrs(name)
		}
		return slog.NewTextHandler(w, options).WithAttrs(name)
	}
	queue := logging.NewQueue(cmd.ErrOrStderr())
	logger := slog.New(newHandler(queue))
	queue.TellDrops(logger)
	slog.SetDefault(logger) // or libraries would write to standard error themselves
	cmd.Root().SetErr(queue)
	return logger, logging.NewAudit(queue, newHandler), nil
}

// flushLog gives the reader of a node's log a moment to take its last lines.
func flushLog(root *cobra.Command) {
	if queue, ok := root.ErrOrStderr().(*logging.Queue); ok {
		queue.Flush()
	}
}
