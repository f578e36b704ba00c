package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/workloads"
)

// TestSizes kills replicas in clusters of other sizes than a round's five. Its
// load keeps the hot limiters that a round spreads out, so replies are lost on those too.
func TestSizes(t *testing.T) {
	if !*long {
		t.Skip(`it takes minutes: run "make faults-sizes"`)
	}
	binary := binary(t)
	for _, size := range []int{1, 3, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			dir := t.TempDir()
			cluster := localtest.Start(t, local.Config{
				Binary: binary, Dir: dir, Replicas: size, Edges: 1, ServeFlags: leastBounds.flags(), Env: []string{"GOMAXPROCS=2"},
			})
			l, err := hotLoad(dir, append(cluster.Addrs(), cluster.Edges[0].Addr))
			must(err)
			must(l.step(t.Context(), "load", workload.StepLoad))

			ctx, stop := context.WithCancel(t.Context())
			sent := make(chan error)
			go func() { sent <- l.step(ctx, "traffic", workload.StepSend) }()
			killAtRandom(t, cluster, rand.New(rand.NewPCG(*seed, uint64(size))))
			stop()
			must(<-sent)
			cluster.Kill()
			must(cluster.Start(t.Context()))
			must(l.step(t.Context(), "audit", workload.StepAudit))
			must(l.result.Report().Err())

			paths, _ := filepath.Glob(filepath.Join(dir, "*.rec"))
			report, err := check.Files(t.Context(), paths, check.FileOptions{Options: check.Options{Tolerance: clockTolerance}, TempDir: dir, Workers: 2})
			must(err)
			report.Print(t.Output())
			must(report.Err())
			if report.Lost == 0 {
				t.Error("the run was too tame, for no reply was lost")
			}
		})
	}
}

func hotLoad(dir string, addresses []string) (*load, error) {
	spec, err := workloads.Load("everything")
	spec.Connections = 30
	spec.ScaleKeys(0.1)
	spec.SetRate(6000)
	spec.SetSeconds(time.Hour.Seconds()) // the test ends it
	return &load{dir: dir, config: workload.Config{
		Spec: spec, Addresses: addresses, RunID: "sizes", Stay: true, Threads: 1, Tick: time.Millisecond, Backlog: 64,
	}}, err
}

// killAtRandom kills any number of replicas, again and again. Those that are left
// must answer if they are a majority, and must not if they are fewer.
func killAtRandom(t *testing.T, cluster *local.Cluster, random *rand.Rand) {
	size := len(cluster.Replicas)
	for round := 0; round < 30 && !t.Failed(); round++ {
		order, victims := random.Perm(size), 1+random.IntN(size)
		for _, id := range order[:victims] {
			cluster.Replicas[id].Kill()
		}
		if left := order[victims:]; len(left) > size/2 {
			for _, id := range left {
				if !acknowledges(t.Context(), cluster.Replicas[id], timeout) {
					t.Errorf("a connected majority keeps answering: %d did not, among %v", id, left)
				}
			}
		} else if len(left) > 0 && acknowledges(t.Context(), cluster.Replicas[left[0]], *hold/2) {
			t.Errorf("a minority never acknowledges: %d did, among %v", left[0], left)
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if err := cluster.Start(ctx); err != nil {
			t.Error(err)
		}
		cancel()
		time.Sleep(time.Duration(random.Int64N(int64(*hold))))
	}
}

func acknowledges(ctx context.Context, p *local.Process, within time.Duration) bool {
	for deadline := time.Now().Add(within); time.Now().Before(deadline); time.Sleep(witnessPace) {
		conn, err := user{}.dial(ctx, p.Addr)
		if err != nil {
			continue
		}
		replies, err := exchange(conn, time.Until(deadline), [][]string{{"INCR", "probe"}})
		if conn.Close(); err == nil && strings.HasPrefix(replies[0], ":") {
			return true
		}
	}
	return false
}
