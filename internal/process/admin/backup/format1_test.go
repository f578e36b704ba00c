package backup_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

// format1 is a backup by the last release of that format, with every kind of entry.
// All but its client session last for decades. format1.csv is that release's export of it.
func format1(t testing.TB) []byte { return unpack(t, "testdata/format1.backup.gz") }

func unpack(t testing.TB, path string) []byte {
	packed, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer packed.Close()
	r, err := gzip.NewReader(packed)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(r)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestABackupOfFormat1RestoresWithTheSameExport(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "old")
	must(t, os.WriteFile(path, format1(t), 0o600))
	want, err := os.ReadFile("testdata/format1.csv")
	must(t, err)

	c := localtest.Start(t, local.Config{Replicas: 3, Backup: path, ServeFlags: smallBounds})
	again, _ := save(t, c.Replicas[1])
	for _, file := range []string{path, again} {
		if got := tallyhouse(t, "export", file); !slices.Equal(sortedLines(got), sortedLines(want)) {
			t.Errorf("%s exports as\n%s", file, got)
		}
	}

	client := connect(t, c.Replicas[2])
	if got, err := client.Do(t.Context(), "TH.SETTLE", "budget", "call-1", 10).Int64Slice(); !slices.Equal(got, []int64{1, 81}) {
		t.Errorf("settling a restored hold gave %v (%v)", got, err)
	}
	if got, err := client.Do(t.Context(), "TH.ONCE", "id", 1000, "INCRBY", "once", 11).Int(); got != 11 {
		t.Errorf("repeating a restored id gave %d (%v)", got, err)
	}
}

func TestARewindMovesEveryTimeBack(t *testing.T) {
	t.Parallel()
	wantRewound(t, 30*time.Minute)
}

func TestANegativeRewindMovesEveryTimeForward(t *testing.T) {
	t.Parallel()
	wantRewound(t, -3*time.Hour)
}

func wantRewound(t *testing.T, rewind time.Duration) {
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: smallBounds})
	ctx, p, offset := localtest.Context(t), c.Replicas[0], filepath.Join(t.TempDir(), "offset")
	must(t, os.WriteFile(offset, []byte(rewind.String()), 0o600))
	p.Flags = slices.Concat(p.Flags, []string{"--clock-offset-file", offset})
	must(t, c.Start(ctx))
	const hour = 3_600_000
	for _, command := range [][]any{
		{"SET", "budget", 100, "PX", 2 * hour}, {"TH.RESERVE", "budget", "call", 30, hour},
		{"TH.ONCE", "id", hour, "INCR", "once"}, {"TH.TAKE", "bucket", 1, 1, hour}, {"TH.WINDOW", "window", 1, 1, 2 * hour},
		{"TH.WINDOW", "turned", 1, 1, 2 * hour},
	} {
		must(t, connect(t, c.Edges[0]).Do(ctx, command...).Err())
	}
	path, _ := save(t, p)
	c.Kill()

	must(t, p.Wipe())
	must(t, os.WriteFile(offset, []byte("0s"), 0o600))
	tallyhouse(t, "restore", "--whole-store", path, "--id=0", "--peers", p.Peer, "--data", p.Dir, "--rewind", rewind.String())
	must(t, c.Start(ctx))
	client := connect(t, c.Edges[0])
	if ahead := time.Until(connect(t, p).Time(ctx).Val()); ahead.Abs() > time.Minute {
		t.Errorf("the cluster's time is %v ahead", ahead)
	}
	if left := client.PTTL(ctx, "budget").Val(); (left - 2*time.Hour).Abs() > 5*time.Minute {
		t.Errorf("a key that had two hours left has %v", left)
	}
	if n, err := client.Do(ctx, "TH.ONCE", "id", hour, "INCR", "once").Int(); n != 1 {
		t.Errorf("a repeated id gave %d (%v)", n, err)
	}
	if got, err := client.Do(ctx, "TH.TAKE", "bucket", 1, 1, hour).Int64Slice(); err != nil || got[0] != 0 || got[2] > hour {
		t.Errorf("an empty bucket gave %v (%v)", got, err)
	}
	if got, err := client.Do(ctx, "TH.WINDOW", "window", 1, 1, 2*hour).Int64Slice(); err != nil || rewind < -2*time.Hour && got[0] != 1 {
		t.Errorf("a window that was spent three hours ago gave %v (%v)", got, err)
	}
	// A period of a millisecond has certainly turned since the backup.
	if got, err := client.Do(ctx, "TH.WINDOW", "turned", 1, 1, 1).Int64Slice(); err != nil || got[0] != 1 {
		t.Errorf("a window counted in a later period than the backup's: %v (%v)", got, err)
	}
	if got, err := client.Do(ctx, "TH.SETTLE", "budget", "call", 10).Int64Slice(); !slices.Equal(got, []int64{1, 90}) {
		t.Errorf("settling a hold gave %v (%v)", got, err)
	}
}

func FuzzExport(f *testing.F) {
	f.Add(format1(f)[:40<<10])
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = backup.Export{}.Write(io.Discard, bytes.NewReader(data), unwatched)
	})
}
