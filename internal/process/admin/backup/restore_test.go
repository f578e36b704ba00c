package backup_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

var smallBounds = []string{"--max-disk=256MiB", "--max-memory=512MiB"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tallyhouse(t *testing.T, args ...string) []byte {
	t.Helper()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(localtest.Context(t), localtest.Binary(t), args...)
	cmd.Stderr, cmd.Env = &complaint, []string{"GORACE=atexit_sleep_ms=0"}
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, &complaint)
	}
	return out
}

func connect(t *testing.T, p *local.Process) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: p.Addr, ReadTimeout: localtest.Timeout})
	t.Cleanup(func() { c.Close() })
	return c
}

func save(t *testing.T, p *local.Process) (path string, summary backup.Summary) {
	path = filepath.Join(t.TempDir(), "backup")
	must(t, json.Unmarshal(tallyhouse(t, "backup", path, "--json", "--http", p.HTTP), &summary))
	return path, summary
}

func sortedLines(text []byte) []string { return slices.Sorted(strings.Lines(string(text))) }

// transfer moves money between accounts, and counts each move in the same
// command, until ctx ends.
func transfer(ctx context.Context, c *redis.Client, acknowledged *atomic.Int64) {
	account := func() string { return fmt.Sprint("account:", rand.N(5000)) }
	for ctx.Err() == nil {
		_, err := c.TxPipelined(ctx, func(tx redis.Pipeliner) error {
			amount := 1 + rand.Int64N(100)
			tx.DecrBy(ctx, account(), amount)
			tx.IncrBy(ctx, account(), amount)
			tx.Incr(ctx, "transfers")
			return nil
		})
		if err == nil {
			acknowledged.Add(1)
		}
	}
}

// saveUnderLoad also returns the transfers acknowledged before it began.
func saveUnderLoad(t *testing.T) (path string, summary backup.Summary, before int64) {
	c := localtest.Start(t, local.Config{Replicas: 5, ServeFlags: smallBounds})
	defer c.Kill()
	ctx, stop := context.WithCancel(localtest.Context(t))
	var load sync.WaitGroup
	var acknowledged atomic.Int64
	for i := range 20 {
		load.Go(func() { transfer(ctx, connect(t, c.Replicas[i%5]), &acknowledged) })
	}
	defer load.Wait()
	defer stop()
	for acknowledged.Load() < 1000 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}

	before = acknowledged.Load()
	path, summary = save(t, c.Replicas[2])
	if acknowledged.Load() == before {
		t.Fatal("nothing was written while the backup was taken")
	}
	return path, summary, before
}

func TestABackupUnderLoadRestoresToTheSameDigest(t *testing.T) {
	t.Parallel()
	path, summary, before := saveUnderLoad(t)

	exported := tallyhouse(t, "export", path)
	rows, err := csv.NewReader(bytes.NewReader(exported)).ReadAll()
	must(t, err)
	var sum, transfers int64
	for _, row := range rows[1:] {
		value, err := strconv.ParseInt(row[2], 10, 64)
		if must(t, err); row[0] == "transfers" {
			transfers = value
		} else {
			sum += value
		}
	}
	if sum != 0 || transfers < before {
		t.Errorf("the accounts sum to %d after %d transfers; want 0 after at least %d", sum, transfers, before)
	}

	restored := localtest.Start(t, local.Config{Replicas: 3, Backup: path, ServeFlags: smallBounds})
	for _, p := range restored.Replicas {
		if s, err := p.Client.Replica(localtest.Context(t), p.HTTP); err != nil || s.CheckpointDigest != summary.Digest {
			t.Errorf("%s has digest %s (%v), and the backup %s", p.Name, s.CheckpointDigest, err, summary.Digest)
		}
	}
	// That digest was read from a file. This shows that the same is in memory.
	again, _ := save(t, restored.Replicas[0])
	if !slices.Equal(sortedLines(exported), sortedLines(tallyhouse(t, "export", again))) {
		t.Error("the restored cluster's own backup has other keys or values")
	}
}

