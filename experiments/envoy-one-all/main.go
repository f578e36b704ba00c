// Envoy-one-all measures Envoy calls of three descriptors on a local cluster,
// to compare two builds: see journal/25-envoy-charging.md. It reads /proc, so
// it runs on Linux only.
//
//	go run ./experiments/envoy-one-all -binary bin/tallyhouse [-shared]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

const (
	callers = 64
	length  = 5 * time.Second
	rules   = `{domain: d, descriptors: [{key: k, rate_limit: {unit: day, requests_per_unit: 4000000000}}]}`
)

var (
	binary = flag.String("binary", "bin/tallyhouse", "the build to measure")
	// This makes every call conflict. It is off so that the plain case shows; turn it on for a global limit. It made no
	// difference beyond the noise (journal/25).
	shared = flag.Bool("shared", false, "make one of the three descriptors the same on every call")
)

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "envoy-one-all"))
	defer os.RemoveAll(dir)
	must(0, os.WriteFile(filepath.Join(dir, "d.yaml"), []byte(rules), 0o600))
	cluster := must(local.Start(context.Background(), local.Config{
		Binary: *binary, Dir: dir, Replicas: 5, Edges: 1, Rules: dir,
		ServeFlags: []string{"--max-disk", "256MiB"}, Env: []string{"GOMAXPROCS=2"},
	}))
	defer cluster.Close()
	conn := must(grpc.NewClient(cluster.Edges[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials())))

	replicas, edge := cpu(cluster.Replicas), cpu(cluster.Edges)
	times := drive(rls.NewRateLimitServiceClient(conn))
	calls := time.Duration(len(times))
	fmt.Printf("%.0f calls/s, p50 %v, p99 %v; CPU a call: replicas %v, edge %v\n",
		float64(calls)/length.Seconds(), times[calls/2], times[calls*99/100],
		(cpu(cluster.Replicas)-replicas)/calls, (cpu(cluster.Edges)-edge)/calls)
}

// drive returns the calls' times, sorted.
func drive(client rls.RateLimitServiceClient) []time.Duration {
	var all sync.WaitGroup
	each, end := make([][]time.Duration, callers), time.Now().Add(length)
	for i := range each {
		all.Go(func() {
			for start := time.Now(); start.Before(end); start = time.Now() {
				must(client.ShouldRateLimit(context.Background(), request()))
				each[i] = append(each[i], time.Since(start).Round(10*time.Microsecond))
			}
		})
	}
	all.Wait()
	return slices.Sorted(slices.Values(slices.Concat(each...)))
}

func request() *rls.RateLimitRequest {
	r := &rls.RateLimitRequest{Domain: "d"}
	for i := range 3 {
		entry := &common.RateLimitDescriptor_Entry{Key: "k", Value: strconv.Itoa(rand.N(100_000))}
		if i == 0 && *shared {
			entry.Value = "everyone"
		}
		r.Descriptors = append(r.Descriptors, &common.RateLimitDescriptor{Entries: []*common.RateLimitDescriptor_Entry{entry}})
	}
	return r
}

func cpu(processes []*local.Process) (total time.Duration) {
	for _, p := range processes {
		fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID())))))
		ticks := must(strconv.Atoi(fields[13])) + must(strconv.Atoi(fields[14])) // user and system
		total += time.Duration(ticks) * 10 * time.Millisecond
	}
	return total
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
