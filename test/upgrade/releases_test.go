package upgrade

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

// A release is a binary, and what it says of itself.
type release struct {
	binary, version string
	newest          format.Number
}

// buildReleases returns this release and the next. Neither has the race detector, under
// which seven processes on two cores could not be asked to answer everything.
func buildReleases(t *testing.T) (this, next release) {
	scratch := t.TempDir()
	this = release{localtest.PlainBinary(t), "devel", format.Supported.Newest}
	next = release{filepath.Join(scratch, "tallyhouse"), "next", this.newest + 1}
	_, err := os.ReadFile("next.patch") // so that go test does not reuse a result when that changes
	must(t, err)
	overlay := strings.TrimSpace(mustRun(t, "go", "run", "../../internal/lab/mutants", "-next", scratch))
	mustRun(t, "go", "build", "-overlay", overlay, "-buildvcs=false", "-ldflags=-X main.version="+next.version, "-o", next.binary, "../../cmd/tallyhouse")
	return this, next
}

func run(command ...string) (output string, err error) {
	out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	return string(out), err
}

func mustRun(t *testing.T, command ...string) string {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", command, err, out, &complaints)
	}
	return string(out)
}

func mustFail(t *testing.T, saying string, command ...string) {
	t.Helper()
	if out, err := run(command...); err == nil || !strings.Contains(out, saying) {
		t.Fatalf("%v should fail with %q, and gave %v:\n%s", command[1:], saying, err, out)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(localtest.Timeout)
	for err := check(); err != nil; err = check() {
		if time.Sleep(20 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// cluster is what an operator does to a cluster, with the tools of the next release.
type cluster struct {
	*local.Cluster
	t     *testing.T
	tools release
}

// The deadline is long so that a crowded machine fails nothing: this is no test of speed.
// The small bounds make checkpoints, and fetched states, part of every step.
var (
	edgeFlags  = []string{"--deadline=5s"}
	serveFlags = []string{"--deadline=5s", "--max-disk=256MiB", "--max-memory=512MiB", "--checkpoint-every=256KiB"}
)

func startCluster(t *testing.T, founder, tools release, config local.Config) cluster {
	config.Binary, config.ServeFlags, config.EdgeFlags = founder.binary, serveFlags, edgeFlags
	return cluster{localtest.Start(t, config), t, tools}
}

func (c cluster) tool(args ...string) []string {
	return append(append([]string{c.tools.binary}, args...), "--http", strings.Join(c.HTTPAddrs(), ","))
}

func (c cluster) activation(f format.Number) []string { return c.tool("activate", fmt.Sprint(f)) }

// start starts a stopped process with a release, and waits as the runbook says.
func (c cluster) start(p *local.Process, r release) {
	c.t.Helper()
	p.Binary = r.binary
	must(c.t, p.Start())
	must(c.t, p.WaitReady(localtest.Context(c.t)))
	if p.Dir != "" {
		mustRun(c.t, c.tool("status", "--wait", localtest.Timeout.String())...)
	}
}

func (c cluster) view() status.View {
	view, _ := status.Client{}.Look(c.t.Context(), c.HTTPAddrs())
	return view
}

// awaitFormat waits until every replica says that a format is in force.
func (c cluster) awaitFormat(f format.Number) {
	c.t.Helper()
	eventually(c.t, func() error {
		for _, m := range c.view().Replicas {
			if m.Report == nil || m.Report.Format != f {
				return fmt.Errorf("replica %d is not in format %d: %+v", m.ID, f, m.Report)
			}
		}
		return nil
	})
}

// awaitStatus waits until the status command prints all these texts.
func (c cluster) awaitStatus(texts ...string) {
	c.t.Helper()
	eventually(c.t, func() error {
		out, _ := run(c.tool("status")...)
		for _, text := range texts {
			if !strings.Contains(out, text) {
				return fmt.Errorf("status does not say %q:\n%s", text, out)
			}
		}
		return nil
	})
}

// requireOneState has every replica merge one checkpoint, and compares their digests.
func (c cluster) requireOneState() {
	c.t.Helper()
	must(c.t, c.Replicas[0].Checkpoint(localtest.Context(c.t)))
	eventually(c.t, func() error {
		checkpoints := map[string]bool{}
		for _, p := range c.Replicas {
			s, _ := p.Status(c.t.Context())
			checkpoints[fmt.Sprint(s.CheckpointID, " ", s.CheckpointDigest)] = true
		}
		if len(checkpoints) > 1 {
			return fmt.Errorf("the replicas' checkpoints differ: %v", checkpoints)
		}
		return nil
	})
	// A replica that had diverged, or taken its folder for damaged, would have mended itself.
	for _, p := range c.Replicas {
		for _, sign := range []string{"STATE DIFFERS", "is damaged", "dropped a frame"} {
			if log, _ := os.ReadFile(p.LogPath); bytes.Contains(log, []byte(sign)) {
				c.t.Errorf("%s has logged %q", p.Name, sign)
			}
		}
	}
}

// requireExit starts a stopped replica with a release that must exit, and say why.
func (c cluster) requireExit(p *local.Process, r release, saying string) {
	c.t.Helper()
	p.Binary = r.binary
	must(c.t, p.Start())
	defer time.AfterFunc(localtest.Timeout, p.Kill).Stop()
	if err := p.Wait(); err == nil || !strings.Contains(p.LogTail(1), saying) {
		c.t.Fatalf("%s should have exited with %q, and gave: %v", p.Name, saying, err)
	}
}

// requireRefusal is requireExit, with no file changed.
func (c cluster) requireRefusal(p *local.Process, r release, saying string) {
	c.t.Helper()
	before := c.files(p)
	c.requireExit(p, r, saying)
	if !maps.Equal(before, c.files(p)) {
		c.t.Fatalf("%s has changed its folder", p.Name)
	}
}

func (c cluster) files(p *local.Process) map[string]string {
	files := map[string]string{}
	entries, _ := os.ReadDir(p.Dir)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(p.Dir, entry.Name()))
		if must(c.t, err); len(data) > 0 { // the lock is empty
			files[entry.Name()] = string(data)
		}
	}
	return files
}