func TestSalvageGivesAStoppedReplicasLastCheckpoint(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	survivor, path := c.Replicas[0], filepath.Join(t.TempDir(), "salvaged")
	must(t, connect(t, survivor).Set(t.Context(), "budget", 7, 0).Err())
	saved, last := save(t, survivor)

	if _, err := (backup.Salvage{Dir: survivor.Dir}).To(path, unwatched); err == nil {
		t.Error("a running replica's folder was salvaged")
	}
	survivor.Kill()
	got, err := backup.Salvage{Dir: survivor.Dir}.To(path, unwatched)
	must(t, err)
	// Idle barriers may have followed. They move the base, and the clock, which is a part of the digest.
	want := last
	if got.CheckpointID > last.CheckpointID && !got.Taken.Before(last.Taken) && got.Taken.Before(time.Now()) {
		want.CheckpointID, want.Taken = got.CheckpointID, got.Taken
	}
	inFile, err := backup.VerifyFile(path)
	if must(t, err); inFile != got {
		t.Errorf("salvaged %v, and the file has %v", got, inFile)
	}
	if want.Taken != last.Taken {
		want.Digest = inFile.Digest
	}
	if got != want {
		t.Errorf("salvaged %v, want %v", got, want)
	}
	if got := tallyhouse(t, "export", path); last.Keys != 1 || !bytes.Equal(got, tallyhouse(t, "export", saved)) {
		t.Errorf("it holds %s", got)
	}
}

func TestSalvageHasTheCommandsThatOnlyTheLogHolds(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	survivor, path := c.Replicas[0], filepath.Join(t.TempDir(), "salvaged")
	client := connect(t, survivor)
	must(t, client.MSet(t.Context(), "a", 1, "b", 2).Err())
	base := func() uint64 {
		s, err := status.Client{}.Replica(t.Context(), survivor.HTTP)
		must(t, err)
		return s.Base
	}
	// The log learns that a command is settled a little after its reply, with a later write.
	for answered := base(); base() < answered+4; {
		must(t, client.Incr(t.Context(), "a").Err())
	}
	survivor.Kill()
	if got, err := (backup.Salvage{Dir: survivor.Dir}).To(path, unwatched); err != nil || got.Keys != 2 {
		t.Errorf("salvaged %v (%v)", got, err)
	}
}

func TestSalvageWritesNothingToTheFolder(t *testing.T) {
	t.Parallel()
	mistaken := t.TempDir()
	if _, err := (backup.Salvage{Dir: mistaken}).To(filepath.Join(t.TempDir(), "salvaged"), unwatched); err == nil {
		t.Error("an empty folder was salvaged")
	}
	if left, err := os.ReadDir(mistaken); err != nil || len(left) > 0 {
		t.Errorf("it has left %v (%v)", left, err)
	}
}

