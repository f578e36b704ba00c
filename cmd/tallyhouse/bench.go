package main

import (
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/lab/bench"
	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/workloads"
)

func init() { root.AddCommand(benchCommand()) }

func benchCommand() *cobra.Command {
	var b bench.Bench
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Send a workload, check the answers, and report rate, waits and miss share",
		Long: `Load a workload's keys, send its traffic, and read every counter back.
It fails if an answer or a counter is wrong, but not for being slow.

The standard workloads are sized for a large site; scale them down with flags:
  ` + strings.Join(workloads.Names(), ", "),
		Example: `  tallyhouse bench --rate 20000 --seconds 10 --key-scale 0.01 --connections 200
  tallyhouse bench --depth 256 --seconds 10 --key-scale 0.1 --connections 40
  tallyhouse bench --workload everything --record run.rec && tallyhouse check run.rec`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Go would follow each change of its cores by stopping every thread, and could leave it fewer processors than senders.
			runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
			go thread.Spread() // it keeps off the cores that replicas and edges on this machine have claimed
			b.SetsConflicts = cmd.Flags().Changed("conflicts")
			return b.Run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	declareBench(cmd.Flags(), &b)
	declareBenchOutput(cmd.Flags(), &b.Output)
	cmd.AddCommand(benchMergeCommand(), benchEchoCommand())
	return cmd
}

func declareBench(f *pflag.FlagSet, b *bench.Bench) {
	c := &b.Config
	f.SortFlags = false
	f.StringSliceVar(&c.Addresses, "addrs", []string{"127.0.0.1:7379"}, "RESP `addresses` of edges or replicas")
	f.StringVar(&c.User, "user", "", "user to log in as")
	f.StringVar(&b.SecretFile, "secret-file", "", "`file` with that user's secret")
	// TLS is off as it is on the servers; turn it on when they have it. There is no gain to measure (journal/23).
	f.StringVar(&b.CA, "tls-ca", "", "`file` of the authority that signed the servers' certificates; turns TLS on")
	f.StringVar(&b.Workload, "workload", "norrland", "a standard workload's name, or a file")
	f.Float64Var(&b.Rate, "rate", 0, "commands a second in the first phase, over all generators")
	f.Float64Var(&b.Seconds, "seconds", 0, "length of the run")
	f.Float64Var(&b.KeyScale, "key-scale", 1, "multiplies the number of keys")
	f.IntVar(&b.Connections, "connections", 0, "connections, over all generators")
	f.Float64Var(&b.Conflicts, "conflicts", 0, "`share` of the conflicting streams, from 0 to 1")
	// Tags let a store with groups run a TH.ALL. They are off because they give each key fixed partners, which changes the load;
	// turn them on for groups, and for the cluster that those are compared with. The entry journal/1721 has such runs.
	f.BoolVar(&b.Tagged, "tagged", false, "tag the keys by customer, so that each command stays in one slot")
	// A closed loop finds the peak. It is off because it slows down with the store, and so hides waits; turn it on to measure
	// capacity. Against the echo it sent 9.9 million commands a second (journal/23).
	f.IntVar(&c.Depth, "depth", 0, "close the loop: keep this many in flight on each connection")
	// A warm-up keeps the first seconds out of the figures. It is off so that nothing is hidden; turn it on to compare steady
	// states. The gain was not measured, and no journal entry covers it.
	f.DurationVar(&c.Warmup, "warmup", 0, "unmeasured traffic before the start")
	f.IntVar(&c.Threads, "threads", 0, "sending threads (default: to suit the rate)")
	// A tick gathers requests into fewer writes. It is off because gateways send each at once; turn it on to imitate clients
	// that batch, or to reach a million commands a second. The gain was not measured alone; journal/81 has such runs.
	f.DurationVar(&c.Tick, "tick", 0, "write only this often, as a batching client does")
	// Rounds save the generator up to a quarter of its time on thousands of connections. They are off because they add half a tick
	// to each wait; turn them on where the generator shares its cores with the store (journal/1870).
	f.BoolVar(&c.Rounds, "rounds", false, "read replies only once in a tick too; their wait counts")
	f.DurationVar(&c.Timeout, "timeout", 10*time.Second, "drop a connection that owes a reply for this long")
	// The next three make the generator a hurried gateway: it gives up, says when, and tries again. They are off because they
	// change the load that is offered; turn them on to make a retry storm. With a declared deadline, 0 to 3% of a pipelined
	// storm were late (journal/96); the other two have no gain to measure (journal/62).
	f.DurationVar(&c.GiveUp, "give-up", 0, "stop waiting for a request after this long")
	f.BoolVar(&c.Declare, "declare", false, "tell the store of --give-up, with TH.DEADLINE")
	f.IntVar(&c.Retries, "retries", 0, "times to resend what was shed, lost or given up")
	// The next two keep a record decidable under faults: each address keeps its callers, and few requests are lost at once.
	// They are off because real gateways move, and queue; turn them on with --record. The gain was not measured; journal/35
	// tells of a record with many lost replies.
	f.BoolVar(&c.Stay, "stay", false, "never move a connection to another address")
	f.IntVar(&c.Backlog, "backlog", 0, "fail a request unsent if its connection owes this many replies")
	// This measures the generator and the network alone. It is off because no answer is then checked; turn it on only against
	// "bench echo". The entry journal/23 has its figures.
	f.BoolVar(&c.Echo, "echo", false, `the server is "bench echo": check nothing`)
	f.StringVar(&c.RunID, "run-id", "", "names the keys, to share or reuse them (default: fresh keys)")
	f.StringSliceVar(&b.Steps, "steps", []string{"load", "send", "audit"}, "some of load, count, send and audit; count replaces load on keys that exist")
	f.IntVar(&c.Generator, "generator", 0, "this generator's number, from 0")
	f.IntVar(&c.Generators, "generators", 1, "how many generators share the step")
	f.Float64Var(&b.StartAt, "start-at", 0, "Unix time in `seconds` at which to start measuring")
	// Watching splits the waits by what the replicas were doing. It is off because it needs their addresses; turn it on for
	// --max-slowdown. There is no gain to measure (journal/130).
	f.StringSliceVar(&c.Watch, "watch", nil, "replicas' RESP `addresses`, to split the waits by checkpoints and catch-up")
	// A consumer shows that no event comes twice. It is off because other stores have no feed; turn it on to test ours under
	// load. There is no gain to measure (journal/1951).
	f.BoolVar(&c.Events, "events", false, "follow the feed of events meanwhile, and count them")
	// A record lets "check" judge every answer. It is off because the file grows with each command; turn it on in fault tests.
	// Its cost to the generator was not measured here; journal/22 has the judging.
	f.StringVar(&b.Record, "record", "", "write every command and reply to this `file`, for check")
	f.DurationVar(&b.Uncertainty, "clock-uncertainty", 0, "how far this machine's clock may be from true, for the record")
	// This is off because people want to see progress; turn it on in scripts. There is no gain to measure, and no journal
	// entry.
	f.BoolVar(&b.Quiet, "quiet", false, "show no progress")
}

