package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
)

// load is a running generator.
type load struct {
	cmd            *exec.Cmd
	report, errors bytes.Buffer
}

func (c *cluster) bench(name, step string, flags ...string) *load {
	args := append([]string{cmp.Or(*generator, *binary), "bench", "--quiet", "--json", "--run-id", "c", "--workload", name, "--key-scale", *keyScale, "--steps", step}, flags...)
	if c.pinned {
		args = append([]string{"taskset", "-c", *otherCores}, args...)
	}
	l := &load{cmd: exec.Command(args[0], args[1:]...)}
	l.cmd.Stdout, l.cmd.Stderr = &l.report, &l.errors
	c.adopt("generator", l.cmd)
	return l
}

func (l *load) wait() (report workload.Report) {
	if err := l.cmd.Wait(); err != nil && l.report.Len() == 0 {
		check(fmt.Errorf("the generator: %w: %s", err, &l.errors))
	}
	json.Unmarshal(l.report.Bytes(), &report) // a load step prints none
	return report
}

// stop ends the traffic early, and returns the figures so far.
func (l *load) stop() workload.Report {
	l.cmd.Process.Signal(os.Interrupt)
	return l.wait()
}

func (c *cluster) send(name, rate, seconds string) *load {
	if share, ok := strings.CutSuffix(rate, "%"); ok {
		rate = fmt.Sprintf("%.0f", c.peak*number(share)/100)
	}
	return c.bench(name, "send", "--addrs", c.addresses(edgePort, edges), "--watch", c.addresses(respPort, *replicas),
		"--rate", rate, "--seconds", seconds, "--connections", "64", "--tick", "500us", "--warmup", "1s")
}

// waits gives p99 in ms, overall and then for each condition with its seconds.
func waits(r workload.Report) string {
	line := fmt.Sprintf("p50 %.1f p99 %.1f", r.Overall.P50Ms, r.Overall.P99Ms)
	for _, part := range r.Conditions {
		if part.Name == "checkpoint" || part.Name == "catch-up" {
			line += fmt.Sprintf(" (%s %.1f, %.0fs)", part.Name, part.P99Ms, part.Seconds)
		}
	}
	line += fmt.Sprintf(" miss %.2f%%", 100*r.WorstMissShare)
	if r.Overall.Failed+r.Wrong > 0 {
		line += fmt.Sprintf(" FAILED %v WRONG %d", r.Failures, r.Wrong)
	}
	if r.Cluster != nil && len(r.Cluster.Diverged) > 0 {
		line += " DIVERGED"
	}
	return line
}

func (c *cluster) steady(name, rate, seconds string) string {
	before := c.usage()
	return waits(c.send(name, rate, seconds).wait()) + " " + c.usage().since(before)
}

// under does something while traffic flows.
func (c *cluster) under(name, rate string, do func() string) string {
	l := c.send(name, rate, fmt.Sprint(2*patience.Seconds()))
	time.Sleep(2 * time.Second)
	line := do()
	return line + " " + waits(l.stop())
}

func (c *cluster) runUntilMerge() string {
	l := c.bench("norrland", "send", "--addrs", c.addresses(respPort, *replicas), "--connections", "40", "--depth", "512", "--seconds", fmt.Sprint(patience.Seconds()))
	c.await(0, func(s replica.Status) bool { return !s.CheckpointActive })
	c.await(0, func(s replica.Status) bool { return s.CheckpointActive })
	l.stop()
	return ""
}

// replaceDisk limits the link to so many times a follower's traffic, unless that is zero.
func (c *cluster) replaceDisk(times float64, rough bool) (line string) {
	id := *replicas - 1
	var carried int64
	if times > 0 {
		const seconds = 3
		before := c.link.carried.Load()
		time.Sleep(seconds * time.Second)
		follower := float64(c.link.carried.Load()-before) / seconds
		c.link.bytesPerSecond.Store(int64(times * follower))
		defer c.link.bytesPerSecond.Store(0)
		line = fmt.Sprintf("follower %.1f MB/s, ", follower/1e6)
	}
	c.kill(replicaName(id))
	// Deleting the files would hold up the syncs of the others, on a shared disk.
	check(os.Rename(c.data(id), filepath.Join(must(os.MkdirTemp(c.dir, "wiped")), "data")))
	if c.link != nil {
		carried = c.link.carried.Load()
	}
	began := time.Now()
	c.start(id)
	if rough {
		line += c.disturb(id)
	}
	c.awaitReady(id)
	line += fmt.Sprintf("voted after %.1f s, fetched %d MB", time.Since(began).Seconds(), c.status(id).FetchedBytes/1e6)
	if c.link != nil {
		line += fmt.Sprintf(", link carried %d MB", (c.link.carried.Load()-carried)/1e6)
	}
	return line
}

// disturb kills a donor when a sixth of the chunks have come, and the receiver itself at a third.
func (c *cluster) disturb(id int) string {
	var progress localcopy.CatchUp
	awaitShare := func(share float64) {
		c.await(id, func(s replica.Status) bool {
			if s.CatchUp == nil || s.CatchUp.Stage != "snapshot" {
				return false
			}
			progress = *s.CatchUp
			return float64(progress.Done) >= share*float64(progress.Total)
		})
	}
	awaitShare(1.0 / 6)
	c.kill(replicaName(1))
	awaitShare(1.0 / 3)
	before, fetched := progress.Done, c.status(id).FetchedBytes
	c.kill(replicaName(id))
	c.start(id)
	awaitShare(0)
	c.start(1)
	return fmt.Sprintf("restarted at chunk %d and %d MB, went on from %d, ", before, fetched/1e6, progress.Done)
}

func (c *cluster) backup() string {
	file, began := filepath.Join(cmp.Or(*backupDir, c.dir), "cleanup.backup"), time.Now()
	defer os.Remove(file)
	if output, err := exec.Command(*binary, "backup", file, "--http", address(httpPort, 0)).CombinedOutput(); err != nil {
		return fmt.Sprintf("BACKUP FAILED: %s", output)
	}
	return fmt.Sprintf("%d MB in %.1f s", must(os.Stat(file)).Size()/1e6, time.Since(began).Seconds())
}

// profileCycle profiles the first replica from one merge's start to the next's.
func (c *cluster) profileCycle() string {
	before, first := c.usage(), c.status(0)
	last := first
	for i := 0; last.Checkpoints == first.Checkpoints || !last.CheckpointActive; i++ {
		response := must(http.Get("http://" + address(httpPort, 0) + "/debug/pprof/profile?seconds=3"))
		check(os.WriteFile(filepath.Join(*keepLogs, fmt.Sprint(i, ".pprof")), must(io.ReadAll(response.Body)), 0o644))
		response.Body.Close()
		last = c.status(0)
	}
	return fmt.Sprintf("%d commands, %d MB of state written, %s", last.CommandsApplied-first.CommandsApplied,
		(last.StateWrittenBytes-first.StateWrittenBytes)/1e6, c.usage().since(before))
}

func (c *cluster) restart() string {
	var names []string
	for id := range *replicas {
		names = append(names, replicaName(id))
	}
	before := c.status(0)
	c.kill(names...)
	began := time.Now()
	for id := range *replicas {
		c.start(id)
	}
	var resident int64
	for id := range *replicas {
		c.awaitReady(id)
		resident = max(resident, c.procField(id, "status", "VmHWM")>>10)
	}
	return fmt.Sprintf("%.1f s, full %.2f, log %d MB, backlog %d MB, resident %d MiB", time.Since(began).Seconds(), c.status(0).Fullness, before.UnsavedLogBytes/1e6, before.MergeBacklogBytes/1e6, resident)
}
