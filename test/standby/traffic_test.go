package standby

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	tallyhouse "github.com/tallyhouse/tallyhouse/client"
	load "github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

const asOps = " --tls-ca certs/ca.crt --user ops --secret-file ops.secret"

// fleet is some machines that may all vote, and the edges in front of them. No flag of theirs ever changes.
type fleet struct {
	*site
	machines, edges []*host
	flags           map[*host]string
	markers         string
}

// newFleet founds a cluster on the first machines. The rest know only its first voter, and have the given flags too.
func newFleet(t *testing.T, voters, followers int, followersFlags string) *fleet {
	f := &fleet{site: newSite(t), flags: map[*host]string{}}
	var err error
	f.markers, err = os.MkdirTemp(filepath.Dir(marker.DefaultDir()), "tallyhouse-fleet")
	f.must(err)
	t.Cleanup(func() { os.RemoveAll(f.markers) })
	f.run("certs --dir certs --replica-hosts a,b,c --edge-hosts 127.0.0.1")
	f.machines, f.edges = f.hosts(strings.Split("abcdefghij"[:voters+followers], "")...), f.hosts("edge0")
	bounds := ""
	if *rate != 0 {
		bounds, f.edges = " --max-disk 4GiB --max-memory 4GiB", append(f.edges, f.hosts("edge1", "edge2")...)
	}
	var replicas []string
	for i, h := range f.machines {
		if f.flags[h] = h.following(f.machines[0].peer) + bounds + " " + followersFlags; i < voters {
			f.run("init %s", h.as(f.machines[:voters]))
			f.flags[h], replicas = h.as(f.machines[:voters])+bounds, append(replicas, h.listen)
		}
		f.start(h)
	}
	for _, h := range f.edges {
		f.startEdge(h, strings.Join(replicas, ","), "")
	}
	awaitReady(slices.Concat(f.machines, f.edges)...)
	return f
}

func (f *fleet) startEdge(h *host, replicas, flags string) {
	line := fmt.Sprintf("edge --replicas %s --listen %s --http %s --users users.yaml --tls-cert certs/edge.crt --tls-key certs/edge.key --deadline 10s --exit-with-parent",
		replicas, h.listen, h.http)
	f.must(h.process.Start(h.command(line+asOps+" --replicas-http "+f.machines[0].http+" "+flags), h.path(h.name+".log"), nil))
}

func (f *fleet) start(hosts ...*host) {
	for _, h := range hosts {
		h.start(f.flags[h]+" --replicas-http "+f.machines[0].http+" --marker-dir "+f.markersOf(h), "replica0")
	}
}

func (f *fleet) markersOf(h *host) string { return filepath.Join(f.markers, h.name) }

func (f *fleet) cutPower(hosts ...*host) {
	for _, h := range hosts {
		h.kill()
		f.must(os.RemoveAll(f.markersOf(h)))
	}
}

// set requires the change to be over when the command returns.
func (f *fleet) set(through *host, voters []*host) {
	f.Helper()
	began := time.Now()
	f.run("members set %s --http %s"+asOps, peersOf(voters), through.http)
	f.Logf("%d voters from %s on, after %v", len(voters), voters[0].name, time.Since(began).Round(time.Millisecond))
	for _, h := range voters {
		if err := h.client.Incr(f.Context(), "probe").Err(); err != nil && !strings.HasPrefix(err.Error(), "TRYAGAIN") {
			f.Errorf("%s does not serve: %v", h.name, err)
		}
	}
}

// underLoad raises counters through an edge, a Go client and some replicas while the steps are taken. No raise
// may fail, and each must see just the ones before it. With -rate, bench runs beside them, and judges the waits.
func (f *fleet) underLoad(direct []*host, steps ...func()) {
	own, err := tallyhouse.Dial(f.Context(), []string{f.machines[1].listen}, tallyhouse.WithPassword("ops", secret), tallyhouse.WithTLS(f.tls), tallyhouse.WithTimeout(10*time.Second))
	f.must(err)
	defer own.Close()
	raisers := []func(key string) ([]int64, error){func(key string) ([]int64, error) {
		n, err := own.Incr(f.Context(), key, 1)
		return []int64{n}, err
	}}
	for _, h := range append(direct, f.edges[0]) {
		raisers = append(raisers, h.raiseInPipeline)
	}
	ctx, stop := context.WithCancel(f.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i, raise := range slices.Repeat(raisers, 2) {
		clients.Go(func() { f.countExactly(ctx, fmt.Sprint("n", rand.Uint64(), ":", i%len(raisers)), raise) })
	}
	if *rate != 0 {
		f.underBench(steps)
		return
	}
	for _, step := range steps {
		time.Sleep(100 * time.Millisecond)
		step()
	}
	time.Sleep(100 * time.Millisecond)
}

func (h *host) raiseInPipeline(key string) (values []int64, err error) {
	pipeline := h.client.Pipeline()
	for range 8 {
		pipeline.Incr(h.Context(), key)
	}
	replies, err := pipeline.Exec(h.Context())
	for _, reply := range replies {
		values = append(values, reply.(*redis.IntCmd).Val())
	}
	return values, err
}

// countExactly raises once more after ctx has ended.
func (f *fleet) countExactly(ctx context.Context, key string, raise func(key string) ([]int64, error)) {
	var count int64
	for last := false; !last; time.Sleep(time.Millisecond) {
		last = ctx.Err() != nil
		values, err := raise(key)
		for _, value := range values {
			if count++; err != nil || value != count {
				f.Errorf("raise %d of %s gave %d: %v", count, key, value, err)
				return
			}
		}
	}
}

func (f *fleet) underBench(steps []func()) {
	var addrs []string
	for _, h := range f.edges {
		addrs = append(addrs, h.listen)
	}
	bench := fmt.Sprintf("bench --addrs %s --workload %s --key-scale %v --run-id r --quiet --connections 64"+asOps, strings.Join(addrs, ","), *workload, *keyScale)
	f.run("%s --steps load --out load.gz", bench)
	awaitReady(f.machines...)
	send := f.command(fmt.Sprintf("%s --steps send --rate %d --seconds %d --tick 500us --warmup 2s --out send.gz", bench, *rate, *seconds))
	f.must(send.Start())
	began := time.Now().Add(2 * time.Second)
	for i, step := range steps {
		time.Sleep(time.Until(began.Add(time.Duration(*seconds*(i+1)) * time.Second / time.Duration(len(steps)+1))))
		f.Logf("step %d at %.1f s", i, time.Since(began).Seconds())
		step()
	}
	_ = send.Wait() // the report has its verdict
	f.run("%s --steps audit --out audit.gz", bench)
	out, _ := f.command("bench merge --json load.gz send.gz audit.gz").Output()
	var r load.Report
	f.must(json.Unmarshal(out, &r))
	var longest []int
	for _, second := range r.Timeline {
		longest = append(longest, int(second.MaxMs))
	}
	f.Logf("%.0f/s, p50 %.1f ms, p99 %.1f ms, worst miss share %.3f%%, %d failed, %d wrong, audit %+v; each second's longest wait in ms: %v",
		r.Overall.Rate, r.Overall.P50Ms, r.Overall.P99Ms, 100*r.WorstMissShare, r.Overall.Failed, r.Wrong, r.Audit, longest)
	if r.Overall.Failed > 0 || r.Wrong > 0 || r.LongestWaitMs > 50 || r.WorstMissShare >= 0.001 {
		f.Errorf("a request failed, was wrong or waited over 50 ms, or one in a thousand missed: %v %v", r.Failures, r.Wrongs)
	}
}
