package upgrade

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// The releases rewind to different states, so their folders must not pass for those of one cluster.
func TestBothReleasesFoundOneClusterOnlyWithoutARewind(t *testing.T) {
	longtest.Mark(t)
	previous, this := buildReleases(t, localtest.Previous())
	file := unpackBackup(t, format.Ten)
	nameAfter := func(binary string, flags ...string) lineage.Name {
		dir := t.TempDir()
		restore := []string{binary, "restore", file, "--whole-store", "--keep-format", "--repeat-periods", "--id=0", "--peers=127.0.0.1:1", "--data", dir, "--marker-dir", t.TempDir()}
		mustRun(t, append(restore, flags...)...)
		folder, err := disk.OpenReadOnly(dir)
		must(t, err)
		defer folder.Close()
		l, err := label.Read(folder, format.Supported)
		must(t, err)
		return l.Name
	}
	for rewind, want := range map[string]bool{"--rewind=0": false, "--rewind=1h": true} {
		if foreign := nameAfter(previous.binary, rewind).Foreign(nameAfter(this.binary, rewind)); foreign != want {
			t.Errorf("with %s, the folders are of different clusters: %t", rewind, foreign)
		}
	}
}