// The clock jumps forward, and the cluster's time does not go with it.
func TestARestoreAfterALagEndsNoKeyEarly(t *testing.T) {
	t.Parallel()
	const lag, life = 2 * time.Hour, time.Hour
	c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	ctx, p, offset := localtest.Context(t), c.Replicas[0], filepath.Join(t.TempDir(), "offset")
	must(t, os.WriteFile(offset, []byte("0s"), 0o600))
	p.Flags = slices.Concat(p.Flags, []string{"--clock-offset-file", offset})
	must(t, c.Start(ctx))
	must(t, connect(t, p).Set(ctx, "key", 1, life).Err())
	must(t, os.WriteFile(offset, []byte(lag.String()), 0o600))
	for s, _ := p.Status(ctx); s.ClockOffsetSeconds > -lag.Seconds()/2; s, _ = p.Status(ctx) {
		time.Sleep(20 * time.Millisecond)
		must(t, ctx.Err())
	}
	path, summary := save(t, p)
	if recorded := time.Duration(summary.LagMs) * time.Millisecond; (recorded - lag).Abs() > time.Minute {
		t.Errorf("the backup records a lag of %v", recorded)
	}

	lifeLeftAfter := func(restore func()) time.Duration {
		must(t, p.Wipe())
		restore()
		must(t, c.Start(ctx))
		left, err := connect(t, p).PTTL(ctx, "key").Result()
		must(t, err)
		return left
	}
	command := func(flags ...string) func() {
		return func() {
			tallyhouse(t, append([]string{"restore", "--whole-store", path, "--id=0", "--peers", p.Peer, "--data", p.Dir}, flags...)...)
		}
	}
	inProcess := func() {
		must(t, p.Reboot())
		_, err := backup.Restore{Dir: p.Dir, Replicas: 1, WholeStore: true}.FromFile(path)
		must(t, err)
	}
	for _, restore := range []func(){command(), inProcess} {
		if left := lifeLeftAfter(restore); (left - life).Abs() > 5*time.Minute {
			t.Errorf("the key has %v left", left)
		}
	}
	if left := lifeLeftAfter(command("--rewind=0")); left > 0 {
		t.Errorf("a restore that was told to move nothing leaves the key %v", left)
	}
}

func TestABackupKeepsJointHoldsAndTheirReceipts(t *testing.T) {
	t.Parallel()
	const centuryMs = 3_150_000_000_000
	call := func(c *local.Cluster, amount int, head ...any) (verdict, balance, tokens, remaining any) {
		args := append(head, "DEBIT", "b", amount, "TAKE", "t", amount, 100, centuryMs, "WINDOW", "w", amount, 100, centuryMs)
		reply, err := connect(t, c.Replicas[0]).Do(t.Context(), args...).Slice()
		must(t, err)
		return reply[0], reply[1].([]any)[1], reply[2].([]any)[1], reply[3].([]any)[1]
	}
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	must(t, connect(t, c.Replicas[0]).Set(t.Context(), "b", 100, 0).Err())
	call(c, 7, "TH.CLOSE", "closed", "KEEP", 3_600_000)
	call(c, 50, "TH.HOLD", "open", 3_600_000)
	path, _ := save(t, c.Replicas[0])

	c = localtest.Start(t, local.Config{Replicas: 1, Backup: path, ServeFlags: smallBounds})
	if got := fmt.Sprint(call(c, 10, "TH.CLOSE", "open")); got != "1 83 83 83" {
		t.Errorf("the close of a restored hold gets %s", got)
	}
	if got := fmt.Sprint(call(c, 7, "TH.CLOSE", "closed")); got != "0 93 93 93" {
		t.Errorf("the repeat of a close from before the backup gets %s", got)
	}
}

func TestOnlyTheCountersThatHaveAJointHoldExportAndRestoreIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	client, long := connect(t, c.Replicas[0]), strings.Repeat("k", 300)
	for _, args := range [][]any{
		{"MSET", "again", 100, long, 100}, {"TH.HOLD", "first", 3_600_000, "DEBIT", "again", 30, "DEBIT", long, 30},
		{"DEL", "again"}, {"SET", "again", 10}, {"TH.HOLD", "second", 3_600_000, "DEBIT", "again", 4},
	} {
		must(t, client.Do(t.Context(), args...).Err())
	}
	path, _ := save(t, c.Replicas[0])
	p := c.Replicas[0]
	c.Kill()
	must(t, p.Wipe())
	tallyhouse(t, "restore", "--whole-store", path, "--id=0", "--peers", p.Peer, "--data", p.Dir, "--rewind=1s")
	must(t, c.Start(localtest.Context(t)))
	rewound, _ := save(t, p)
	want := []string{"again,counter,6,", "again,hold,4,second,", "key,", long + ",counter,70,", long + ",hold,30,first,"}
	for _, path := range []string{path, rewound} {
		if got := sortedLines(tallyhouse(t, "export", path)); !slices.EqualFunc(got, want, strings.HasPrefix) {
			t.Errorf("the export is %q", got)
		}
	}
}
