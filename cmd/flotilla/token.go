package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/cluster"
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
		secretFile string
		claims     auth.Claims
		ttl        time.Duration
	)
	cmd := &cobra.Command{
		Use:   "token --secret-file FILE (--db NAME [--read-only] | --admin)",
		Short: "Make a token for one database, or for administration",
		Long: `Signs a token with the cluster's secret, without contacting the cluster.
Create a database before making its token: one that is older than the database does not open it.`,
		Example: `  flotilla token --secret-file secret --db acme --ttl 720h
  export FLOTILLA_TOKEN=$(flotilla token --secret-file secret --admin)`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if ttl <= 0 {
				return usageErrorf("--ttl must be positive")
			}
			if !claims.Admin && !cluster.ValidName(claims.Database) {
				return usageErrorf("%q cannot be the name of a database", claims.Database)
			}
			secret, err := auth.LoadSecret(secretFile)
			if err != nil {
				return err
			}
			token, err := secret.Sign(claims, ttl)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&secretFile, "secret-file", "", "the cluster's secret `file`")
	flags.StringVar(&claims.Database, "db", "", "`name` of the one database that the token opens")
	flags.BoolVar(&claims.ReadOnly, "read-only", false, "allow no writes")
	flags.BoolVar(&claims.Admin, "admin", false, "allow administration, and SQL on every database")
	flags.DurationVar(&ttl, "ttl", 24*time.Hour, "time until the token expires")
	cobra.CheckErr(cmd.MarkFlagRequired("secret-file"))
	cmd.MarkFlagsOneRequired("db", "admin")
	cmd.MarkFlagsMutuallyExclusive("db", "admin")
	cmd.MarkFlagsMutuallyExclusive("read-only", "admin")
	return cmd
}
