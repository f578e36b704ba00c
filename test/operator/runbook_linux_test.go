package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// stepsWith returns the runbook's block of commands that has a text.
func stepsWith(t *testing.T, text string) string {
	page, err := os.ReadFile("../../docs/operating/runbook.md")
	must(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if strings.Contains(block[1], text) {
			return block[1]
		}
	}
	t.Fatalf("the runbook has no steps with %q", text)
	return ""
}

// machines are those of the runbook, with a replica each.
type machines struct {
	*local.Cluster
	t *testing.T
}

func lastBackupOn(p *local.Process) string { return p.Dir + ".last.backup" }

func settingsOn(p *local.Process) string { return p.LogPath + ".yaml" }
func programOn(p *local.Process) string  { return p.LogPath + ".program" }
func downloadOn(p *local.Process) string { return p.LogPath + ".download" }

// run has the machine's paths stand for the runbook's, and does what systemctl is told.
// It leaves out sync, which would flush a file system that other tests are using.
func (m machines) run(p *local.Process, steps string) (string, error) {
	config := fmt.Sprintf("id: %d\npeers: [%s]\ndata: %s\n", slices.Index(m.Replicas, p), strings.ReplaceAll(m.List(local.Peer), ",", ", "), p.Dir)
	if !exists(settingsOn(p)) {
		must(m.t, os.WriteFile(settingsOn(p), []byte(config), 0o600))
	}
	stop := ":"
	if p.Running() {
		stop = fmt.Sprintf("kill %d; while kill -0 %[1]d 2>/dev/null; do sleep 0.02; done", p.PID())
	}
	standIns := fmt.Sprintf(`systemctl() { if [ $1 != start ]; then %s; echo STOPPED; fi; if [ $1 != stop ]; then echo STARTED; fi; }; chown() { :; }; sync() { :; }; tallyhouse() { %q "$@"; }`, stop, p.Binary)
	paths := strings.NewReplacer("/var/lib/tallyhouse", p.Dir, "/etc/tallyhouse/replica.yaml", settingsOn(p), "/var/tmp/last.backup", lastBackupOn(p),
		"/var/tmp/tallyhouse", downloadOn(p), "/usr/local/bin/tallyhouse", programOn(p))
	running := p.Running()
	out, err := run("bash", "-c", standIns+"\n"+paths.Replace(steps))
	if running && strings.Contains(out, "STOPPED") {
		must(m.t, p.Wait())
	}
	if strings.Contains(out, "STARTED") {
		must(m.t, p.Start())
	}
	return out, err
}

func (m machines) mustRun(p *local.Process, steps string) string {
	m.t.Helper()
	out, err := m.run(p, steps)
	if err != nil {
		m.t.Fatalf("on %s:\n%s\n%v: %s", p.Name, steps, err, out)
	}
	return out
}

// runEverywhere runs the steps as written on the first machine. On the second they first fail for want of
// their file. On the third they first break off after their first command, then after their second, and so on.
func (m machines) runEverywhere(steps, file string) {
	if _, err := m.run(m.Replicas[1], strings.ReplaceAll(steps, "last.backup", "last.backup.missing")); err == nil || m.Replicas[1].Running() {
		m.t.Fatal("the steps went on without their file")
	}
	data, err := os.ReadFile(file)
	must(m.t, err)
	for _, p := range m.Replicas {
		must(m.t, os.WriteFile(lastBackupOn(p), data, 0o600))
	}
	m.mustRun(m.Replicas[0], steps)
	m.mustRun(m.Replicas[1], steps)
	commands := strings.Split(steps, "&&")
	for last := range commands {
		out, err := m.run(m.Replicas[2], strings.Join(commands[:last+1], "&&"))
		if strings.Contains(out, "only a follower can be promoted") { // the runbook says to go on with the next
			out, err = m.run(m.Replicas[2], strings.Join(commands[1:last+1], "&&"))
		}
		if err != nil {
			m.t.Fatalf("up to %s: %v: %s", commands[last], err, out)
		}
	}
	m.awaitHealth()
}

func (m machines) awaitHealth() {
	tallyhouse(m.t, "status", "--wait", localtest.Timeout.String(), "--http", m.List(local.HTTP))
}

// setForGood returns once the log of each of the processes has the value, as settled.
func setForGood(t *testing.T, voter *local.Process, value string, processes ...*local.Process) {
	set(t, voter, "budget", value)
	now, err := voter.Status(t.Context())
	must(t, err)
	for _, p := range processes {
		eventually(t, p.Name+" has settled it", func() bool {
			s, _ := p.Status(t.Context())
			set(t, voter, "later", "1")
			return s.Base > now.Base+4
		})
		mark := "settled-" + value + "-at-" + p.Name
		set(t, voter, mark, "1")
		eventually(t, p.Name+" has logged that", func() bool { _, err := run("grep", "-rqF", mark, p.Dir); return err == nil })
	}
}

