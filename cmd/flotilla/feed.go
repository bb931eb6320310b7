package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/feeds"
	"github.com/flotilla-db/flotilla/internal/consumers"
	"github.com/flotilla-db/flotilla/internal/database/feed"
)

func newFeedCommand() *cobra.Command {
	cmd := newGroupCommand("feed", "Record each commit's rows, and follow them",
		"  flotilla feed on --all\n  flotilla feed mirror --into all-firms.db")
	r := newRemote(cmd)
	for _, sub := range []*cobra.Command{feedOn(r), feedOff(r), feedStatus(r)} {
		sub.ValidArgsFunction = r.complete(r.databaseNames)
		cmd.AddCommand(sub)
	}
	cmd.AddCommand(feedMirror(r), feedSend(r))
	return cmd
}

// settingFeed makes cmd give a setting to the database that it names, or with --all to all.
func (r *remote) settingFeed(cmd *cobra.Command, setting func() feeds.Shown) *cobra.Command {
	var all bool
	// Has no gain to measure. Off because naming a database is the narrower act. See journal/decisions/change-feed.md.
	cmd.Flags().BoolVar(&all, "all", false, "all databases, present and future")
	cobra.CheckErr(cmd.Flags().SetAnnotation("all", notFromEnvironment, []string{}))
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.RunE = r.run(func(ctx context.Context, args []string) (err error) {
		var db cluster.Ref
		if all == (len(args) == 1) {
			return usageErrorf("name a database, or add --all")
		} else if !all {
			if db, err = r.Identify(ctx, args[0]); err != nil {
				return err
			}
			db.Name = args[0]
		}
		s := setting()
		if err := r.SetFeed(ctx, db, s); err != nil {
			return err
		}
		return r.reportFeed(db.Name, s)
	})
	return cmd
}

func (r *remote) reportFeed(name string, s feeds.Shown) error {
	whose, tables := "The feed of "+name, "all tables"
	if name == "" {
		whose = "The feed of all databases"
	}
	if !s.On {
		return r.report(s, "%s is off.", whose)
	} else if len(s.Tables) > 0 {
		tables = printable(strings.Join(s.Tables, ", "))
	}
	return r.report(s, "%s is on. It keeps the changes to %s for %s.", whose, tables, s.Keep)
}

// The feed tells who changed each row, and drives mirrors, webhooks and reverts. It is off because each write then costs
// more CPU and disk, and deleted values stay readable. Turn it on before the first commit that anyone may ask about.
// See journal/decisions/change-feed.md, which has the figures.
func feedOn(r *remote) *cobra.Command {
	var keep time.Duration
	var maxSize byteSize
	var tables []string
	var future bool
	cmd := &cobra.Command{
		Use:   "on NAME | --all",
		Short: "Record each commit's rows",
		Long: `Records the old and new values of the rows that each commit changes, with its time and the subject of its token.
A setting replaces all earlier ones that it covers, be they for one database or for all.`,
		Example: "  flotilla feed on --all\n  flotilla feed on acme --keep 7d --tables invoices,lines",
	}
	cmd.Flags().DurationVar(&keep, "keep", feed.DefaultKeep, "how long a commit stays in the feed")
	cmd.Flags().Var(&maxSize, "max-size", "the most that a database's feed may hold (64MiB, or an eighth of its size limit)")
	cmd.Flags().StringSliceVar(&tables, "tables", nil, "record only these `tables`, with commas between them")
	// Has no gain to measure. Off because such a name is most often a typo; it is for a table that a migration will make. See journal/decisions/change-feed.md.
	cmd.Flags().BoolVar(&future, "future-tables", false, "accept --tables that do not exist yet")
	return r.settingFeed(cmd, func() feeds.Shown {
		return feeds.Shown{On: true, Wish: feeds.Wish{Keep: keep.String(), MaxSize: int64(maxSize), Tables: tables, FutureTables: future}}
	})
}

func feedOff(r *remote) *cobra.Command {
	return r.settingFeed(&cobra.Command{
		Use:     "off NAME | --all",
		Short:   "Stop recording, and delete what was recorded",
		Example: "  flotilla feed off acme",
	}, func() feeds.Shown { return feeds.Shown{} })
}

func feedStatus(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:     "status [NAME]",
		Short:   "Show the setting of a database's feed, or the one for all",
		Example: "  flotilla feed status acme",
		Args:    cobra.MaximumNArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			name := strings.Join(args, "")
			s, err := r.Feed(ctx, name)
			if err != nil {
				return err
			}
			return r.reportFeed(name, s)
		}),
	}
}

