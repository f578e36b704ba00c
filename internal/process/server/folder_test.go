package server_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// refused requires the process to end by itself, with an error that says why.
func refused(t *testing.T, p *local.Process, reason string) {
	t.Helper()
	must(t, p.Start())
	eventually(t, p.Name+" gives up", func() bool { return !p.Running() })
	if p.Wait() == nil || !strings.Contains(p.LogTail(1), reason) {
		t.Errorf("%s should fail with %q; it ended with %q", p.Name, reason, p.LogTail(1))
	}
}

func TestAMachineIsReplacedAtANewAddress(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 5, 0)
	l := startLedger(t, c.Replicas[:4]...)
	l.awaitAnswers()
	replacement := c.Replicas[4]
	must(t, replacement.Wipe())

	// Once the others have cut their history, only a snapshot can fill it.
	l.awaitAnswers()
	for _, p := range c.Replicas[:4] {
		must(t, p.Checkpoint(localtest.Context(t)))
	}

	must(t, c.Move(4))
	for _, p := range c.Replicas[:4] {
		must(t, p.Stop())
		must(t, p.Start())
		must(t, p.WaitReady(localtest.Context(t)))
	}
	must(t, c.Start(localtest.Context(t)))

	// Now there is no majority without it.
	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	l.awaitAnswers()
	l.audit(c.Replicas[2:]...)
}

func TestAnotherClustersFolderIsRefused(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	ours, theirs := startCluster(t, 3, 0), startCluster(t, 3, 0)
	set(t, connect(t, ours.Replicas[2]), "budget", 1)
	set(t, connect(t, theirs.Replicas[2]), "budget", 2)
	must(t, theirs.Stop())

	confused := ours.Replicas[2]
	confused.Kill()
	confused.Dir = theirs.Replicas[2].Dir
	refused(t, confused, "cluster")
	if got := get(t, connect(t, ours.Replicas[0]), "budget"); got != 1 {
		t.Errorf("our budget became %d", got)
	}

	// Their folder is unharmed: it still makes a majority with one other.
	must(t, theirs.Replicas[0].Start())
	must(t, theirs.Replicas[2].Start())
	if got := get(t, connect(t, theirs.Replicas[2]), "budget"); got != 2 {
		t.Errorf("their budget became %d", got)
	}
}

func TestAFolderBelongsToOneReplica(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 3, ServeFlags: smallBounds})
	owner, other := c.Replicas[0], c.Replicas[1]

	again := exec.Command(owner.Binary, "init", "--id=0", "--peers=a:1,b:1,c:1", "--data", owner.Dir)
	if out, err := again.CombinedOutput(); err == nil {
		t.Errorf("init formatted a folder twice: %s", out)
	}

	other.Dir = owner.Dir
	refused(t, other, "replica 0")

	must(t, owner.Start())
	eventually(t, "the owner is up", func() bool { _, err := owner.Status(t.Context()); return err == nil })
	refused(t, other, "in use")
}

func TestEmptyFoldersNeverFoundACluster(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	set(t, connect(t, c.Replicas[0]), "budget", 1)
	c.Kill()
	for _, p := range c.Replicas {
		must(t, os.RemoveAll(p.Dir))
		must(t, p.Start())
	}
	// Well past the wait after which a replica would vote from its disk.
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, p := range c.Replicas {
			client := connect(t, p)
			if err := client.Incr(t.Context(), "budget").Err(); err == nil || !certainlyDidNotRun(err) {
				t.Fatalf("%s took a command with every disk empty: %v", p.Name, err)
			}
			client.Close()
		}
	}
	if info := connect(t, c.Replicas[0]).InfoMap(t.Context()).Item("Tallyhouse", "role"); info != "catching_up" {
		t.Errorf("INFO gives the role %q", info)
	}
}