func TestTheRunbooksRestore(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	m, file := machines{localtest.Start(t, small(t, 3)), t}, filepath.Join(t.TempDir(), "backup")
	set(t, m.Replicas[0], "budget", "900")
	tallyhouse(t, "backup", file, "--http", m.List(local.HTTP))
	setForGood(t, m.Replicas[0], "300", m.Replicas...)
	must(t, m.Stop())

	m.runEverywhere(stepsWith(t, "tallyhouse restore "), file)
	for _, p := range m.Replicas {
		requireValue(t, p, "budget", "900")
		kept, _ := filepath.Glob(p.Dir + ".old.*")
		if !slices.ContainsFunc(kept, func(dir string) bool {
			_, err := run(p.Binary, "backup", file, "--salvage", dir)
			return err == nil && strings.Contains(tallyhouse(t, "export", file), "budget,counter,300")
		}) {
			t.Errorf("none of %v has what came after the backup", kept)
		}
	}
}

func TestTheRunbookForALostMajority(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	m := machines{localtest.Start(t, small(t, 3)), t}
	survivor := m.Replicas[2]
	setForGood(t, m.Replicas[0], "300", survivor)
	must(t, m.Replicas[0].Wipe())
	must(t, m.Replicas[1].Wipe())

	m.mustRun(survivor, stepsWith(t, "every edge that is still there"))
	m.mustRun(survivor, stepsWith(t, "on each survivor"))
	m.runEverywhere(stepsWith(t, "tallyhouse restore "), lastBackupOn(survivor))
	requireValue(t, m.Replicas[0], "budget", "300")

	m.mustRun(survivor, stepsWith(t, "-mindepth 1 -delete"))
	m.awaitHealth()
	requireValue(t, survivor, "budget", "300")
}

func TestTheRunbookForALostRegion(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	old, m := localtest.Start(t, small(t, 1)), machines{localtest.New(t, small(t, 3)), t}
	followers := addFollowers(t, old, 3)
	setForGood(t, old.Replicas[0], "300", followers...)
	old.Kill()

	var newest newestFile
	for id, p := range m.Replicas {
		must(t, p.Wipe())
		must(t, os.Rename(followers[id].Dir, p.Dir))
		newest.consider(lastBackupOn(p), m.mustRun(p, stepsWith(t, "on every follower; keep the file")))
	}
	m.runEverywhere(stepsWith(t, "tallyhouse promote "), newest.path)
	requireValue(t, m.Replicas[2], "budget", "300")

	must(t, old.Replicas[0].Start())
	eventually(t, "the old cluster stops", func() bool { return !old.Replicas[0].Running() })
	if log := old.Replicas[0].LogTail(1); !strings.Contains(log, "have been promoted") {
		t.Error(log)
	}

	setForGood(t, m.Replicas[0], "200", m.Replicas[0])
	must(t, m.Stop())
	if out, err := m.run(m.Replicas[0], stepsWith(t, "tallyhouse promote ")); err == nil {
		t.Errorf("a folder that has served was promoted again: %s", out)
	}
}

// newestFile is the one with the highest checkpoint.
type newestFile struct {
	path       string
	checkpoint int
}

func (n *newestFile) consider(path, said string) {
	var checkpoint int
	_, rest, _ := strings.Cut(said, " holds checkpoint ")
	if fmt.Sscan(rest, &checkpoint); checkpoint > n.checkpoint {
		*n = newestFile{path, checkpoint}
	}
}

func TestADrillsCopyDoesNotSpeakForTheClusterInItsSettings(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	original, backup := localtest.Start(t, small(t, 3)).List(local.HTTP), filepath.Join(t.TempDir(), "backup")
	tallyhouse(t, "backup", backup, "--http", original)
	for _, size := range []int{1, 3} { // one of three cannot learn its cluster's name
		config, ctx := small(t, size), localtest.Context(t)
		config.Backup, config.ServeFlags = backup, append(config.ServeFlags, "--replicas-http", original)
		copied := localtest.New(t, config).Replicas[0]
		if err := copied.Start(); err != nil {
			t.Fatal(err)
		}
		for s, err := copied.Status(ctx); ctx.Err() == nil && (err != nil || size == 1 && s.Cluster == ""); s, err = copied.Status(ctx) {
			time.Sleep(10 * time.Millisecond)
		}
		for _, tool := range [][]string{{"status"}, {"activate", "10"}} {
			if out, err := run(copied.Binary, append(tool, "--http", copied.HTTP)...); err == nil || !strings.Contains(out, "lists another cluster") {
				t.Errorf("at one of %d, %v ended with %v: %s", size, tool, err, out)
			}
		}
	}
}
