package backup_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/durable"
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// setForGood returns once the replica's log knows that the key is settled, which takes some later writes.
func setForGood(t *testing.T, p *local.Process, key string, life time.Duration) {
	ctx, client := localtest.Context(t), connect(t, p)
	must(t, client.Set(ctx, key, 1, life).Err())
	base := func() uint64 {
		s, err := p.Client.Replica(ctx, p.HTTP)
		must(t, err)
		return s.Base
	}
	for answered := base(); base() < answered+4; {
		must(t, client.Incr(ctx, "later").Err())
	}
}

func exportsKey(t *testing.T, path, key string) bool {
	return bytes.Contains(tallyhouse(t, "export", path), []byte(key+",counter,1,"))
}

func TestASalvageOfAFolderThatHasNeverServedReplacesNoFile(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	p, fresh := c.Replicas[0], filepath.Join(t.TempDir(), "salvaged")
	setForGood(t, p, "saved", 0)
	path, _ := save(t, p)
	before, err := os.ReadFile(path)
	must(t, err)
	must(t, p.Wipe())
	tallyhouse(t, "restore", "--whole-store", path, "--id=0", "--peers", p.Peer, "--data", p.Dir)
	said, err := exec.Command(localtest.Binary(t), "backup", path, "--salvage", p.Dir).CombinedOutput()
	if after, _ := os.ReadFile(path); err == nil || !bytes.Equal(after, before) {
		t.Errorf("the file was replaced: %s", said)
	}
	if tallyhouse(t, "backup", fresh, "--salvage", p.Dir); !exportsKey(t, fresh, "saved") {
		t.Error("a salvage to a new file lacks the key")
	}

	must(t, c.Start(localtest.Context(t)))
	setForGood(t, p, "served", 0)
	c.Kill()
	if tallyhouse(t, "backup", path, "--salvage", p.Dir); !exportsKey(t, path, "served") {
		t.Error("once it has served, a salvage lacks what it was given")
	}
}

func TestASalvageNeedsNoLabelToReplayTheLog(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := localtest.Start(t, local.Config{Replicas: replicas, ServeFlags: smallBounds})
		p, path := c.Replicas[replicas-1], filepath.Join(t.TempDir(), "salvaged")
		if replicas > 1 { // the other log goes back to the founding
			save(t, p)
		}
		setForGood(t, p, "only-in-the-log", 0)
		c.Kill()
		for _, spoil := range []func(string) error{func(file string) error { return os.Truncate(file, 20) }, os.Remove} {
			must(t, spoil(filepath.Join(p.Dir, label.File)))
			tallyhouse(t, "backup", path, "--salvage", p.Dir)
			if !exportsKey(t, path, "only-in-the-log") {
				t.Errorf("of %d replicas: the log was left out", replicas)
			}
		}
	}
}

func TestASalvageThatLacksCommandsFailsUnlessItMayBePartial(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	p := c.Replicas[0]
	path, earlier := save(t, p)
	setForGood(t, p, "before-the-damage", 0)
	setForGood(t, p, "at-the-damage", 0)
	c.Kill()
	mustFail := func(cmd *exec.Cmd, want string) {
		t.Helper()
		if out, err := cmd.CombinedOutput(); err == nil || !bytes.Contains(out, []byte(want)) {
			t.Errorf("it ended with %v: %s", err, out)
		}
		if got, err := backup.VerifyFile(path); err != nil || got != earlier {
			t.Errorf("the earlier backup has become %v (%v)", got, err)
		}
	}
	// This limit has room for a backup, but not for a copy of the log.
	mustFail(exec.Command("sh", "-c", `ulimit -f 120 && exec "$@"`, "sh", localtest.Binary(t), "backup", path, "--salvage", p.Dir, "--partial"), "in a copy of the folder")

	files, err := filepath.Glob(filepath.Join(p.Dir, "log-*"))
	must(t, err)
	for _, file := range files {
		data, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(file, bytes.ReplaceAll(data, []byte("at-the-damage"), []byte("AT-THE-DAMAGE")), 0o600))
	}
	mustFail(exec.Command(localtest.Binary(t), "backup", path, "--salvage", p.Dir), "--partial")
	tallyhouse(t, "backup", path, "--salvage", p.Dir, "--partial")
	if !exportsKey(t, path, "before-the-damage") {
		t.Error("a partial salvage lacks the sound part of the log")
	}
}

