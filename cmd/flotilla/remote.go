package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup/store"
	"github.com/flotilla-db/flotilla/internal/client"
)

const (
	defaultURL     = "http://127.0.0.1:8080"
	pollInterval   = 250 * time.Millisecond
	completionTime = 2 * time.Second
)

// remote is what the commands that talk to a cluster share: their flags, and once the command
// runs, a client and somewhere to print.
type remote struct {
	url, token, caFile string
	secretFile         string
	timeout, maxTime   time.Duration
	json               bool

	*client.Client
	out, errs io.Writer
}

// newRemote gives cmd and its subcommands the flags that reach a cluster.
func newRemote(cmd *cobra.Command) *remote {
	r := new(remote)
	flags := cmd.PersistentFlags()
	flags.StringVar(&r.url, "url", defaultURL, "`URL` of any node, or several with commas, which are tried in turn")
	flags.StringVar(&r.token, "token", "", "`token` for a secure cluster; see 'flotilla token'")
	flags.StringVar(&r.caFile, "ca-file", "", "PEM `file` of the authority to trust for https")
	flags.DurationVar(&r.timeout, "timeout", client.DefaultTimeout,
		"give up on a node that is silent for this long")
	// Bounds a whole command, and has no gain to measure. Off because no one limit suits both a
	// status and a large import. Set it in scripts that have a deadline. See journal/decisions/commands.md.
	flags.DurationVar(&r.maxTime, "max-time", 0,
		"give up after this long in all, even if the cluster answers")
	// For scripts. Off because people read the output. It has no gain to measure, and no journal
	// entry.
	flags.BoolVar(&r.json, "json", false, "print JSON")
	return r
}

// provingSecret gives a command the flag that it needs at a node that is out of touch.
func (r *remote) provingSecret(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&r.secretFile, "secret-file", "",
		"the cluster's secret `file`, if the node reaches neither half of its cell nor the root; it is not sent")
	return cmd
}

// trusting returns a client's TLS settings for the authority in a file, or nil for the system's.
func trusting(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}

func (r *remote) connect() error {
	config, err := trusting(r.caFile)
	if err != nil {
		return err
	}
	if r.timeout <= 0 || r.maxTime < 0 {
		return usageErrorf("--timeout and --max-time must be positive")
	}
	o := client.Options{Token: r.token, TLS: config, Timeout: r.timeout}
	if r.secretFile != "" {
		if o.Secret, err = auth.LoadSecret(r.secretFile); err != nil {
			return err
		}
	}
	if r.Client, err = client.New(r.url, o); err != nil {
		return usageErrorf("--url: %w", err)
	}
	return nil
}

// run makes a command's RunE out of its action.
func (r *remote) run(
	action func(ctx context.Context, args []string) error,
) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		r.out, r.errs = cmd.OutOrStdout(), cmd.ErrOrStderr()
		if err := r.connect(); err != nil {
			return err
		}
		ctx := cmd.Context()
		if r.maxTime > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, r.maxTime)
			defer cancel()
		}
		return r.advise(ctx, action(ctx, args))
	}
}

// advise gives a command's error its exit code and adds what to do about it. It drops none of the
// error's text, which may tell how far the command came.
func (r *remote) advise(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() == context.DeadlineExceeded:
		return exitError{exitUnavailable, fmt.Errorf("%w\n--max-time is over", err)}
	case errors.Is(err, syscall.ECONNREFUSED):
		return exitError{exitUnavailable, fmt.Errorf(
			"%w\nno node listens there; set --url, or start one with 'flotilla dev'", err)}
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w\nname your authority with --ca-file", err)
	case client.Unavailable(err), errors.Is(err, store.ErrBusy):
		return exitError{exitUnavailable, err}
	case client.HasStatus(err, http.StatusUnauthorized) && r.token == "":
		return fmt.Errorf("%w\nthis cluster needs --token; make one with 'flotilla token'", err)
	}
	return err
}

// report prints the outcome of a command: value if JSON was asked for, else the sentence.
func (r *remote) report(value any, format string, args ...any) error {
	if r.json {
		return printJSON(r.out, value)
	}
	_, err := fmt.Fprintf(r.out, format+"\n", args...)
	return err
}

// complete offers names for a command's first argument, and files for the rest.
func (r *remote) complete(
	names func(ctx context.Context, prefix string) []string,
) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, prefix string) (
		[]string, cobra.ShellCompDirective) {
		if len(args) > 0 || bindEnvironment(cmd.Flags()) != nil || r.connect() != nil {
			return nil, cobra.ShellCompDirectiveDefault
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTime)
		defer cancel()
		var matches []string
		for _, name := range names(ctx, prefix) {
			if strings.HasPrefix(name, prefix) {
				matches = append(matches, name)
			}
		}
		return matches, cobra.ShellCompDirectiveNoFileComp
	}
}

func (r *remote) databaseNames(ctx context.Context, prefix string) (names []string) {
	after := ""
	if n := len(prefix); n > 0 {
		after = prefix[:n-1] + string(prefix[n-1]-1) + "~" // sorts just before the prefix
	}
	page, _ := r.Page(ctx, after, 200) // completion has nowhere to show an error
	for _, d := range page.Databases {
		names = append(names, d.Name)
	}
	return names
}

func (r *remote) nodeNames(ctx context.Context, _ string) (names []string) {
	nodes, _ := r.Nodes(ctx)
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

// confirm asks before something that cannot be undone. Its command must have a --yes that skips it.
func (r *remote) confirm(ctx context.Context, warning, name string) error {
	if !isTerminal(os.Stdin) {
		return usageErrorf("%s There is no terminal to ask at, so add --yes", warning)
	}
	fmt.Fprintf(r.errs, "%s\nType %s to go on: ", warning, name)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case typed := <-answer:
		if typed != name {
			return errors.New("nothing was changed")
		}
		return nil
	}
}

// poll calls check until it reports done. It sits out spells in which the cluster cannot answer,
// since the work that it waits for goes on regardless.
func poll(ctx context.Context, check func() (done bool, err error)) error {
	const patience = 30 * time.Second
	for answered := time.Now(); ; {
		began := time.Now()
		done, err := check()
		switch {
		case err == nil && !done:
			answered = time.Now()
		case !client.Unavailable(err) || time.Since(answered) > patience:
			return err
		}
		select {
		// Asking costs the cluster more the larger the fleet is.
		case <-time.After(min(max(5*time.Since(began), pollInterval), 5*time.Second)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// newGroupCommand returns a command that only holds others.
func newGroupCommand(use, short, example string) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Example: example,
		// Without these, cobra answers a misspelt subcommand with help and success.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
}
