package docs

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestTheRestoreStepsKeepTheOldFilesWhenTheyAreRunAgain(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the steps are for Linux")
	}
	blocks := readPage(t, "operating/runbook.md").blocksIn("sh")
	steps := blocks[slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, "tallyhouse restore ") })]
	data := filepath.Join(t.TempDir(), "data")
	must(t, os.Mkdir(data, 0o700))
	must(t, os.WriteFile(filepath.Join(data, "label"), []byte("old"), 0o600))
	// Both tries fall in one second.
	const standIns = "systemctl() { :; }; chown() { :; }; date() { echo 1; }; tallyhouse() { printf new > /var/lib/tallyhouse/label; }\n"
	const notesSync = `sync() { cmp -s "$2/label" /var/lib/tallyhouse/label && touch "$2/synced"; }` + "\n"
	script := strings.ReplaceAll(standIns+notesSync+steps+"\n"+steps, "/var/lib/tallyhouse", data)
	if out, err := exec.Command("bash", "-c", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if synced, _ := filepath.Glob(data + ".old.*/synced"); len(synced) != 2 {
		t.Error("the old files go before their copies are on the disk")
	}
	kept, err := filepath.Glob(data + ".old.*/label")
	must(t, err)
	if !slices.ContainsFunc(kept, func(path string) bool { return read(t, path) == "old" }) {
		t.Errorf("none of %v is the old cluster's", kept)
	}
}
