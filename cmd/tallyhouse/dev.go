package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

func init() { root.AddCommand(devCommand()) }

func devCommand() *cobra.Command {
	config := local.Config{Edges: 1}
	cmd := &cobra.Command{
		Use:   "dev [-- flags for every replica]",
		Short: "Run a whole cluster on this machine",
		Long: `Starts a cluster on loopback, each replica and one edge its own process, and prints
how to connect. Ctrl-C stops them all, and the same --data resumes.

Kill a replica to see what happens: it is started again after ten seconds.`,
		Example: "  tallyhouse dev --replicas 3 -- --max-disk 512MiB",
		RunE: func(cmd *cobra.Command, serveFlags []string) error {
			if config.Groups < 1 {
				return errors.New("--groups must be at least 1")
			}
			config.ServeFlags = serveFlags
			return local.Dev(cmd.Context(), config, os.Stdout)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&config.Replicas, "replicas", 5, "1, 3, 5 or 7")
	flags.IntVar(&config.Groups, "groups", 1, "divide the keys among this many groups, each of --replicas")
	flags.StringSliceVar(&config.Together, "together", nil, "with --groups, `prefixes` whose keys all have one slot")
	flags.StringVar(&config.Dir, "data", "data", "`folder` for the replicas' files and logs")
	flags.IntVar(&config.Port, "port", 7379, "the edge's port; the replicas take the next ones, and HTTP is 1000 higher (0: any free ones)")
	// As on an edge, Envoy's protocol is off because it needs rules; turn it on to try some. There is no gain to measure
	// (journal/25).
	flags.StringVar(&config.Rules, "rules", "", "`folder` of Envoy rate limit rules, to serve over gRPC")
	// As on an edge this is off, since a client that finds a Redis Cluster by itself would then refuse commands over several slots.
	// Turn it on to try clients in either mode. There is no gain to measure (journal/2050).
	flags.BoolVar(&config.Announce, "announce", false, "serve clients in Cluster mode and Sentinel mode, at the edge's own address")
	flags.StringVar(&config.Backup, "restore", "", "found the cluster from this backup `file` or folder, if --data is new")
	return cmd
}
