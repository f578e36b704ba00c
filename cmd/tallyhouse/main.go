// Tallyhouse is a durable, linearizable store for quotas: budgets, rate limits
// and reservations. This one binary holds the replica, the edge and the
// operator's tools.
//
// Each subcommand has a file here that declares its flags and adds itself to
// root. The work is done in the packages under internal/.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/process/settings"
	"github.com/tallyhouse/tallyhouse/internal/process/spool"
)

var root = &cobra.Command{
	Use:   "tallyhouse",
	Short: "A durable, linearizable store for budgets, rate limits and reservations",
	Long: `A durable, linearizable store for budgets, rate limits and reservations.
To see it work, run "tallyhouse demo". To try it yourself, run "tallyhouse dev".

Every flag can also come from the environment (--max-disk from TALLYHOUSE_MAX_DISK)
or from the YAML file named by --config (max-disk: 8GiB), in that order.`,
	Version:       ownVersion(),
	SilenceUsage:  true,
	SilenceErrors: true,
	PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
		return settings.Fill(cmd, os.Environ())
	},
}

func main() {
	root.PersistentFlags().String(settings.FileFlag, "", "YAML `file` of flag values")
	settings.AcceptSpellings(root)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, cmd.CommandPath())
	})

	// The first signal asks the subcommand to wind down, through its context.
	// The second finds the default handler back in place and ends it at once.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	err := root.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "tallyhouse:", strings.TrimPrefix(err.Error(), "tallyhouse: ")) // which the Go client's errors have
	}
	if log, ok := root.ErrOrStderr().(*spool.Writer); ok {
		log.Flush()
	}
	if err != nil {
		os.Exit(1)
	}
}
