package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func inOldFormats(t *testing.T, test func(*testing.T, format.Number)) {
	for f := format.Supported.Oldest; f < format.Supported.Served; f++ {
		t.Run(fmt.Sprint("format ", f), func(t *testing.T) { test(t, f) })
	}
}

// The wrong answers of formats 7 to 9 all need a command to be taken in them.
func TestNoCommandIsTakenInAnOldFormat(t *testing.T) {
	this := thisRelease(t)
	inOldFormats(t, func(t *testing.T, f format.Number) {
		c := onKilledFolders(t, this, f)
		c.startAndRecover(f)
		c.awaitStatus("unavailable", "5 of 5 replicas voting", fmt.Sprintf(`"tallyhouse activate %d"`, this.newest))
		for _, p := range c.Replicas {
			requireOldFormat(t, p)
		}
		mustFail(t, "no split begins below format 10", c.tool("split", "--check", "--watch=100ms")...)
		for next := f + 1; next < format.Supported.Served; next++ {
			mustFail(t, fmt.Sprint("no command is taken in format ", next), c.activation(next)...)
		}
		c.requireExport(f)
	})
}

func requireOldFormat(t *testing.T, p *local.Process) {
	t.Helper()
	for _, line := range []string{
		"GET tail:counter", "SET tail:budget 1", "TH.ADD tail:counter 1", "TH.HOLD call 1000 DEBIT tail:budget 1", "HSET tail:hash a 2",
		"EVAL return(redis.call('INCR',KEYS[1])) 1 tail:counter", "DBSIZE", "SCAN 0", "TH.LIST HOLDS tail: 0", "TH.EVENTS 0", "FLUSHALL",
	} {
		if reply, err := send(connect(t, p), strings.Fields(line)); !strings.Contains(fmt.Sprint(err), "old_format") {
			t.Errorf("at %s, %s gave %v (%v)", p.Name, line, reply, err)
		}
	}
	answer, err := http.Get("http://" + p.HTTP + "/readyz")
	must(t, err)
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(text), "old_format") {
		t.Errorf("%s is ready with %d: %s", p.Name, answer.StatusCode, text)
	}
}

func TestAMajorityLeavesAnOldFormatAndTheOthersFollow(t *testing.T) {
	this := thisRelease(t)
	inOldFormats(t, func(t *testing.T, f format.Number) {
		c := onKilledFolders(t, this, f)
		c.startAndRecover(f) // after a reboot, no bare majority trusts its disks
		for _, p := range c.Replicas[:2] {
			p.Kill()
		}
		c.awaitStatus("3 of 5 replicas voting; nothing is answered until")
		mustRun(t, c.activation(this.newest)...)
		must(t, c.Replicas[4].WaitReady(localtest.Context(t)))
		if got, err := send(connect(t, c.Replicas[4]), []string{"GET", "everywhere"}); got != "3" {
			t.Errorf("the majority gave %v (%v)", got, err)
		}
		must(t, c.Start(localtest.Context(t)))
		c.awaitFormat(this.newest)
		c.requireAllOf(f)
	})
}

// It follows the advice that it is given: the previous release goes back on the folder, and activates its own format.
func TestAReplicaInAnOldFormatDoesNotRunBesideThePreviousRelease(t *testing.T) {
	longtest.Mark(t)
	previous, this := buildReleases(t, localtest.Previous())
	inOldFormats(t, func(t *testing.T, f format.Number) {
		c := onKilledFolders(t, previous, f)
		c.startUntil(f, previous)
		p := c.Replicas[2]
		must(t, p.Stop())
		c.requireExit(p, this, "run 'tallyhouse activate 10', or stop every replica")
		p.Binary = previous.binary
		c.startUntil(f, previous)
		c.awaitStatus("5 of 5 replicas voting")
		mustRun(t, c.activation(previous.newest)...)
		c.awaitFormat(previous.newest)
		must(t, p.Stop())
		c.start(p, this)
		c.requireAllOf(f)
	})
}

func TestNoRestoreKeepsAFormatInWhichNobodyIsServed(t *testing.T) {
	this := thisRelease(t)
	c := newCluster(t, this, local.Config{Replicas: 1})
	p := c.Replicas[0]
	must(t, p.Wipe())
	mustRun(t, this.binary, "restore", "--whole-store", unpackBackup(t, format.Eight), "--keep-format", "--id=0", "--peers", p.Peer, "--data", p.Dir)
	c.start(p, this)
	c.awaitFormat(format.Ten)
	c.requireReplies(format.Eight)
}

func TestAnEdgeUsesNoReplicaThatServesAnOldFormat(t *testing.T) {
	longtest.Mark(t)
	previous, this := buildReleases(t, localtest.Previous())
	c := newCluster(t, previous, local.Config{Replicas: 1, Edges: 1})
	p, edge := c.Replicas[0], c.Edges[0]
	must(t, p.Wipe())
	mustRun(t, previous.binary, "restore", unpackBackup(t, format.Nine), "--keep-format", "--id=0", "--peers", p.Peer, "--data", p.Dir)
	c.start(p, previous)
	edge.Binary = this.binary
	must(t, edge.Start())
	awaitLog(t, edge, "it runs an earlier release in format 9")
	if reply, err := send(connect(t, edge), []string{"INCR", "everywhere"}); err == nil {
		t.Errorf("the edge gave %v", reply)
	}
	mustRun(t, c.activation(previous.newest)...)
	must(t, edge.WaitReady(localtest.Context(t)))
	if reply, err := send(connect(t, edge), []string{"GET", "everywhere"}); reply != "3" {
		t.Errorf("after the activation the edge gave %v (%v)", reply, err)
	}
}

func awaitLog(t *testing.T, p *local.Process, text string) {
	t.Helper()
	eventually(t, func() error {
		if log, _ := os.ReadFile(p.LogPath); !strings.Contains(string(log), text) {
			return fmt.Errorf("%s has not logged %q", p.Name, text)
		}
		return nil
	})
}
