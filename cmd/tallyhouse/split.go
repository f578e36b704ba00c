package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/split"
)

func init() { root.AddCommand(splitCommand()) }

func splitCommand() *cobra.Command {
	var (
		caller callerFlags
		r      split.Request
	)
	cmd := &cobra.Command{
		Use:   "split --http ADDR,..",
		Short: "Give some of a group's slots to its followers, with no stop",
		Long: `Makes the followers of a cluster or a group a new group, with half of its load, or one tenant.
Start them first, with "serve --follow". Edges and Go clients find the new group by themselves.

It first watches the commands, and stops if the split would refuse any: the keys of each
must be in one slot, and gateways must go through edges. --check does only that.

Groups cannot be merged again. It needs an admin. If it is interrupted, run it again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkPrefixes(r.Together); err != nil {
				return err
			}
			client, err := caller.Client()
			if err != nil {
				return err
			}
			return r.Run(cmd.Context(), client, os.Stdout)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&r.HTTP, "http", []string{defaultHTTP}, "the --http `addresses` of the group's replicas")
	flags.StringSliceVar(&r.To, "to", nil, "the peer `addresses` of the followers to use; by default all, if there are as many as voters")
	flags.StringVar(&r.Tenant, "tenant", "", "give them the tenant of this `name` in the users file, or the keys with this prefix")
	flags.StringVar(&r.Slots, "slots", "", "give them these `slots`, such as 8192-16383")
	flags.StringSliceVar(&r.Together, "together", nil, "`prefixes` whose keys all have one slot, such as Envoy's domains; only at the first split")
	flags.DurationVar(&r.Watch, "watch", timeouts.DefaultSurvey, "how long to watch the commands")
	flags.DurationVar(&r.Wait, "wait", timeouts.DefaultSplitWait, "how long to wait for the followers, for open holds, and for each checkpoint")
	flags.StringSliceVar(&r.ChildHTTP, "child-http", nil, "the --http `addresses` of the new group, if it has moved before its split has ended")
	// These choose another job than a plain split, so they are off; there is no gain to measure. journal/1910 says what each is for.
	flags.BoolVar(&r.Check, "check", false, "only say which slots would go, and which commands would be refused")
	flags.BoolVar(&r.Force, "force", false, "split although commands would be refused")
	flags.BoolVar(&r.AbandonHolds, "abandon-holds", false, "split although holds that may have keys in several slots have not been closed")
	flags.BoolVar(&r.Unpinned, "unpinned", false, "make a first split although edges or Go clients lack the cluster's name; an earlier backup then needs --beside")
	flags.BoolVar(&r.Undo, "undo", false, "take back a split that was interrupted before it gave slots away")
	flags.BoolVar(&r.ChildLost, "child-lost", false, "the new group of an unfinished split is gone for good: give its slots to other followers, and lose what it has answered")
	cmd.MarkFlagsMutuallyExclusive("tenant", "slots", "undo", "child-lost")
	cmd.MarkFlagsMutuallyExclusive("check", "force", "undo", "child-lost")
	caller.declare(flags)
	return cmd
}
