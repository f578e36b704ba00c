package server_test

import (
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func filesIn(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		must(t, err)
		files[entry.Name()] = string(data)
	}
	return files
}

// With peers to rebuild it from, a folder that passed for damaged would be erased.
func TestAFolderOfFormat1IsRefusedUntouched(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	p := c.Replicas[0]
	must(t, p.Wipe())
	label, err := os.ReadFile("testdata/format1.label")
	must(t, err)
	must(t, os.MkdirAll(p.Dir, 0o700))
	before := map[string]string{"LOCK": "", "label": string(label), "snapshot-a": "keys", "snapshot-catalog": "a", "log-draft": "records"}
	for name, data := range before {
		must(t, os.WriteFile(filepath.Join(p.Dir, name), []byte(data), 0o600))
	}

	const steps = "Take a backup with the release that wrote it, and restore that"
	refused(t, p, steps)
	out, err := exec.Command(p.Binary, "backup", filepath.Join(t.TempDir(), "salvaged"), "--salvage", p.Dir).CombinedOutput()
	if err == nil || !strings.Contains(string(out), steps) {
		t.Errorf("salvaging it gave %v: %s", err, out)
	}
	if after := filesIn(t, p.Dir); !maps.Equal(before, after) {
		t.Errorf("the folder has become %q", after)
	}
}

// sessionClient sends a numbered command again if a stall has made it late, as an edge would.
// It returns any other reply, and so also the refusal of a session that is full.
func sessionClient(t *testing.T, p *local.Process) func(command.Command) command.Reply {
	send := rawClient(t, p, "")
	return func(c command.Command) (reply command.Reply) {
		eventually(t, "a command is answered in time", func() bool {
			reply = send(c)[0]
			passing := []command.Code{command.CodeTryAgain, command.CodeLoading, command.CodeClusterDown, command.CodeUnknown}
			return !slices.Contains(passing, reply.Code()) || strings.Contains(string(reply), "sessions have overloaded their share")
		})
		return reply
	}
}

// The session's replies are several times what a replica queues for a peer.
//
//suite:cores 6
func TestALargeSessionReachesAReplacedDisk(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3, ServeFlags: []string{"--max-disk=1GiB", "--max-memory=512MiB"}})
	ctx, client := localtest.Context(t), connect(t, c.Replicas[0])
	eventually(t, "the window is made", func() bool { return client.Do(ctx, "TH.WINDOW", "acme:w", 1, 10, command.MaxPeriodMs).Err() == nil })
	session := command.NewSessionID(command.Time(time.Now().UnixNano()), 1)
	cmd := func(number uint64) command.Command {
		return inSession(session, number, 0, wrongTypes(command.Op{Kind: command.KindIncrBy, Key: []byte("acme:n"), N: 1}))
	}
	send, stored, numbers := sessionClient(t, c.Replicas[0]), 0, uint64(0)
	first := send(cmd(1))
	for reply := first; reply.Code() == 0; reply = send(cmd(numbers + 1)) {
		stored, numbers = stored+len(reply), numbers+1
	}
	if stored < 4<<20 {
		t.Fatalf("the session holds only %d bytes", stored)
	}

	// Their logs lose their first page, so only the saved state can fill the disk.
	for _, p := range c.Replicas[:2] {
		must(t, p.Checkpoint(ctx))
		must(t, p.Stop())
		log, err := os.OpenFile(filepath.Join(p.Dir, "log-0000000000000000"), os.O_WRONLY, 0)
		must(t, err)
		_, err = log.Write(make([]byte, 4<<10))
		must(t, errors.Join(err, log.Close()))
		must(t, p.Start())
		must(t, p.WaitReady(ctx))
	}
	replaced := c.Replicas[2]
	must(t, replaced.Wipe())
	must(t, c.Start(ctx))
	if statusOf(t, replaced).FetchedBytes == 0 {
		t.Error("it fetched no state")
	}
	if again := rawClient(t, replaced, "")(cmd(1))[0]; string(again) != string(first) || get(t, connect(t, replaced), "acme:n") != int64(numbers) {
		t.Errorf("a retry there ran again, or got %.100v", again)
	}
}

var operatorsFiles = map[string]string{"state-today.backup": "a", "state-catalog.saved": "b", "log-audit.txt": "c", "log-drafts": "d", "log-secrets": "e"}

