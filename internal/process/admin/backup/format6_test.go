package backup_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// The last build of format 6 restored the backup of format 5, added an id and a hold, and made this one.
// Its hashes are keyed already, so a restore must keep the keys, or no id would be known again.
func TestABackupOfFormat6RestoresWithItsHoldsAndIDs(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "old")
	must(t, os.WriteFile(path, unpack(t, "testdata/format6.backup.gz"), 0o600))
	p := localtest.Start(t, local.Config{Replicas: 3, Backup: path, ServeFlags: smallBounds}).Replicas[1]
	requireFormat5State(t, p)

	client := connect(t, p)
	repeat := client.Do(t.Context(), "TH.ONCE", "newer-id", 3_600_000, "INCRBY", "newer", 5)
	counter := client.Get(t.Context(), "newer")
	settled := client.Do(t.Context(), "TH.SETTLE", "newer-budget", "call", 10)
	if got := fmt.Sprintf("%v %v %v", repeat.Val(), counter.Val(), settled.Val()); got != "5 5 [1 90]" {
		t.Errorf("got %v, %v and %v", repeat, counter, settled)
	}
}

// New keys would be derived from the entries, so they would differ between these two.
func TestABackupOfFormat6KeepsItsKeys(t *testing.T) {
	t.Parallel()
	whole := unpack(t, "testdata/format6.backup.gz")
	lacking := rewritten(t, whole, func(entries [][]byte) [][]byte {
		return slices.DeleteFunc(entries, func(e []byte) bool { return bytes.Contains(e, []byte("some text")) })
	})
	_, secrets := restoreAndLoad(t, whole, 0)
	if _, other := restoreAndLoad(t, lacking, 0); other != secrets {
		t.Error("the restore made new keys")
	}
}