// consuming makes cmd run a consumer.
func (r *remote) consuming(cmd *cobra.Command, consume func(context.Context, consumers.Options) error) *cobra.Command {
	var once bool
	var metrics string
	// For a nightly job, and has no gain to measure. Off because a consumer is most often a service. See journal/decisions/change-feed.md.
	cmd.Flags().BoolVar(&once, "once", false, "stop after all that has been committed so far")
	// Lets an alert tell that a consumer is behind, and is off because it opens a port that takes no token. Give it to one
	// that runs as a service. See journal/decisions/change-feed.md.
	cmd.Flags().StringVar(&metrics, "metrics", "", "serve the lag to Prometheus at this `HOST:PORT`")
	cmd.Args = cobra.NoArgs
	cmd.RunE = r.run(func(ctx context.Context, _ []string) error {
		registry, bar := prometheus.NewRegistry(), newProgress(r.errs)
		if metrics != "" {
			listener, err := net.Listen("tcp", metrics)
			if err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
			server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: 10 * time.Second}
			defer server.Close()
			go server.Serve(listener)
		}
		err := consume(ctx, consumers.Options{
			Cluster: r.Client, Once: once, Registerer: registry, Logger: slog.New(slog.NewTextHandler(r.errs, nil)),
			Progress: func(done, total int) {
				if done < total {
					bar.show("Catching up", done, total)
					return
				}
				bar.clear()
				fmt.Fprintf(r.errs, "Has read %s in %s.\n", plural(total, "database"), bar.elapsed())
			},
		})
		if _, partial := errors.AsType[*consumers.IncompleteError](err); partial {
			return exitError{exitPartial, err}
		} else if !once && errors.Is(ctx.Err(), context.Canceled) {
			return nil // a service that is asked to stop has not failed
		}
		return err
	})
	return cmd
}

func feedMirror(r *remote) *cobra.Command {
	var into string
	cmd := &cobra.Command{
		Use:   "mirror --into FILE",
		Short: "Keep one SQLite file with the rows of all databases",
		Long: `Copies each database whose feed is on into one SQLite file, and then applies its commits, each exactly once.
The file's tables begin with a column _database. Others may read it meanwhile. After a kill it goes on where it was.
It needs a token with the scope feed.`,
		Example: "  flotilla feed mirror --into all-firms.db",
	}
	cmd.Flags().StringVar(&into, "into", "", "the SQLite `file`, which is made if it does not exist")
	cmd.MarkFlagRequired("into")
	return r.consuming(cmd, func(ctx context.Context, o consumers.Options) error { return consumers.Mirror(ctx, o, into) })
}

func feedSend(r *remote) *cobra.Command {
	var hook consumers.Webhook
	var state, keyFile string
	cmd := &cobra.Command{
		Use:   "send --to URL --state FILE",
		Short: "Post each commit to a webhook",
		Long: `Posts each commit and event as JSON, at least once, and in order for each database. Any answer but a 2xx is tried again,
and holds up no other database. Requests are signed as https://www.standardwebhooks.com says. After a kill it goes on
where it was. It needs a token with the scope feed.`,
		Example: "  flotilla feed send --to https://example.com/hooks/ledger --state webhook.db",
	}
	cmd.Flags().StringVar(&hook.URL, "to", "", "the webhook's `URL`")
	cmd.Flags().StringVar(&state, "state", "", "the `file` that keeps the cursors")
	cmd.Flags().StringVar(&keyFile, "signing-secret-file", "", "the `file` with the signing secret, which is made if it does not exist (the state's, plus .secret)")
	cmd.Flags().DurationVar(&hook.Timeout, "webhook-timeout", 15*time.Second, "how long the webhook may take to answer")
	cmd.MarkFlagRequired("to")
	cmd.MarkFlagRequired("state")
	return r.consuming(cmd, func(ctx context.Context, o consumers.Options) (err error) {
		if u, err := url.Parse(hook.URL); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || hook.Timeout <= 0 {
			return usageErrorf("--to takes an http or https URL, and --webhook-timeout must be positive")
		} else if keyFile == "" {
			keyFile = state + ".secret"
		}
		var made bool
		if hook.Key, made, err = consumers.LoadKey(keyFile); err != nil {
			return err
		} else if made {
			fmt.Fprintf(r.errs, "Made the signing secret %s. The webhook needs it to check requests.\n", keyFile)
		}
		return consumers.Send(ctx, o, hook, state)
	})
}
