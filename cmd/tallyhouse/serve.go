package main

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/server"
	"github.com/tallyhouse/tallyhouse/internal/process/settings"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/driver"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

func init() { root.AddCommand(serveCommand()) }

const deadlineUsage = "how long a caller that names no deadline is taken to wait"

func serveCommand() *cobra.Command {
	var (
		self   identityFlags
		follow []string
		shared nodeFlags
		own    = driver.Config{MaxDiskBytes: int64(4 * settings.GiB), MaxMemoryBytes: int64(4 * settings.GiB), System: driver.OS}
	)
	cmd := &cobra.Command{
		Use:   "serve --id N --peers A0,A1,.. --data DIR --listen ADDR --http ADDR",
		Short: "Run a replica",
		Long: `Runs a replica. On an empty, old or damaged folder it catches up from the running
cluster before it votes or answers. It never founds a cluster: "init" does that.

With --follow and --peer-listen in place of --id and --peers, it runs a follower,
which keeps a full copy, never votes, and answers no commands.

After "members set" its folder says which of the two it is, so its flags may stay as they are.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkRole(cmd.Flags(), self, follow, own.PeerListen); err != nil {
				return err
			}
			if min(own.MaxIDLife, own.MaxHoldLife) < time.Millisecond {
				return errors.New("--max-id-life and --max-hold-life must be at least 1ms")
			}
			if own.ElectionTimeout != 0 && own.ElectionTimeout < time.Millisecond {
				return errors.New("--election-timeout must be at least 1ms")
			}
			if own.SpareAfter != 0 && own.SpareAfter < timeouts.LeastSpareAfter {
				return fmt.Errorf("--spare-after must be at least %v", timeouts.LeastSpareAfter)
			}
			if own.ApplyThreads < 0 || own.ApplyThreads > driver.MostApplyThreads {
				return fmt.Errorf("--apply-threads must be from 1 to %d", driver.MostApplyThreads)
			}
			// Until resolve, GOMAXPROCS is the cores that the process may use, by its affinity and its container's quota.
			own.ApplyThreads = cmp.Or(own.ApplyThreads, driver.DefaultApplyThreads(min(shared.threads, runtime.GOMAXPROCS(0))))
			config, err := shared.resolve()
			if err != nil {
				return err
			}
			own.ID, own.Peers, own.Dir, own.MarkerDir = self.id, self.peers, self.dir, self.markerDir
			if len(follow) > 0 {
				own.Follow, own.Peers = true, follow
			}
			return server.RunReplica(cmd.Context(), config, own)
		},
	}
	self.offer(cmd)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&follow, "follow", nil, "be a follower of the cluster that has a replica at any of these peer `addresses`")
	// This is off because a standby in another region must not begin to vote by itself; turn it on for followers that are as near as
	// the voters. It ends a bare majority with no operator (journal/1891).
	flags.DurationVar(&own.SpareAfter, "spare-after", 0, "whenever it is a follower, take the place of a voter that has been dead for this long (default: never)")
	flags.StringVar(&own.PeerListen, "peer-listen", "", "`address` to listen on for the other replicas (default: its own in --peers); a follower is known by it")
	flags.Var((*settings.Size)(&own.MaxDiskBytes), "max-disk", "bound on all files in --data, at their peak")
	flags.Var((*settings.Size)(&own.MaxMemoryBytes), "max-memory", "bound on the process's memory")
	flags.DurationVar(&own.MaxIDLife, "max-id-life", capacity.DefaultMaxIDLife, "longest ttl of a TH.ONCE id or an HTTP idempotency key")
	flags.DurationVar(&own.MaxHoldLife, "max-hold-life", capacity.DefaultMaxHoldLife, "longest ttl of a hold")
	flags.Var((*settings.Size)(&own.CheckpointBytes), "checkpoint-every", "bytes of log between checkpoints (default: twice the saved state)")
	flags.DurationVar(&own.ScrubPeriod, "scrub-every", timeouts.DefaultScrubPeriod, "how often all keys are checked, in memory and on disk")
	flags.DurationVar(&own.ElectionTimeout, "election-timeout", 0, "least silence from the coordinator before an election, unless its connections close (default: follows the network, from 8ms)")
	flags.DurationVar(&own.Deadline, "deadline", timeouts.DefaultDeadline, deadlineUsage)
	flags.BoolVar(&own.StrictStart, "strict-start", true, "after a reboot, wait for all replicas or a majority that has not rebooted, in case folders are old copies")
	// This lets four of five serve after a power cut with no operator. It is off because two old disks could then undo commands;
	// turn it on where disks are never put back to old copies. journal/1972 has the reasons.
	flags.BoolVar(&own.ResumeEarly, "resume-early", false, "after a reboot, wait only for one more than a majority, such as four of five; that is safe from one old folder, but not from two")
	flags.IntVar(&own.ApplyThreads, "apply-threads", 0, "threads that apply commands on accounts (default: 3 with eight cores and --threads, 2 with six, and otherwise 1)")
	shared.declare(flags, driver.LeastThreads)
	declareTestHooks(flags, &own)
	return cmd
}

// checkRole requires the flags of a voter, or those of a follower.
func checkRole(flags *pflag.FlagSet, self identityFlags, voters []string, peerListen string) error {
	hasID, hasPeers := flags.Changed("id"), flags.Changed("peers")
	switch {
	case len(voters) == 0 && hasID && hasPeers:
		return self.check()
	case len(voters) == 0:
		return errors.New("--id and --peers are required, or --follow for a follower")
	case hasID || hasPeers:
		return errors.New("a follower has no --id and no --peers: give those, or --follow")
	case peerListen == "" || !roster.IsWord(peerListen):
		return errors.New("a follower needs --peer-listen, as host:port, since it is known by that address")
	case slices.Contains(voters, peerListen):
		return errors.New("--follow lists the voters, and not the follower's own --peer-listen")
	case len(slices.Compact(slices.Sorted(slices.Values(voters)))) < len(voters):
		return errors.New("--follow lists an address twice")
	}
	if len(voters) > paxos.MaxReplicas {
		return fmt.Errorf("--follow lists %d addresses, and no cluster has over %d voters", len(voters), paxos.MaxReplicas)
	}
	return roster.CheckAddresses(voters)
}
