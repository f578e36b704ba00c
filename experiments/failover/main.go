// Failover measures what gateways see through an edge while a replica fails.
// It starts five replicas and an edge, runs "tallyhouse bench", and prints one line.
//
//	go run ./experiments/failover -fault freeze -edge "--hedge-delay 4ms" -- --rate 50000
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

var (
	binary = flag.String("binary", "bin/tallyhouse", "the executable")
	fault  = flag.String("fault", "none", "none, kill, freeze or rolling")
	// This is off because most replicas are followers; turn it on for the harder case. The entry journal/19 has both; there is no gain
	// to measure.
	coordinator = flag.Bool("coordinator", false, "strike the coordinator, not a follower")
	edgeFlags   = flag.String("edge", "", "flags for the edge")
	cores       = flag.String("cores", "", "confine all the replicas to these cores, with taskset")
	// This is off to keep the report short; turn it on to see when the waits came. There is no gain to measure (journal/19).
	timeline = flag.Bool("timeline", false, "also print each second and each stream")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "failover")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Start(ctx, local.Config{
		Binary: *binary, Dir: dir, Replicas: 5, Edges: 1, Env: []string{"GOMAXPROCS=4"},
		ServeFlags: []string{"--max-disk", "1GiB"}, EdgeFlags: strings.Fields(*edgeFlags),
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := confine(cluster); err != nil {
		return err
	}

	edge := cluster.Edges[0].Addr
	common := append([]string{"bench", "--addrs", edge, "--run-id", "x", "--quiet", "--json",
		"--key-scale", "0.01", "--connections", "400", "--seconds", "10"}, flag.Args()...)
	if out, err := exec.Command(*binary, append(common, "--steps", "load")...).CombinedOutput(); err != nil {
		return fmt.Errorf("loading keys: %w: %s", err, out)
	}
	before := edgeInfo(ctx, edge)
	cpuBefore := cpuSeconds(cluster.Replicas)
	start := time.Now().Unix() + 6
	struck := make(chan error, 1)
	time.AfterFunc(time.Until(time.Unix(start+2, 0)), func() { struck <- strike(ctx, cluster) })
	if *timeline {
		go watch(ctx, edge, time.Unix(start, 0))
	}
	bench := exec.Command(*binary, append(common, "--steps", "count,send,audit", "--warmup", "1s", "--start-at", fmt.Sprint(start))...)
	bench.Stderr = os.Stderr
	out, benchErr := bench.Output()
	var report workload.Report
	if err := errors.Join(json.Unmarshal(out, &report), <-struck); err != nil {
		return errors.Join(benchErr, err)
	}
	show(report, before, edgeInfo(ctx, edge), cpuSeconds(cluster.Replicas)-cpuBefore)
	return benchErr
}

func confine(cluster *local.Cluster) error {
	if *cores == "" {
		return nil
	}
	for _, p := range cluster.Replicas {
		if out, err := exec.Command("taskset", "-apc", *cores, fmt.Sprint(p.PID())).CombinedOutput(); err != nil {
			return fmt.Errorf("taskset: %w: %s", err, bytes.TrimSpace(out))
		}
	}
	return nil
}

func strike(ctx context.Context, cluster *local.Cluster) error {
	victim, err := cluster.Coordinator(ctx)
	if err != nil {
		return err
	}
	if !*coordinator {
		victim = cluster.Replicas[(slices.Index(cluster.Replicas, victim)+1)%5]
	}
	switch *fault {
	case "none":
	case "kill":
		victim.Kill()
	case "freeze":
		victim.Freeze()
		time.Sleep(4 * time.Second)
		victim.Thaw()
	case "rolling":
		for _, p := range cluster.Replicas {
			if err := errors.Join(p.Stop(), p.Start(), p.WaitReady(ctx)); err != nil {
				return err
			}
		}
	default:
		return fmt.Errorf("no fault is called %q", *fault)
	}
	return nil
}

func edgeInfo(ctx context.Context, addr string) map[string]float64 {
	client := redis.NewClient(&redis.Options{Addr: addr})
	defer client.Close()
	figures := map[string]float64{}
	for line := range strings.FieldsSeq(client.Info(ctx).Val()) {
		name, value, _ := strings.Cut(line, ":")
		figures[name], _ = strconv.ParseFloat(value, 64)
	}
	return figures
}

func watch(ctx context.Context, edge string, start time.Time) {
	time.Sleep(time.Until(start))
	for now := range time.Tick(time.Second) {
		i := edgeInfo(ctx, edge)
		fmt.Printf("  edge at %2.0f s: taken %.0f, shed %.0f, queued %.0f, in flight %.0f of %.0f, overloaded %.0f, round trip %.1f ms\n", now.Sub(start).Seconds(),
			i["commands"], i["commands_shed"], i["queued"], i["in_flight"], i["in_flight_limit"], i["overloaded"], i["round_trip_ms"])
	}
}

// cpuSeconds is 0 where there is no /proc.
func cpuSeconds(processes []*local.Process) (seconds float64) {
	for _, p := range processes {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID()))
		if fields := strings.Fields(string(stat)); len(fields) > 14 {
			user, _ := strconv.ParseFloat(fields[13], 64)
			system, _ := strconv.ParseFloat(fields[14], 64)
			seconds += (user + system) / 100
		}
	}
	return seconds
}

func show(r workload.Report, before, after map[string]float64, cpu float64) {
	grew := func(name string) float64 { return after[name] - before[name] }
	fmt.Printf("%d offered, %s | wrong %d | resent %.0f, packs %.0f | replicas %.1f CPU s | generator p99 %.2f\n",
		r.Overall.Requests, summary(r.Overall), r.Wrong,
		grew("commands_resent"), grew("packs"), cpu, r.Lateness.P99Ms)
	if *timeline {
		for _, s := range slices.Concat(r.Timeline, r.Streams) {
			fmt.Printf("  %-8s %7d offered, %7.0f in time, %s\n", s.Name, s.Requests, float64(s.Requests)*(1-s.MissShare), summary(s))
		}
	}
}

func summary(s workload.Summary) string {
	return fmt.Sprintf("p50 %.2f, p99 %.2f, longest %.0f ms, missed %.3f%%, failed %d", s.P50Ms, s.P99Ms, s.MaxMs, 100*s.MissShare, s.Failed)
}
