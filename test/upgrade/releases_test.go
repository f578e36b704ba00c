package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// A release is a binary, what it says of itself, and a program with its Go client.
type release struct {
	binary, version string
	newest          format.Number
	goClient        string
}

// thisRelease has no race detector, under which so many processes on two cores could not be asked to answer everything.
func thisRelease(t *testing.T) release {
	return release{binary: localtest.PlainBinary(t), version: "devel", newest: format.Supported.Newest}
}

// buildReleases returns an earlier release, and this one.
func buildReleases(t *testing.T, earlier localtest.Release) (previous, this release) {
	source := earlier.Source(t)
	must(t, os.CopyFS(filepath.Join(source.Dir, "upgrade-goclient"), os.DirFS("goclient")))
	previous = release{source.Build(t, "./cmd/tallyhouse"), earlier.Version, earlier.Newest, source.Build(t, "./upgrade-goclient")}
	this = thisRelease(t)
	this.goClient = filepath.Join(t.TempDir(), "goclient")
	mustRun(t, "go", "build", "-buildvcs=false", "-o", this.goClient, "./goclient")
	return previous, this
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

// cluster is what an operator does to a cluster, with the tools of this release.
type cluster struct {
	*local.Cluster
	t *testing.T
	// login is the flags with which a tool or an edge says who it is.
	login []string
}

// The deadline is long so that a crowded machine fails nothing: this is no test of speed.
// The small bounds make checkpoints, and fetched states, part of every step.
var (
	edgeFlags  = []string{"--deadline=5s"}
	serveFlags = []string{"--deadline=5s", "--max-disk=256MiB", "--max-memory=512MiB", "--checkpoint-every=256KiB"}
)

// Everybody is this one user, since tenants need a users file.
const user, secret = "ops", "0123456789abcdef"

var admin = status.Client{Authorization: "Bearer " + user + ":" + secret}

// newCluster founds a cluster with a release, and starts nothing.
func newCluster(t *testing.T, founder release, config local.Config) cluster {
	users := fmt.Sprintf("users:\n  - {name: %s, role: admin, secret_file: secret}\n", user)
	users += "tenants:\n  - {name: roomy, prefixes: ['roomy:'], share: 16MiB}\n"
	users += "  - {name: tight, prefixes: ['load:tight:'], share: 2KiB}\n" // as in testdata/make.sh
	routes := []string{"edge-0", "edge-1", "go-devel"}
	for _, earlier := range localtest.Releases {
		routes = append(routes, "go-"+earlier.Version)
	}
	for _, via := range routes {
		users += fmt.Sprintf("  - {name: %s, prefixes: ['shares:%[1]s:'], share: %dB}\n", via, tightShareBytes)
	}
	usersFile := filepath.Join(t.TempDir(), "users.yaml")
	secretFile := filepath.Join(filepath.Dir(usersFile), "secret")
	must(t, errors.Join(os.WriteFile(usersFile, []byte(users), 0o600), os.WriteFile(secretFile, []byte(secret), 0o600)))

	login, require := []string{"--user", user, "--secret-file", secretFile}, []string{"--users", usersFile}
	config.Binary, config.EdgeFlags = founder.binary, slices.Concat(edgeFlags, require, login)
	config.ServeFlags = slices.Concat(serveFlags, require, config.ServeFlags)
	c := cluster{localtest.New(t, config), t, login}
	for _, p := range c.Processes() {
		p.Client = admin
	}
	return c
}

func startCluster(t *testing.T, founder release, config local.Config) cluster {
	c := newCluster(t, founder, config)
	must(t, c.Start(localtest.Context(t)))
	return c
}

func (c cluster) tool(args ...string) []string {
	return slices.Concat([]string{localtest.PlainBinary(c.t)}, args, c.login, []string{"--http", strings.Join(c.HTTPAddrs(), ",")})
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
	view, _ := admin.Look(c.t.Context(), c.HTTPAddrs())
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

// requireOneState waits until every replica has merged the same new checkpoint, and compares their digests.
func (c cluster) requireOneState() {
	c.t.Helper()
	eventually(c.t, func() error {
		must(c.t, c.Replicas[0].Checkpoint(localtest.Context(c.t)))
		first, err := c.Replicas[0].Status(c.t.Context())
		for _, p := range c.Replicas[1:] {
			var s replica.Status
			if eventually(c.t, func() (err error) {
				if s, err = p.Status(c.t.Context()); err == nil && s.CheckpointActive && s.CheckpointID < first.CheckpointID {
					err = fmt.Errorf("%s is still merging", p.Name)
				}
				return err
			}); err != nil || s.CheckpointID != first.CheckpointID {
				return fmt.Errorf("%s has checkpoint %d, and the first replica has %d (%v)", p.Name, s.CheckpointID, first.CheckpointID, err)
			}
			if s.CheckpointDigest != first.CheckpointDigest {
				c.t.Fatalf("checkpoint %d has the digest %v at %s, and %v at the first replica", s.CheckpointID, s.CheckpointDigest, p.Name, first.CheckpointDigest)
			}
		}
		return err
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
