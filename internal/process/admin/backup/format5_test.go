package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// format5 is a backup by the last build of that format, with every kind of entry.
// All but its client session last for decades. format5.csv is that build's export of it.
func format5(t testing.TB) []byte { return unpack(t, "testdata/format5.backup.gz") }

func TestABackupOfFormat5RestoresWithItsHoldsAndIDs(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "old")
	must(t, os.WriteFile(path, format5(t), 0o600))
	want, err := os.ReadFile("testdata/format5.csv")
	must(t, err)

	// What was carried over must also last through a backup of the new format.
	first := localtest.Start(t, local.Config{Replicas: 3, Backup: path, ServeFlags: smallBounds})
	again, _ := save(t, first.Replicas[1])
	for _, file := range []string{path, again} {
		if got := tallyhouse(t, "export", file); !slices.Equal(sortedLines(got), sortedLines(want)) {
			t.Errorf("%s exports as\n%s", file, got)
		}
	}
	requireFormat5State(t, first.Replicas[2])
	first.Kill()
	requireFormat5State(t, localtest.Start(t, local.Config{Replicas: 1, Backup: again, ServeFlags: smallBounds}).Replicas[0])
}

func requireFormat5State(t *testing.T, p *local.Process) {
	const hour = 3_600_000
	client := connect(t, p)
	for n := 1; n <= 16; n++ { // many, since half of all old fingerprints look marked by chance
		if got, err := client.Do(t.Context(), "TH.ONCE", fmt.Sprint("id-", n), hour, "INCRBY", "many", n).Int(); got != n*(n+1)/2 {
			t.Errorf("repeating id %d gave %d (%v)", n, got, err)
		}
	}
	for _, step := range []struct {
		command []any
		want    string
	}{
		{[]any{"TH.ONCE", "id-incr", hour, "INCRBY", "once", 11}, "11"},
		{[]any{"TH.ONCE", "id-incr", hour, "INCRBY", "once", 12}, "ERR this TH.ONCE id was used for another command"},
		{[]any{"GET", "once"}, "11"},
		{[]any{"TH.ONCE", "id-debit", hour, "TH.DEBIT", "paid", 40}, "[1 60]"},
		{[]any{"GET", "paid"}, "50"},
		{[]any{"TH.SETTLE", "paid", "call", 1}, "[1 59]"},
		{[]any{"TH.SETTLE", "budget", "call-1", 10}, "[1 66]"},
		{[]any{"TH.SETTLE", "budget", "call-2", 20}, "[1 66]"},
		{[]any{"TH.SETTLE", "expiring-budget", "call", 0}, "[1 50]"},
		{[]any{"GET", "string"}, "some text"},
		{[]any{"HGET", "hash", "b"}, "two"},
		{[]any{"LRANGE", "list", 0, -1}, "[x y z]"},
		{[]any{"ZRANGE", "zset", 0, -1}, "[one two]"},
		{[]any{"GET", "numbered"}, "45"},
	} {
		got, err := client.Do(t.Context(), step.command...).Result()
		if err != nil {
			got = err
		}
		if fmt.Sprint(got) != step.want {
			t.Errorf("%v gave %v, want %s", step.command, got, step.want)
		}
	}
}