// The clock jumps forward by two hours. The cluster's time then lags if the clock was slow before, and is right if it is fast now.
func TestASalvageKeepsALagThatTheRestoringMachineBelieves(t *testing.T) {
	t.Parallel()
	const jump, life = 2 * time.Hour, time.Hour
	for _, before := range []time.Duration{-jump, 0} {
		c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
		ctx, p, offset, path := localtest.Context(t), c.Replicas[0], filepath.Join(t.TempDir(), "offset"), filepath.Join(t.TempDir(), "salvaged")
		must(t, os.WriteFile(offset, fmt.Append(nil, before), 0o600))
		p.Flags = slices.Concat(p.Flags, []string{"--clock-offset-file", offset})
		must(t, c.Start(ctx))
		setForGood(t, p, "key", life)
		must(t, durable.WriteFile(offset, fmt.Append(nil, before+jump), 0o600))
		for lagInLabel(t, p.Dir) < jump/2 {
			time.Sleep(20 * time.Millisecond)
			must(t, ctx.Err())
		}
		p.Kill()
		tallyhouse(t, "backup", path, "--salvage", p.Dir)
		must(t, p.Wipe())
		must(t, p.Reboot())
		_, err := backup.Restore{Dir: p.Dir, Replicas: 1, WholeStore: true}.FromFile(path)
		if before == 0 {
			if err == nil || !strings.Contains(err.Error(), "--rewind=0") {
				t.Errorf("the restore of a fast machine's salvage gave %v", err)
			}
			continue
		}
		must(t, err)
		must(t, c.Start(ctx))
		if left := connect(t, p).PTTL(ctx, "key").Val(); (left - life).Abs() > 5*time.Minute {
			t.Errorf("the key has %v left", left)
		}
	}
}

// lagInLabel reads a copy, since the running replica has locked its folder.
func lagInLabel(t *testing.T, dir string) time.Duration {
	data, err := os.ReadFile(filepath.Join(dir, label.File))
	must(t, err)
	dir = t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, label.File), data, 0o600))
	folder, err := disk.OpenOS(dir)
	must(t, err)
	defer folder.Close()
	l, err := label.Read(folder, format.Supported)
	must(t, err)
	return time.Duration(l.Lag.By)
}

func TestPromoteTakesANegativeRewind(t *testing.T) {
	t.Parallel()
	out, _ := exec.Command(localtest.Binary(t), "promote", "file", "--rewind=-2h", "--id=0", "--peers=127.0.0.1:1", "--data", t.TempDir()).CombinedOutput()
	if !bytes.Contains(out, []byte("no follower has ever been")) {
		t.Errorf("it did not get as far as the folder: %s", out)
	}
}

// A split or an activation is such a barrier.
func TestASalvageKeepsBarriersThatNoCommandFollows(t *testing.T) {
	t.Parallel()
	p, ctx := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds}).Replicas[0], localtest.Context(t)
	_, last := save(t, p)
	for s, _ := p.Status(ctx); s.Base < last.CheckpointID+3; s, _ = p.Status(ctx) {
		time.Sleep(20 * time.Millisecond)
		must(t, ctx.Err())
	}
	p.Kill()
	if got, err := (backup.Salvage{Dir: p.Dir}).To(filepath.Join(t.TempDir(), "salvaged"), unwatched); err != nil || got.CheckpointID <= last.CheckpointID {
		t.Errorf("salvaged %v (%v), and the saved state was %v", got, err, last)
	}
}

// Its log learns that a command is settled only with a later write.
func TestALoneReplicasSalvageHasItsLastAnswers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	ctx, p, path := localtest.Context(t), c.Replicas[0], filepath.Join(t.TempDir(), "salvaged")
	// The first is chosen by a clean vote. In the others commands conflict, and are chosen by an acceptance.
	for round, commands := range [][]string{{"TH.ADD"}, {"SET", "SET"}, {"SET", "DECRBY", "TH.ADD"}} {
		key, pipeline := fmt.Sprint("key", round), connect(t, p).Pipeline()
		for _, name := range commands {
			pipeline.Do(ctx, name, key, 1)
		}
		_, err := pipeline.Exec(ctx)
		p.Kill()
		must(t, err)
		if round == 2 {
			must(t, os.Remove(filepath.Join(p.Dir, label.File)))
		}
		tallyhouse(t, "backup", path, "--salvage", p.Dir)
		if !exportsKey(t, path, key) {
			t.Errorf("after %v it has %s", commands, tallyhouse(t, "export", path))
		}
		if round < 2 {
			must(t, c.Start(ctx))
		}
	}
}

func TestAPartialSalvageHasWhatComesBeforeAFileThatIsCutShort(t *testing.T) {
	t.Parallel()
	p := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds}).Replicas[0]
	path, _ := save(t, p)
	must(t, connect(t, p).Set(t.Context(), "before-the-damage", 1, 0).Err())
	p.Kill()
	for _, size := range []int{0, 100} {
		must(t, os.WriteFile(filepath.Join(p.Dir, "log-0000000010000000"), make([]byte, size), 0o600))
		if _, err := (backup.Salvage{Dir: p.Dir}).To(path, unwatched); err == nil {
			t.Errorf("a file of %d bytes passed for a sound one", size)
		}
		if tallyhouse(t, "backup", path, "--salvage", p.Dir, "--partial"); !exportsKey(t, path, "before-the-damage") {
			t.Errorf("a file of %d bytes has cost the whole log", size)
		}
	}
}
