package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func init() { root.AddCommand(statusCommand()) }

func statusCommand() *cobra.Command {
	var (
		caller callerFlags
		addrs  []string
		asJSON bool
		wait   time.Duration
	)
	cmd := &cobra.Command{
		Use:   "status [--http ADDR,..]",
		Short: "Show the replicas, their roles and their use of the bounds",
		Long: `Shows the cluster as one replica or edge sees it, or, given every replica's address
in the order of their ids, as each sees itself. LAG is how many rounds of agreement a
replica is behind. CMD/S is the rate of its own commands in the last five seconds,
and FAST the share of those that were answered without the coordinator.

For a store, ask an edge, or put a slash between the groups' addresses.

With --tls-ca it asks only replicas, since it shows its secret to nobody else.

It fails if no majority is voting. With --wait it fails unless all are.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := caller.Client()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), cmp.Or(wait, timeouts.Status))
			defer cancel()
			look := client.Look
			if wait > 0 {
				look = client.AwaitHealthy
			}
			view, err := look(ctx, addrs)
			if len(view.Replicas)+len(view.Groups) == 0 {
				return err
			}
			if asJSON {
				return errors.Join(err, printJSON(os.Stdout, view))
			}
			return errors.Join(err, view.WriteTable(os.Stdout))
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&addrs, "http", []string{defaultHTTP}, "the --http `addresses` to ask")
	// Waiting is off so that a person gets the state at once; turn it on in a script that restarts replicas in turn. There is
	// no gain to measure, and no journal entry.
	flags.DurationVar(&wait, "wait", 0, "wait this long for every replica to vote")
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	caller.declare(flags)
	return cmd
}

// callerFlags say who an operator's tool is to the cluster.
type callerFlags struct{ status.Caller }

func (c *callerFlags) declare(flags *pflag.FlagSet) {
	flags.StringVar(&c.User, "user", command.DefaultUser, "the `name` to connect under")
	flags.StringVar(&c.SecretFile, "secret-file", "", "`file` with that user's secret")
	flags.StringVar(&c.CA, "tls-ca", "", "`file` of the authority that signed the replicas' certificates; turns TLS on")
}

func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
