//go:build linux && calm

// These need 32 cores, and nothing else on them: make storms-known.

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/workloads"
)

const (
	secret    = "5b1f0c7e9a3d48c2b6e07d91f4a8c3e5"
	usersFile = `users: [{name: tenant, role: admin, prefixes: [""], secret_file: secret}, {name: rival, role: admin, prefixes: [""], secret_file: secret}]`
)

// startLarge runs five replicas and four edges, and returns the edges' addresses.
func startLarge(t *testing.T) (addresses []string) {
	if runtime.GOMAXPROCS(0) < 32 {
		t.Skip("this needs 32 cores")
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"secret": secret, "users.yaml": usersFile} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	users := []string{"--users", filepath.Join(dir, "users.yaml")}
	cluster, err := local.Start(t.Context(), local.Config{
		Binary: localtest.PlainBinary(t), Dir: dir, Replicas: 5, Edges: 4, ServeFlags: users,
		EdgeFlags: append([]string{"--user", "tenant", "--secret-file", filepath.Join(dir, "secret")}, users...),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	for _, edge := range cluster.Edges {
		addresses = append(addresses, edge.Addr)
	}
	return addresses
}

// loadKeys returns what sends a workload as a user, once it has loaded a part of its keys.
func loadKeys(t *testing.T, addresses []string, user, name string, keyScale float64) workload.Config {
	spec, err := workloads.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	spec.Connections = 64
	spec.ScaleKeys(keyScale)
	config := workload.Config{
		Spec: spec, RunID: user, Addresses: addresses, User: user, Password: secret, Steps: workload.StepLoad, Tick: 500 * time.Microsecond,
	}
	if _, err := workload.Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	config.Steps = workload.StepSend
	return config
}

func sendFor(t *testing.T, config workload.Config, seconds, rate float64) *workload.Report {
	config.Spec.Phases = []workload.Phase{{Seconds: seconds, Rate: rate}}
	result, err := workload.Run(t.Context(), config)
	if err != nil {
		t.Error(err)
		return new(workload.Report)
	}
	return result.Report()
}

func TestATenantBesideAStormMissesLittleMoreThanAlone(t *testing.T) {
	edges := startLarge(t)
	tenant, rival := loadKeys(t, edges, "tenant", "metered", 0.05), loadKeys(t, edges, "rival", "metered", 0.05)
	tenant.Warmup = time.Second
	rival.Threads, rival.GiveUp, rival.Retries = 6, 100*time.Millisecond, 2
	alone := sendFor(t, tenant, 10, 50_000).Overall.MissShare
	stormed := make(chan *workload.Report)
	go func() {
		time.Sleep(2 * time.Second)
		stormed <- sendFor(t, rival, 8, 1_200_000)
	}()
	beside := sendFor(t, tenant, 10, 50_000).Overall.MissShare
	<-stormed
	knownbug.Expect(t, "K89", `^it missed \d\d?\.\d%`, func() error {
		if beside > alone+0.01 {
			return fmt.Errorf("it missed %.1f%%, and %.1f%% alone", 100*beside, 100*alone)
		}
		return nil
	})
}

// It shows in some runs only, so there are several.
func TestAccountsAtFullSpeedAreNeverRefused(t *testing.T) {
	config := loadKeys(t, startLarge(t), "tenant", "accounts", 1)
	config.Warmup = time.Second
	knownbug.Expect(t, "K90", `^\d+ commands were refused`, func() error {
		for run := range 4 {
			config.Spec.Seed++
			report := sendFor(t, config, 45, 300_000)
			t.Logf("%+v, with the failures %v", report.Overall, report.Failures)
			if refused := report.Failures["TRYAGAIN"]; refused > 0 {
				return fmt.Errorf("%d commands were refused in run %d", refused, run+1)
			}
		}
		return nil
	})
}