func addFiles(t *testing.T, dir string, files map[string]string) {
	must(t, os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700))
	for name, data := range files {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(data), 0o600))
	}
}

func wantFiles(t *testing.T, dir string, files map[string]string) {
	t.Helper()
	for name, want := range files {
		if data, err := os.ReadFile(filepath.Join(dir, name)); err != nil || string(data) != want {
			t.Errorf("%s holds %q: %v", name, data, err)
		}
	}
}

func TestALoneReplicaOutlivesTheDeletionOfItsFiles(t *testing.T) {
	t.Parallel()
	p := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: append([]string{"--scrub-every=1h"}, smallBounds...)}).Replicas[0]
	ctx, c := localtest.Context(t), connect(t, p)
	must(t, c.Set(ctx, "saved", "a", 0).Err())
	must(t, p.Checkpoint(ctx))
	must(t, c.Set(ctx, "logged", "b", 0).Err())
	entries, err := os.ReadDir(p.Dir)
	must(t, err)
	for _, entry := range entries {
		if name := entry.Name(); name != "log-draft" && !strings.HasSuffix(name, ".new") { // those may be about to be renamed
			must(t, os.RemoveAll(filepath.Join(p.Dir, name)))
		}
	}
	must(t, p.Stop())
	must(t, p.Start())
	must(t, p.WaitReady(ctx))
	if c = connect(t, p); c.Get(ctx, "saved").Val()+c.Get(ctx, "logged").Val() != "ab" {
		t.Error("keys are gone")
	}
}

func TestALoneReplicaOutlivesTheDeletionOfItsFolderAndAKill(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere a deleted directory looks like one that was moved")
	}
	t.Parallel()
	p := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: append([]string{"--scrub-every=1h"}, smallBounds...)}).Replicas[0]
	ctx, c := localtest.Context(t), connect(t, p)
	must(t, c.Set(ctx, "saved", "a", 0).Err())
	must(t, p.Checkpoint(ctx))
	must(t, c.Set(ctx, "logged", "b", 0).Err())
	// The whole folder is to be gone before it misses a file. It may make one more before the signal comes.
	p.Freeze()
	for os.RemoveAll(p.Dir) != nil {
		must(t, ctx.Err())
	}
	p.Thaw()
	for _, err := os.Stat(filepath.Join(p.Dir, "label")); err != nil; _, err = os.Stat(filepath.Join(p.Dir, "label")) {
		must(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	must(t, p.WaitReady(ctx))
	must(t, connect(t, p).Set(ctx, "later", "c", 0).Err())
	p.Kill()
	must(t, p.Start())
	must(t, p.WaitReady(ctx))
	if c = connect(t, p); c.Get(ctx, "saved").Val()+c.Get(ctx, "logged").Val()+c.Get(ctx, "later").Val() != "abc" {
		t.Error("keys are gone")
	}
}

func TestSomebodyElsesFolderIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	p := startCluster(t, 3, 0).Replicas[0]
	must(t, p.Wipe())
	addFiles(t, p.Dir, operatorsFiles)
	refused(t, p, "the folder is not a replica's")
	wantFiles(t, p.Dir, operatorsFiles)

	for name := range operatorsFiles {
		must(t, os.Remove(filepath.Join(p.Dir, name)))
	}
	must(t, p.Start())
	must(t, p.WaitReady(localtest.Context(t)))
}

func TestSomebodyElsesLabelIsNotTakenForADamagedOne(t *testing.T) {
	t.Parallel()
	p, files := startCluster(t, 3, 0).Replicas[0], map[string]string{"label": "the photographs of May", "1.jpg": "a"}
	must(t, p.Wipe())
	addFiles(t, p.Dir, files)
	refused(t, p, "the folder is not a replica's")
	wantFiles(t, p.Dir, files)
}

func TestARebuildErasesOnlyTheReplicasOwnFiles(t *testing.T) {
	t.Parallel()
	p := startCluster(t, 3, 0).Replicas[0]
	must(t, p.Stop())
	addFiles(t, p.Dir, operatorsFiles)
	must(t, os.Truncate(filepath.Join(p.Dir, "log-secret"), 1))
	must(t, p.Start())
	must(t, p.WaitReady(localtest.Context(t)))
	wantFiles(t, p.Dir, operatorsFiles)
}
