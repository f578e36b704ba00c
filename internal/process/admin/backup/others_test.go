package backup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWhatCannotBeReadIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	noBackup := filepath.Join(dir, "text")
	if err := os.WriteFile(noBackup, []byte("notes"), 0o600); err != nil {
		t.Fatal(err)
	}
	// Even root can open a folder and then not read it.
	for path, mayGo := range map[string]bool{filepath.Join(dir, "missing"): true, noBackup: true, dir: false} {
		if err := refuseIfNewer(path, Summary{Cluster: "ours"}); (err == nil) != mayGo {
			t.Errorf("to replace %s gives %v", path, err)
		}
	}
}
