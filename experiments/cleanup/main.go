// Command cleanup measures what checkpoints and catch-up cost. It starts replicas
// and four edges on this machine, takes the steps that it is given, and prints a
// line for each. It needs Linux and taskset. Journal entry 59 has the commands.
//
//	go run ./experiments/cleanup -bin bin/tallyhouse load=norrland merge steady=norrland,300000,20 restart
//
// The steps, with W a workload, R a rate and S seconds:
//
//	load=W          store W's keys
//	merge           send norrland at full speed until a new merge begins
//	steady=W,R,S    send through the edges; R may be a share of the last peak, such as 70%
//	peak=W,S        send through the edges as fast as they answer
//	pin=CORES       confine all replicas to those cores, and all else to -other-cores
//	wipe=W,R        under load, replace the last replica's disk, and wait for its vote
//	thin=W,R,X      the same, over a link that carries X times a follower's traffic; needs -link
//	rough=W,R,X     the same, and on the way a donor dies and the replica is restarted
//	backup=W,R      under load, take a backup
//	cycle=W,R       after merge: send until the next one begins, and save CPU profiles in -logs
//	idle=S          let a merge end, and then send nothing
//	restart         kill all replicas, and wait until all serve again
//	crash=W,R,S     the same after S seconds of load, whose holds are still open
//
// To compare with no cleanup at all, build the binary with -tags nocleanup.
package main

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

var (
	binary     = flag.String("bin", "bin/tallyhouse", "the binary to measure")
	generator  = flag.String("generator", "", "the binary that sends the load (default: the same)")
	replicas   = flag.Int("replicas", 5, "how many replicas")
	firstPort  = flag.Int("port", 7600, "the first of 70 ports")
	serveFlags = flag.String("serve", "", "flags for the replicas")
	keyScale   = flag.String("key-scale", "1", "multiplies the number of keys")
	// This counts and limits a catch-up's bytes. It is off because the proxy takes processor time; turn it on for thin links.
	// The entry journal/59 has those runs; there is no gain to measure.
	withLink   = flag.Bool("link", false, "put a proxy before the last replica, to count and limit what it receives")
	otherCores = flag.String("other-cores", "", "where pin puts the edges and the generator")
	patience   = flag.Duration("patience", 10*time.Minute, "how long to wait for a replica")
	backupDir  = flag.String("backups", "", "a folder for the backup (default: on the replicas' disk)")
	keepLogs   = flag.String("logs", "", "a folder for the processes' logs and profiles")
)

func main() {
	flag.Parse()
	c := newCluster()
	defer c.close()
	c.startAll()
	for _, step := range flag.Args() {
		name, list, _ := strings.Cut(step, "=")
		began := time.Now()
		line := c.take(name, strings.Split(list, ","))
		fmt.Printf("%s [%.0fs] %s\n", step, time.Since(began).Seconds(), line)
	}
	fmt.Printf("peaks: disk %d MiB, resident %d MiB\n", c.peakDisk.Load()>>20, c.peakResident.Load()>>20)
}

func (c *cluster) take(step string, args []string) string {
	switch step {
	case "load":
		c.bench(args[0], "load", "--addrs", c.addresses(respPort, *replicas)).wait()
		s := c.status(0)
		return fmt.Sprintf("keys %d full %.2f", s.Keys, s.Fullness)
	case "merge":
		return c.runUntilMerge()
	case "steady":
		return c.steady(args[0], args[1], args[2])
	case "peak":
		c.peak = c.bench(args[0], "send", "--addrs", c.addresses(edgePort, edges), "--connections", "64", "--depth", "256", "--seconds", args[1]).wait().Overall.Rate
		return fmt.Sprintf("%.0f", c.peak)
	case "pin":
		c.pin(strings.Join(args, ","))
		return ""
	case "wipe":
		return c.under(args[0], args[1], func() string { return c.replaceDisk(0, false) })
	case "thin", "rough":
		return c.under(args[0], args[1], func() string { return c.replaceDisk(number(args[2]), step == "rough") })
	case "backup":
		return c.under(args[0], args[1], c.backup)
	case "cycle":
		return c.under(args[0], args[1], c.profileCycle)
	case "idle":
		c.await(0, func(s replica.Status) bool { return !s.CheckpointActive })
		before := c.usage()
		time.Sleep(time.Duration(number(args[0])) * time.Second)
		return c.usage().since(before)
	case "restart":
		return c.restart()
	case "crash":
		c.send(args[0], args[1], fmt.Sprint(patience.Seconds()))
		time.Sleep(time.Duration(number(args[2])) * time.Second)
		c.kill("generator") // or it would settle them
		return c.restart()
	}
	panic("no such step: " + step)
}

func number(text string) float64 { return must(strconv.ParseFloat(text, 64)) }

func must[T any](value T, err error) T {
	check(err)
	return value
}

// check panics, so that the cluster is still closed.
func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		panic(err)
	}
}
