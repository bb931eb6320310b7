package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/client"
)

func newSecretCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "secret FILE",
		Short: "Make the secret file of a new cluster",
		Long: `Makes the one file that secures a cluster. Copy it to every node and pass it to
'flotilla serve --secret-file'. Whoever reads it can join the cluster and make any token.
An existing file is never overwritten.`,
		Example: "  flotilla secret /etc/flotilla/secret",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return auth.WriteSecret(args[0]) },
	}
}

func newTokenCommand() *cobra.Command {
	var (
		secretFile, subject, issuer string
		admin, asJSON               bool
		ttl                         time.Duration
	)
	cmd := &cobra.Command{
		Use:   "token --secret-file FILE --admin",
		Short: "Make a token for administration",
		Long: `Signs an admin token with the cluster's secret, without contacting the cluster.
A token for one database comes from 'flotilla db token', and a narrow one from 'flotilla token create'.`,
		Example: "  export FLOTILLA_TOKEN=$(flotilla token --secret-file secret --admin)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch flags := cmd.Flags(); {
			case !admin || flags.Changed("db") || flags.Changed("read-only"):
				return usageErrorf("this command makes only admin tokens, and needs --admin; for a " +
					"database's token run 'flotilla db token NAME [--read-only]', which asks the cluster")
			case secretFile == "":
				return usageErrorf("--secret-file is required")
			case ttl <= 0:
				return usageErrorf("--ttl must be positive")
			case issuer != "" && !auth.IsSigner(issuer):
				return usageErrorf("--issuer takes the name that a rescue has printed, which begins with 'secret-'")
			}
			claims, err := auth.Scoped("admin", subject)
			if err != nil {
				return usageErrorf("%v", err)
			}
			secret, err := auth.LoadSecret(secretFile)
			if err != nil {
				return err
			}
			claims.Cluster = issuer
			token, err := secret.Sign(claims, ttl)
			if err != nil {
				return err
			}
			r := remote{json: asJSON, out: cmd.OutOrStdout()}
			return r.report(client.IssuedToken{Token: token, ID: auth.IDOf(token)}, "%s", token)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&secretFile, "secret-file", "", "the cluster's secret `file`")
	// It has no gain to measure, and is off so that nobody makes a token that opens everything
	// without saying so. Give it for operators. See journal/decisions/tokens.md.
	flags.BoolVar(&admin, "admin", false, "allow administration, and SQL on every database")
	flags.StringVar(&subject, "subject", "", subjectUsage)
	flags.StringVar(&issuer, "issuer", "", "the `name` that the cluster asks for, once a rescue has ended these tokens")
	flags.DurationVar(&ttl, "ttl", auth.DefaultTTL, "time until the token expires")
	// For scripts, and to note the id. Off because most want the token alone. It has no gain to measure.
	flags.BoolVar(&asJSON, "json", false, "print the token and its id as JSON")
	// A script that has set FLOTILLA_JSON still takes this command's output for the token.
	cobra.CheckErr(flags.SetAnnotation("json", notFromEnvironment, []string{}))
	// These two remain so that the error can name the command that has replaced them.
	flags.String("db", "", "")
	flags.Bool("read-only", false, "")
	cobra.CheckErr(errors.Join(flags.MarkHidden("db"), flags.MarkHidden("read-only")))
	cmd.AddCommand(newTokenCreateCommand(), newTokenRevokeCommand())
	return cmd
}

const subjectUsage = "the `name` of whoever will hold the token, for the audit log"

const matchUsage = "only the databases of this `pattern`, such as 'acme-*,beta-??'"

