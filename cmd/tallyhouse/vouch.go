package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func init() { root.AddCommand(vouchCommand()) }

// vouchTimeout keeps one frozen replica from holding up the others.
const vouchTimeout = 5 * time.Second

func vouchCommand() *cobra.Command {
	var caller callerFlags
	cmd := &cobra.Command{
		Use:   "vouch ADDR..",
		Short: "Let a majority start without the rest after a reboot",
		Long: `Tells the replicas with these --http addresses that their folders have not been put back
to older copies. After a reboot they cannot know that, and wait for all the other
replicas. Your word counts for this boot only. It needs an admin.
A folder that was copied or moved since it last served is refused.

If one of those folders is an old copy, acknowledged commands may be lost. So start
the missing replicas instead, if you can.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, addrs []string) (failures error) {
			client, err := caller.Client()
			if err != nil {
				return err
			}
			for _, addr := range addrs {
				ctx, cancel := context.WithTimeout(cmd.Context(), vouchTimeout)
				needed, err := client.Vouch(ctx, addr)
				cancel()
				switch {
				case err != nil:
					failures = errors.Join(failures, fmt.Errorf("%s: %w", addr, err))
				case needed:
					fmt.Printf("%s will vote from its folder\n", addr)
				default:
					fmt.Printf("%s was not in doubt\n", addr)
				}
			}
			return failures
		},
	}
	caller.declare(cmd.Flags())
	return cmd
}