func declareBenchOutput(f *pflag.FlagSet, o *bench.Output) {
	f.StringVar(&o.Marks, "marks", "", "`file` of events to mark, read at the end: a Unix time and a label on each line")
	f.StringVar(&o.Out, "out", "", "save the raw result to this `file`, for bench merge")
	f.StringVar(&o.Plot, "plot", "", "draw the waits over time to this SVG `file`")
	// This makes a run a test of the promise on p99. It is off because the verdict depends on the host; turn it on where that
	// is calm, as "make p99" does. There is no gain to measure (journal/130).
	f.Float64Var(&o.MaxSlowdown, "max-slowdown", 0, "with --watch, fail unless p99 during checkpoints and during catch-up is within this `factor` of the baseline")
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	f.BoolVar(&o.JSON, "json", false, "print the report as JSON")
}

func benchMergeCommand() *cobra.Command {
	var output bench.Output
	cmd := &cobra.Command{
		Use:   "merge RESULT...",
		Short: "Make one report from the --out files of a run's generators and steps",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			return bench.Merge(cmd.OutOrStdout(), paths, output)
		},
	}
	declareBenchOutput(cmd.Flags(), &output)
	return cmd
}

func benchEchoCommand() *cobra.Command {
	var address string
	var insecure bool
	cmd := &cobra.Command{
		Use:   "echo",
		Short: `Answer every command with OK, as the floor to compare with (see "bench --echo")`,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.Echo(cmd.Context(), cmd.OutOrStdout(), address, insecure)
		},
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:7379", "`address` to listen on")
	// This lets generators on other machines reach the echo. It is off because the echo asks nobody who they are; turn it on
	// in a closed test network. There is no gain to measure; journal/81 has such runs.
	cmd.Flags().BoolVar(&insecure, "insecure", false, "allow an address that others can reach")
	return cmd
}
