//go:build linux

// Envoy-load measures what a ShouldRateLimit call costs an edge, and how many an
// edge can answer: see journal/63-a-cheaper-grpc-call.md.
//
// It starts a cluster with one edge, and calls it as Envoy does: a few HTTP/2
// connections with many streams each, Envoy's headers, and one to three
// descriptors on uneven keys. It fails if a verdict is wrong.
//
//	go build ./experiments/envoy-load
//	taskset -c 0-3 ./envoy-load -binary bin/tallyhouse -edge-cores 4-7 -rate 20000   # open loop
//	taskset -c 0-3 ./envoy-load -binary bin/tallyhouse -edge-cores 4-7 -depth 128    # closed loop
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

const (
	warmup = time.Second
	secret = "a secret for one run only"
	users  = `users:
- {name: edge, role: admin, secret_file: secret}
- {name: envoy, role: spend, prefixes: ["shop:"], secret_file: secret}`
)

var (
	binary      = flag.String("binary", "bin/tallyhouse", "the build to measure")
	rate        = flag.Int("rate", 20000, "calls a second, at random times")
	depth       = flag.Int("depth", 0, "close the loop: keep this many calls in flight on each connection")
	connections = flag.Int("connections", 8, "HTTP/2 connections; Envoy opens one for each of its workers")
	length      = flag.Duration("for", 5*time.Second, "how long to measure")
	timeout     = flag.Duration("timeout", 2*time.Second, "each call's deadline")
	// This is off so that the plain cost shows; turn it on to see what TLS and users add. The entry journal/63 has both; there is no
	// gain to measure.
	secure      = flag.Bool("secure", false, "turn on TLS and users everywhere")
	replicas    = flag.Int("replicas", 5, "replicas, which share this program's cores")
	edgeCores   = flag.String("edge-cores", "", "a list of cores for the edge, as taskset takes it")
	edgeThreads = flag.Int("edge-threads", 4, "the edge's --threads")
	profile     = flag.String("profile", "", "write the edge's CPU profile to this file")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	dir := must(os.MkdirTemp("", "envoy-load"))
	defer os.RemoveAll(dir)
	cluster, trust := startCluster(dir)
	defer cluster.Close()
	edge := cluster.Edges[0]

	from := time.Now().Add(warmup)
	callers := make([]*caller, *connections)
	var all sync.WaitGroup
	for i := range callers {
		callers[i] = dial(edge.GRPC, trust, uint64(i), from)
		all.Go(callers[i].run)
	}
	if *depth == 0 {
		all.Go(func() { offer(callers, from.Add(*length)) })
	}
	time.Sleep(time.Until(from))
	if *profile != "" {
		all.Go(func() { saveProfile(edge) })
	}
	edgeBefore, ownBefore := cpu(edge.PID()), cpu(os.Getpid())
	time.Sleep(*length)
	edgeCPU, ownCPU := cpu(edge.PID())-edgeBefore, cpu(os.Getpid())-ownBefore
	all.Wait()

	report(callers, edgeCPU, ownCPU)
	reportErrors(edge)
	return audit(callers)
}

// startCluster also returns what a client needs for TLS, or nil.
func startCluster(dir string) (*local.Cluster, *tls.Config) {
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	cluster := must(local.New(local.Config{
		Binary: *binary, Dir: dir, Replicas: *replicas, Edges: 1, Rules: filepath.Dir(write("rules/shop.yaml", rules())),
		ServeFlags: []string{"--max-disk", "256MiB", "--threads", "2"},
		EdgeFlags:  []string{"--threads", strconv.Itoa(*edgeThreads)},
	}))
	edge := cluster.Edges[0]
	var trust *tls.Config
	if *secure {
		authority := must(auth.OpenAuthority(dir))
		trust = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
		trust.RootCAs.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(dir, "ca.crt"))))
		edge.Flags = append(edge.Flags, "--user", "edge", "--secret-file", write("secret", secret))
		for _, p := range cluster.Processes() {
			files := must(authority.Issue(auth.Subject{Name: p.Name, Hosts: []string{"127.0.0.1"}, Replica: p != edge, Lifetime: time.Hour}))
			p.Flags = append(p.Flags, "--users", write("users.yaml", users), "--tls-cert", files.Cert, "--tls-key", files.Key, "--tls-ca", files.CA)
			p.Client = status.NewClient(trust.Clone())
			p.Client.Authorization = "Bearer edge:" + secret
		}
	}
	must(0, cluster.Start(context.Background()))
	if *edgeCores != "" {
		must(exec.Command("taskset", "-a", "-c", "-p", *edgeCores, strconv.Itoa(edge.PID())).Output())
	}
	return cluster, trust
}

func saveProfile(edge *local.Process) {
	path := fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds())
	response := must(edge.Client.Do(context.Background(), http.MethodGet, edge.HTTP, path))
	defer response.Close()
	must(0, os.WriteFile(*profile, must(io.ReadAll(response)), 0o600))
}

func report(callers []*caller, edgeCPU, ownCPU time.Duration) {
	var waits []time.Duration
	var failed int
	for _, c := range callers {
		waits, failed = append(waits, c.waits...), failed+c.failed
	}
	slices.Sort(waits)
	calls := len(waits)
	if calls == 0 {
		fmt.Println("no call was answered, and", failed, "failed")
		return
	}
	inTime, _ := slices.BinarySearch(waits, 20*time.Millisecond)
	each := func(total time.Duration) float64 { return total.Seconds() * 1e6 / float64(calls) }
	fmt.Printf("%.0f calls/s, p50 %.1f ms, p99 %.1f ms, %.2f%% missed 20 ms, %d failed; CPU a call: edge %.1f µs, generator %.1f µs\n",
		float64(calls)/length.Seconds(), waits[calls/2].Seconds()*1e3, waits[calls*99/100].Seconds()*1e3,
		100-100*float64(inTime)/float64(calls+failed), failed, each(edgeCPU), each(ownCPU))
}

// reportErrors prints the edge's own counts of the calls that it failed.
func reportErrors(edge *local.Process) {
	metrics := must(edge.Client.Do(context.Background(), http.MethodGet, edge.HTTP, "/metrics"))
	defer metrics.Close()
	for line := range strings.Lines(string(must(io.ReadAll(metrics)))) {
		if strings.HasPrefix(line, "tallyhouse_envoy_calls_total") && !strings.Contains(line, `"O`) { // OK or OVER_LIMIT
			fmt.Print(line)
		}
	}
}

func cpu(pid int) time.Duration {
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
	ticks := must(strconv.Atoi(fields[13])) + must(strconv.Atoi(fields[14])) // user and system
	return time.Duration(ticks) * 10 * time.Millisecond
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
