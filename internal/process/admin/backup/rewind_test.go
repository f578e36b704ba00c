package backup_test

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
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

func TestARewindStopsAtBooksThatDoNotReachSoFar(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	ctx, p := localtest.Context(t), c.Replicas[0]
	must(t, c.Start(ctx))
	store := connect(t, p)
	must(t, store.Do(ctx, "TH.PLAN", "SET", "quick", "ALLOWANCE", 1, "EVERY", 100).Err())
	for range 5 {
		must(t, store.Do(ctx, "TH.SPEND", "every\nperiod", 1, "PLAN", "quick").Err())
		time.Sleep(110 * time.Millisecond)
	}
	must(t, store.Do(ctx, "TH.SPEND", "once", 1, "PLAN", "quick").Err())
	path, _ := save(t, p)
	must(t, p.Wipe())

	dir, hour := t.TempDir(), time.Hour
	_, err := backup.Restore{Dir: dir, Replicas: 1, Rewind: &hour, WholeStore: true}.FromFile(path)
	if err == nil || !strings.Contains(err.Error(), `"every\nperiod" in database 0`) || strings.Contains(err.Error(), `"once"`) {
		t.Errorf("the restore says: %v", err)
	}
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		t.Errorf("it has left %v", files)
	}
	tallyhouse(t, "restore", "--whole-store", path, "--id=0", "--peers", p.Peer, "--data", p.Dir, "--rewind=1h", "--repeat-periods")
	must(t, c.Start(ctx))
	must(t, connect(t, p).Do(ctx, "TH.SPEND", "once", 1, "PLAN", "quick").Err())
}

func TestARewindStopsAtBooksThatHaveEndedAndAtDaysThatAreForgotten(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	offset := filepath.Join(t.TempDir(), "offset")
	must(t, os.WriteFile(offset, []byte(time.Until(time.Now().Truncate(day).Add(day+12*time.Hour)).String()), 0o600))
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: append([]string{"--clock-offset-file", offset}, smallBounds...)})
	store := connect(t, c.Replicas[0])
	must(t, store.Do(t.Context(), "TH.PLAN", "SET", "monthly", "ALLOWANCE", 100, "EVERY", "MONTH").Err())
	must(t, store.Do(t.Context(), "TH.TIER", "SET", "daily", "tokens/day", 5).Err())
	must(t, store.Do(t.Context(), "TH.TIER", "SET", "other", "tokens/hour", 5, "calls", 1).Err())
	must(t, store.Do(t.Context(), "TH.ACCOUNT", "SET", "acme", "cost/period", 5).Err())
	must(t, store.Do(t.Context(), "TH.ACCOUNT", "SET", "acme/ann", "cost/day", 5).Err())
	path, _ := save(t, c.Replicas[0])

	for by, want := range map[time.Duration][]string{
		time.Hour: nil,
		day:       {`"acme/ann"`, `"daily"`},
		365 * day: {`"monthly"`, `"acme/ann"`, `"daily"`},
	} {
		_, err := backup.Restore{Dir: t.TempDir(), Replicas: 1, Rewind: &by, WholeStore: true}.FromFile(path)
		named := regexp.MustCompile(`"[^"]*"`).FindAllString(fmt.Sprint(err), -1)
		if (err == nil) != (want == nil) || !slices.Equal(named, want) {
			t.Errorf("a rewind by %v says: %v", by, err)
		}
	}
}

func TestARewindStopsAtAPeriodWhoseMembersMayBeForgotten(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	offset := filepath.Join(t.TempDir(), "offset")
	must(t, os.WriteFile(offset, []byte("0s"), 0o600))
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: append([]string{"--clock-offset-file", offset}, smallBounds...)})
	ctx, p := localtest.Context(t), c.Replicas[0]
	store := connect(t, p)
	must(t, store.Do(ctx, "TH.TIER", "SET", "seat", "tokens/period", 1000).Err())
	must(t, store.Do(ctx, "TH.TIER", "SET", "other", "tokens/hour", 5).Err())
	must(t, store.Do(ctx, "TH.ACCOUNT", "SET", "acme", "members", "seat", "every", day.Milliseconds()).Err())
	early, _ := save(t, p)
	p.Kill()
	must(t, os.WriteFile(offset, []byte((40*day).String()), 0o600))
	must(t, p.Wipe())
	tallyhouse(t, "restore", "--whole-store", early, "--id=0", "--peers", p.Peer, "--data", p.Dir, "--rewind=-960h")
	must(t, c.Start(ctx))
	path, _ := save(t, p)

	for by, want := range map[time.Duration][]string{day: nil, 41 * day: {`"seat"`}} {
		_, err := backup.Restore{Dir: t.TempDir(), Replicas: 1, Rewind: &by, WholeStore: true}.FromFile(path)
		named := regexp.MustCompile(`"[^"]*"`).FindAllString(fmt.Sprint(err), -1)
		if (err == nil) != (want == nil) || !slices.Equal(named, want) {
			t.Errorf("a rewind by %v says: %v", by, err)
		}
	}
}