func newTokenCreateCommand() *cobra.Command {
	var scope, subject, match string
	var limits auth.Limits
	var ttl time.Duration
	cmd := &cobra.Command{
		Use:   "create --scope SCOPE --subject NAME",
		Short: "Have the cluster make a token for a service or a person",
		Long: `Makes a token that allows one scope:

  metrics     read /metrics
  observe     that, and look at the cluster and its databases, but at no rows
  provision   create and describe databases, and make tokens for any of them
  sql         run SQL on all databases, or those of --match, and list them
  feed        read their changes, and the exports that those start from
  admin       everything`,
		Example: `  flotilla token create --scope metrics --subject prometheus --ttl 365d
  flotilla token create --scope sql --subject api --match 'acme-*' --no-ddl`,
		Args: cobra.NoArgs,
	}
	r := newRemote(cmd)
	cmd.RunE = r.run(func(ctx context.Context, _ []string) error {
		if scope == "" {
			return usageErrorf("--scope is required")
		}
		if cmd.Flags().Changed("match") {
			limits.Match = &match
		}
		claims, err := auth.Scoped(scope, subject)
		if err == nil {
			_, err = claims.Within(limits)
		}
		if err != nil {
			return usageErrorf("%v", err)
		} else if subject == "" && !claims.Scope.IsService() {
			return usageErrorf("--subject is required")
		}
		made, err := r.CreateToken(ctx, scope, subject, limits, ttl)
		if err != nil {
			return err
		}
		return r.report(made, "%s", made.Token)
	})
	cmd.Flags().StringVar(&scope, "scope", "", "metrics, observe, provision, sql, feed or admin")
	cmd.Flags().StringVar(&match, "match", "", matchUsage)
	// These two limit the harm of a bug or a leak, and have no gain to measure. Off because most services write,
	// and some migrate: give them wherever they fit. See journal/decisions/service-token.md.
	cmd.Flags().BoolVar(&limits.ReadOnly, "read-only", false, "allow the scope sql no writes")
	cmd.Flags().BoolVar(&limits.NoDDL, "no-ddl", false, "allow the scope sql no CREATE, ALTER or DROP")
	cmd.Flags().StringVar(&subject, "subject", "", subjectUsage)
	cmd.Flags().DurationVar(&ttl, "ttl", auth.DefaultTTL, "time until the token expires")
	return cmd
}

func newTokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke (ID | TOKEN | " + auth.EarlierAdmin + ")",
		Short: "Revoke one token, of any kind",
		Long: `Ends one token at every node within 10 seconds. Tokens that were made with it stay good.
'` + auth.EarlierAdmin + `' ends all admin tokens of releases that could not revoke them.`,
		Example: `  flotilla token revoke "$LEAKED_TOKEN"`,
		Args:    cobra.ExactArgs(1),
	}
	r := newRemote(cmd)
	cmd.RunE = r.run(func(ctx context.Context, args []string) error {
		id, ok := auth.ParseID(cmp.Or(auth.IDOf(args[0]), args[0]))
		if !ok {
			return usageErrorf("that is neither a token nor the id of one")
		}
		done, err := r.RevokeToken(ctx, id)
		if err != nil {
			return err
		}
		return r.reportRevoked(done, id)
	})
	return cmd
}

func (r *remote) reportRevoked(done client.Revoked, what string) error {
	return r.reportTakenAway(done, "Revoked "+what)
}

// reportTakenAway is for a command that takes access away, which the backup may not have yet.
func (r *remote) reportTakenAway(done client.Revoked, what string) error {
	r.warnUnsaved(done)
	return r.report(done, "%s.", what)
}

func (r *remote) warnUnsaved(done client.Revoked) {
	if done.Warning != "" {
		fmt.Fprintf(r.errs, "Warning: %s.\n", printable(done.Warning))
	}
}

func dbToken(r *remote) *cobra.Command {
	var ttl time.Duration
	var readOnly bool
	var subject string
	cmd := &cobra.Command{
		Use:   "token NAME",
		Short: "Have the cluster make a token for a database",
		Long: `Makes a token that is bound to the database as it is now.
It opens no later database of that name, and 'flotilla db revoke' ends it.`,
		Example: "  flotilla db token acme --ttl 30d",
		Args:    cobra.ExactArgs(1),
		RunE: r.run(func(ctx context.Context, args []string) error {
			issued, err := r.IssueToken(ctx, args[0], ttl, readOnly, subject)
			if err != nil {
				return err
			}
			return r.report(issued, "%s", issued.Token)
		}),
	}
	// Limits the harm of a token that leaks, and has no gain to measure. Off because most
	// applications write: give it for reports. See journal/decisions/tokens.md.
	cmd.Flags().BoolVar(&readOnly, "read-only", false, "allow no writes")
	cmd.Flags().StringVar(&subject, "subject", "", "who will hold it, as the change feed shows its commits")
	cmd.Flags().DurationVar(&ttl, "ttl", auth.DefaultTTL, "time until the token expires")
	return cmd
}
