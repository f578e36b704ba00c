package main

import (
	"bytes"
	"go/build"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/episodes"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
)

// shortRound judges answers and not speed, so that a crowded machine cannot fail it. Nothing
// in its groups ends by time, and whatever has to happen may take minutes.
func shortRound(t *testing.T, secure bool, chosen string) round {
	longtest.Mark(t)
	if runtime.GOOS != "linux" {
		t.Skip("this needs Linux")
	}
	return round{
		cluster: cluster.Config{
			Binary: buildStore(t), Port: 7400, MaxDisk: 64, MaxMemory: 256, Secure: secure,
			Flags: []string{"--checkpoint-every=1MiB"}, Patience: 2 * time.Minute,
		},
		load:     load.Config{Tolerance: 20 * time.Minute, Rest: 10 * time.Millisecond},
		episodes: choose(chosen, secure),
		seed:     1,
		failFast: true,
	}
}

func buildStore(t *testing.T) string {
	// Go's cache of test results does not notice what another program reads, so we look at the sources too.
	for _, tree := range []string{"../../cmd", "../../internal"} {
		filepath.Walk(tree, func(_ string, _ os.FileInfo, err error) error { return err })
	}
	binary := filepath.Join(t.TempDir(), "tallyhouse")
	if out, err := exec.Command("go", "build", "-tags", "testhooks", "-buildvcs=false", "-o", binary, "../../cmd/tallyhouse").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

func keptOnFailure(t *testing.T) string {
	dir, err := os.MkdirTemp("", "outside")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs and the folders are in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

func report(l *ledger.Ledger) string {
	var text bytes.Buffer
	l.Report(&text, 3)
	return text.String()
}

func TestAShortRound(t *testing.T) {
	r := shortRound(t, true, "^(kill-all|cut|bare-majorities|lost-replies|wipe|old-disk-after-reboots|lost-tail|restore-on-one|members-power-cut)$")
	l := ledger.New(t.Output())
	if err := r.play(keptOnFailure(t), l); err != nil {
		t.Fatal(err)
	}
	if len(l.Broken()) > 0 || l.Counted("episodes") != 9 {
		t.Fatal(report(l))
	}
	if l.Counted("groups held") <= l.Counted("groups undecided") { // the tallies alone would count for P7
		t.Errorf("the search decided too few groups:\n%s", report(l))
	}
	if l.Counted("looks at a replica that had run lanes") == 0 {
		t.Errorf("no replica divided its commands among threads:\n%s", report(l))
	}
	for _, promise := range []int{1, 2, 3, 7, 35, 47, 48, 65, 67, 86, 130, 195, 196, 197, 198, 199, 200} {
		if l.Checks(promise) == 0 {
			t.Errorf("P%d was not checked:\n%s", promise, report(l))
		}
	}
}

func TestPipelinesKeepTheirOrderThroughHedges(t *testing.T) {
	r, l := shortRound(t, false, "^overtaken-copies$"), ledger.New(t.Output())
	if err := r.play(keptOnFailure(t), l); err != nil {
		t.Fatal(err)
	}
	if len(l.Broken()) > 0 || l.Counted("replies of deep pipelines judged") < 1000 {
		t.Error(report(l))
	}
}

func TestARoundThatUpgradesThePreviousRelease(t *testing.T) {
	r, l := shortRound(t, false, "^(kill-all|cut|wipe)$"), ledger.New(t.Output())
	r.cluster.OtherRelease = r.cluster.Binary
	r.cluster.Binary = localtest.Previous().Source(t).Build(t, "./cmd/tallyhouse", "-tags", "testhooks")
	if err := r.play(keptOnFailure(t), l); err != nil {
		t.Fatal(err)
	}
	if len(l.Broken()) > 0 || l.Counted("episodes") != 7 || l.Checks(72) == 0 {
		t.Error(report(l))
	}
}

func TestARoundWithGroups(t *testing.T) {
	r, l := shortRound(t, false, ""), ledger.New(t.Output())
	r.withGroups = true
	if err := r.play(keptOnFailure(t), l); err != nil {
		t.Fatal(err)
	}
	if len(l.Broken()) > 0 || l.Counted("episodes") != 3 || slices.ContainsFunc([]int{7, 25, 125, 140, 141, 151, 195, 196}, func(promise int) bool { return l.Checks(promise) == 0 }) {
		t.Error(report(l))
	}
}

// No store survives old copies of all its disks, so this shows that a real loss reaches the verdict.
func TestALossIsCaught(t *testing.T) {
	r := shortRound(t, false, "")
	l := ledger.New(io.Discard)
	c := cluster.Found(r.cluster, t.TempDir(), l)
	defer c.Close()
	ld, err := load.Start(r.load, c, l)
	if err != nil {
		t.Fatal(err)
	}
	stage := episodes.NewStage(c, ld, l, r.seed)
	stage.Heal()
	c.Kill(cluster.Everybody...)
	for _, id := range cluster.Replicas {
		c.CopyDisk(id)
	}
	stage.Heal()
	for len(ld.DeepPipeline(0, 1000)) > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	ld.Stop()
	c.Reboot(cluster.Everybody...)
	c.PutCopyBack(cluster.Replicas...)
	c.Start(cluster.Replicas...)
	if len(l.Broken()) > 0 {
		t.Fatalf("before the loss:\n%s", report(l))
	}
	ld.ReadBack()
	if !slices.Contains(l.Broken(), 1) {
		t.Errorf("after the loss:\n%s", report(l))
	}
}

// A mistake that the store and its checker had in common would go unseen. The Go client is
// imported only to be checked. The launcher and the proxy judge nothing, and are held to the same rule, as is the judge of accounts.
func TestItSharesNoCodeWithTheStore(t *testing.T) {
	const module = "github.com/tallyhouse/tallyhouse/"
	files, _ := filepath.Glob("*/*.go")
	shared := []string{"internal/lab/launch", "internal/lab/proxy"}
	const accounts = "internal/lab/accountcheck"
	dirs := []string{".", "../../" + shared[0], "../../" + shared[1], "../../" + accounts, "../../" + accounts + "/traffic"}
	for _, file := range files {
		dirs = append(dirs, filepath.Dir(file))
	}
	for _, dir := range dirs {
		pkg, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range pkg.Imports {
			ours, isOurs := strings.CutPrefix(path, module)
			allowed := strings.HasPrefix(ours, "test/outside/") || strings.HasPrefix(ours, accounts) ||
				ours == "client" && (pkg.Name == "load" || pkg.Name == "traffic") || slices.Contains(shared, ours) && pkg.Name == "cluster"
			if isOurs && !allowed {
				t.Fatalf("package %s imports %s", pkg.Name, ours)
			}
		}
	}
}
