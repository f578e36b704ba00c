package main

import (
	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/server"
	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
)

func init() { root.AddCommand(edgeCommand()) }

func edgeCommand() *cobra.Command {
	var (
		shared nodeFlags
		own    server.EdgeConfig
	)
	cmd := &cobra.Command{
		Use:   "edge --replicas L0,L1,.. --listen ADDR --http ADDR [--grpc ADDR --rules DIR]",
		Short: "Run an edge, the proxy between gateways and replicas",
		Long: `Runs an edge: a proxy between gateways and replicas, which stores no keys. It takes
the same commands as a replica, batches them, and moves them to another replica
when one fails, without charging twice.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := shared.resolve()
			if err != nil {
				return err
			}
			thread.Hasten() // a request that lies unread for half its deadline is refused
			return server.RunEdge(cmd.Context(), config, own)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&own.Replicas, "replicas", nil, "the replicas' --listen `addresses`, with a slash between groups")
	// A name lets the edge start while most of its addresses are down, and keeps it from any other cluster. It is off because
	// a restore changes the name; turn it on if the edge has only two addresses, or they may lead elsewhere. The gain was not
	// measured (journal/bugs/141).
	flags.StringVar(&own.Cluster, "cluster", "", "use only the cluster or store of this `name`, and start with any one address that leads to it (default: the one that most lead to)")
	flags.StringVar(&own.User, "user", "", "the `name` under which the edge connects to the replicas")
	flags.StringVar(&own.SecretFile, "secret-file", "", "`file` with that user's secret")
	// This lets clients in Cluster mode and Sentinel mode connect. It is off because only the operator knows
	// the address; turn it on if there are such clients. There is no gain to measure (journal/2000).
	flags.StringVar(&own.Announce, "announce", "", "the `address` that clients in Cluster or Sentinel mode are told to dial, such as the load balancer's (default: both modes are refused)")
	flags.StringSliceVar(&own.SentinelMasters, "sentinel-masters", []string{"mymaster"}, "the `names` that SENTINEL MASTERS lists, where redis-py looks for its own")
	// This serves Envoy's rate limit protocol. It is off because it needs rules, and opens a port; turn it on for Envoy.
	// The entry journal/63 has what a call costs; there is no gain to measure.
	flags.StringVar(&own.GRPC, "grpc", "", "`address` for Envoy's rate limit service")
	flags.StringVar(&own.Rules, "rules", "", "`folder` of its rules, which are reloaded when they change")
	flags.StringVar(&own.ReportsDir, "reports-dir", "", "a `folder` on a disk, for its reports of usage that wait (default: ~/.local/state/tallyhouse)")
	flags.DurationVar(&own.Tuning.MinHedgeDelay, "hedge-delay", timeouts.DefaultHedge, "the least `time` that a replica gets before its commands also go to another")
	flags.DurationVar(&own.Tuning.Pace, "pace", session.DefaultPace, "the least mean `time` between packets to the replicas; slow answers stretch it, up to 8 times")
	flags.DurationVar(&own.Tuning.Timeout, "deadline", timeouts.DefaultDeadline, deadlineUsage)
	shared.declare(flags, 1)
	cmd.MarkFlagsRequiredTogether("grpc", "rules")
	cmd.MarkFlagRequired("replicas")
	return cmd
}
