package groups

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/workloads"
)

var (
	rate     = flag.Int("rate", 0, "split under so many commands a second, and judge the miss share")
	mix      = flag.String("workload", "metered", "as for bench")
	keyScale = flag.Float64("key-scale", 0.001, "as for bench")
	unsplit  = flag.Bool("unsplit", false, "only start the followers, for comparison")
)

// load is a recorded workload through the edges, and Go clients that count, straight and through the edges.
type load struct {
	// Without sendsAll, the generator itself fails requests in any stall, which leaves the checker few that were lost.
	sendsAll      bool
	rate, seconds float64
	// tick, if set, gathers requests, and nothing is recorded.
	tick time.Duration
}

// run has act begin with the sending. The Go clients go on until act has ended. No answer may be wrong.
func (l load) run(t *testing.T, c *local.Cluster, act func()) *workload.Report {
	spec, err := workloads.Load(*mix)
	must(t, err)
	spec.ScaleKeys(*keyScale)
	spec.TagKeys()
	spec.SetRate(l.rate)
	spec.SetSeconds(l.seconds)
	spec.Connections = 30
	edges, record := local.Join(c.Edges, local.RESP), filepath.Join(t.TempDir(), "record")
	config := workload.Config{Spec: spec, Addresses: strings.Split(edges, ","), Tick: l.tick}
	if l.tick == 0 {
		recorder, err := check.CreateRecord(record, 0)
		must(t, err)
		if config.Recorder = recorder; !l.sendsAll {
			config.Backlog = 8
		}
		defer func() {
			must(t, recorder.Close())
			t.Log(tool(t, true, "", "check", record))
		}()
	} else {
		config.Warmup = 2 * time.Second
	}

	var work sync.WaitGroup
	var over atomic.Bool
	begin := sync.OnceFunc(func() { work.Go(func() { defer over.Store(true); act() }) })
	for way, list := range []string{c.List(local.RESP), edges} {
		goClient := dial(t, list)
		for _, tag := range tags {
			work.Go(func() { countWithIDs(t, goClient, fmt.Sprint(tag, "ids", way), &over) })
			work.Go(func() { countPlainly(t, goClient, fmt.Sprint(tag, "plain", way), &over) })
		}
	}
	for _, tag := range tags {
		edge := connect(t, c.Edges[0])
		work.Go(func() { countByScript(edge, tag+"script", &over) })
	}
	config.Progress = func(p workload.Progress) {
		if p.Stage == "sending" {
			begin()
		}
	}
	result, err := workload.Run(t.Context(), config)
	begin()
	work.Wait()
	must(t, err)
	report := result.Report()
	t.Logf("%d requests, failures %v, audit %+v", report.Overall.Requests, report.Failures, report.Audit)
	if must(t, report.Err()); report.Audit.Keys == 0 || report.Failures["CROSSSLOT"]+report.Failures["WRONGGROUP"] > 0 {
		t.Error("the run proves nothing")
	}
	return report
}

// countByScript is countPlainly for a script, which runs outside the log.
func countByScript(g gateway, key string, over *atomic.Bool) {
	for last, open := 0, 0; !over.Load(); time.Sleep(time.Millisecond) {
		reply := g.ask("EVAL return(redis.call('INCR',KEYS[1])) 1 " + key)
		code, _, _ := strings.Cut(reply, " ")
		switch got, err := strconv.Atoi(reply); {
		case got > last && got <= last+1+open:
			last, open = got, open-(got-last-1)
		case err == nil || code == "ERR" || code == "WRONGGROUP":
			g.t.Errorf("%s: got %s after %d, with %d in doubt", key, reply, last, open)
			return
		case code != "TRYAGAIN" && code != "CLUSTERDOWN":
			open++
		}
	}
}

// On a calm machine:
//
//	go test -v ./test/groups -run UnderLoad -rate 300000 -workload norrland -key-scale 0.1
func TestASplitUnderLoadFailsNoRequest(t *testing.T) {
	longtest.Mark(t)
	config, l := oneCluster(3), load{sendsAll: true, rate: 1500, seconds: 8}
	config.Edges, config.Binary = 2, localtest.PlainBinary(t)
	if *rate > 0 {
		config.Edges, config.ServeFlags, l = 4, []string{"--max-disk", "4GiB", "--max-memory", "4GiB"}, load{sendsAll: true, rate: float64(*rate), seconds: 20, tick: time.Millisecond}
	}
	c := localtest.Start(t, config)
	child := follow(t, c, c.Replicas)
	report := l.run(t, c, func() {
		time.Sleep(2 * time.Second)
		before, began := roomOf(t, c.Replicas[0]), time.Now()
		if !*unsplit {
			t.Log(tool(t, true, "The split is done", splitOf(c.Replicas)...))
		}
		t.Logf("in %v, %s became %s, and %s", time.Since(began), before, roomOf(t, c.Replicas[0]), roomOf(t, child[0]))
	})
	t.Logf("miss share %.4f%%, p99 %.1f ms, longest wait %.0f ms", 100*report.WorstMissShare, report.Overall.P99Ms, report.LongestWaitMs)
	var shares []float64
	for _, second := range report.Timeline {
		shares = append(shares, 100*second.MissShare)
	}
	if t.Logf("by the second: %.2f", shares); report.Overall.Failed > 0 || *rate > 0 && report.WorstMissShare > 0.001 {
		t.Error("the split was noticed")
	}
}

