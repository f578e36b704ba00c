package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/certs"
)

func init() { root.AddCommand(certsCommand()) }

func certsCommand() *cobra.Command {
	var (
		request certs.Request
		days    int
	)
	cmd := &cobra.Command{
		Use:   "certs --dir DIR --replica-hosts H0,H1,.. [--follower-hosts H0,H1,..] [--edge-hosts H,..]",
		Short: "Make or renew a cluster's certificates",
		Long: `Writes a certificate and a key for each replica and follower, and one pair for all the edges.
It signs them with the authority in --dir, which it makes if there is none.
Run it again to renew them: running processes pick up the new files by themselves.

Give each process its own pair and ca.crt, and give clients ca.crt. Only this
command needs ca.key, and whoever has it can join the cluster: keep it elsewhere.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if days < 1 || days > 3650 {
				return errors.New("--days must be 1 to 3650")
			}
			request.Lifetime = time.Duration(days) * 24 * time.Hour
			return request.Issue(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&request.Dir, "dir", "certs", "`folder` for the authority and the certificates")
	flags.StringSliceVar(&request.ReplicaHosts, "replica-hosts", nil, "each replica's host `name` or IP address, by id; join several with +")
	flags.StringSliceVar(&request.FollowerHosts, "follower-hosts", nil, "each follower's host `name` or IP address; its certificate can copy the state, and cannot vote")
	flags.StringSliceVar(&request.EdgeHosts, "edge-hosts", nil, "every host `name` or IP address by which gateways reach an edge; join them with , or +")
	flags.IntVar(&days, "days", 365, "how long the certificates last")
	cmd.MarkFlagsOneRequired("replica-hosts", "follower-hosts", "edge-hosts")
	return cmd
}
