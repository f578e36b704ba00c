package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func init() { root.AddCommand(membersCommand()) }

func membersCommand() *cobra.Command {
	var (
		caller callerFlags
		addrs  []string
		force  bool
	)
	cmd := &cobra.Command{
		Use:   "members [set PEER,..] [--http ADDR,..]",
		Short: "List the voters and followers, or change the voters",
		Long: `Lists the voters and the followers, by their peer addresses.

"members set" makes the 1, 3, 5 or 7 processes at those addresses the voters, in one step,
and returns once they serve. Each must be a voter or a follower, and ready. If one is not
within ten seconds, it says why and changes nothing. Voters that are left out become
followers, and may be switched off. It needs an admin, and may be repeated.`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 0 && (len(args) != 2 || args[0] != "set") {
				return errors.New("give no arguments, or \"set\" and the voters' peer addresses with commas between them")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := caller.Client()
			if err != nil {
				return err
			}
			if len(args) == 0 {
				return listMembers(cmd.Context(), client, addrs)
			}
			peers := strings.Split(args[1], ",")
			if err := cmp.Or(roster.CheckAddresses(peers), roster.CheckSize(len(peers))); err != nil {
				return err
			}
			if err := client.SetMembers(cmd.Context(), addrs, peers, force); err != nil {
				return err
			}
			fmt.Printf("the voters are %s, and all serve\n", args[1])
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&addrs, "http", []string{defaultHTTP}, "the --http `addresses` of one or more replicas")
	cmd.Flags().BoolVar(&force, "force", false, "change the voters although an edge or a Go client does not reach most of the new ones")
	caller.declare(cmd.Flags())
	return cmd
}

func listMembers(ctx context.Context, client status.Client, addrs []string) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Status)
	defer cancel()
	view, err := client.Look(ctx, addrs)
	if len(view.Replicas)+len(view.Groups) == 0 {
		return err
	}
	return errors.Join(err, view.WriteMembers(os.Stdout))
}