func roomOf(t *testing.T, p *local.Process) string {
	s, err := p.Status(t.Context())
	must(t, err)
	return fmt.Sprintf("%d keys (%.1f%% full, %d MiB of disk)", s.Keys, 100*s.Fullness, s.DiskBytes>>20)
}

// awaitStage returns as soon as any of some processes has logged it.
func awaitStage(t *testing.T, stage string, processes []*local.Process) {
	hasLogged := func(p *local.Process) bool {
		log, _ := os.ReadFile(p.LogPath)
		return strings.Contains(string(log), "stage="+stage)
	}
	for ctx := localtest.Context(t); !slices.ContainsFunc(processes, hasLogged); time.Sleep(time.Millisecond) {
		must(t, ctx.Err())
	}
}

// interrupt has a fault strike a split at one of its stages, and kills the command too.
func interrupt(t *testing.T, c *local.Cluster, stage string, fault func()) {
	split := exec.CommandContext(t.Context(), localtest.Binary(t), splitOf(c.Replicas, "--slots", "1/2")...)
	must(t, split.Start())
	awaitStage(t, stage, c.Replicas)
	split.Process.Kill()
	fault()
	split.Wait()
}

func cutPower(processes []*local.Process) {
	all(processes, (*local.Process).Freeze)
	for _, p := range processes {
		p.Kill()
		for id := range 3 {
			marker.Remove(marker.Place{Folder: p.Dir, Replica: id})
		}
	}
}

func TestASplitOutlastsAPowerCutOnBothSidesAtEachStep(t *testing.T) {
	longtest.Mark(t)
	config := oneCluster(3)
	config.Edges, config.Binary = 2, localtest.PlainBinary(t)
	c := localtest.Start(t, config)
	child := follow(t, c, c.Replicas)
	report := load{rate: 1000, seconds: 30}.run(t, c, func() {
		for _, stage := range []string{"counted", "tried", "planned", "ceded", "settled"} {
			interrupt(t, c, stage, func() { cutPower(slices.Concat(child, c.Replicas)) })
			must(t, c.Start(localtest.Context(t)))
			time.Sleep(time.Second)
		}
	})
	if report.Overall.Failed == 0 {
		t.Error("no request met a power cut")
	}
	connect(t, c.Replicas[0]).expect("GET {a}", "WRONGGROUP")
	connect(t, child[0]).expect("INCR {a}", "1")
}

func TestAnEdgeSleepsThroughASplitInWhichAReplicaOfEachSideDies(t *testing.T) {
	longtest.Mark(t)
	config := oneCluster(3)
	config.Edges, config.Binary = 2, localtest.PlainBinary(t)
	c := localtest.Start(t, config)
	child := follow(t, c, c.Replicas)
	load{rate: 1000, seconds: 15}.run(t, c, func() {
		time.Sleep(time.Second)
		c.Edges[1].Freeze()
		var faults sync.WaitGroup
		faults.Go(func() {
			awaitStage(t, "ceded", c.Replicas)
			all([]*local.Process{child[0], c.Replicas[0]}, (*local.Process).Kill)
			c.Edges[1].Thaw()
		})
		tool(t, true, "is not voting", splitOf(c.Replicas, "--force")...)
		faults.Wait()
		must(t, c.Start(localtest.Context(t)))
	})
}

func TestTheKeysOfAChildThatDiesGoToAnother(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge, child := connect(t, c.Edges[0]), follow(t, c, c.Replicas)
	edge.expect("SET {a} 70", "OK", "SET {b} 1", "OK")
	interrupt(t, c, "ceded", child[0].Kill)
	edge.await("GET {a}", "TRYAGAIN")
	edge.expect("INCR {b}", "2")
	tool(t, true, "a split is unfinished", "status", "--http", c.Replicas[0].HTTP)
	tool(t, false, "cannot be undone", splitOf(c.Replicas, "--undo")...)
	tool(t, false, "the old one keeps them", splitOf(c.Replicas, "--wait", "1s")...)

	other, err := c.AddFollowers(c.Replicas, 1)
	must(t, errors.Join(err, other[0].Start(), other[0].WaitReady(localtest.Context(t))))
	tool(t, true, "The split is done", splitOf(c.Replicas, "--child-lost")...)
	edge.await("GET {a}", "70")
	must(t, child[0].Start())
	for ctx := localtest.Context(t); child[0].Running(); time.Sleep(10 * time.Millisecond) {
		must(t, ctx.Err())
	}
	if log := child[0].LogTail(5); !strings.Contains(log, "has given its slots to others") {
		t.Errorf("the child that was replaced has not been fenced:\n%s", log)
	}
	edge.expect("INCR {a}", "71")
	connect(t, other[0]).expect("GET {a}", "71")
}
