package label

import (
	"bytes"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Version 0.1 takes a label with one more byte for damaged.
func TestALabelNamesFastClocksOnlyFromFormatEight(t *testing.T) {
	folder := disktest.NewMemory()
	k := &Kept{folder: folder, supported: format.Supported, label: Label{Format: format.First, Replicas: 5}}
	save := func(lag clock.Lag) []byte {
		if err := k.SaveLag(lag); err != nil {
			t.Fatal(err)
		}
		data, err := disk.ReadChecked(folder, File)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	lag := clock.Lag{By: command.Second, Away: 1 << 3}
	without := save(lag)
	lag.Fast = 1 << 1
	if with := save(lag); !bytes.Equal(with, without) {
		t.Errorf("a label of format 7 is %x, want %x", with, without)
	}
	if damaged, err := k.Repair(); damaged || err != nil {
		t.Errorf("the scrub finds it damaged: %v, %v", damaged, err)
	}
	if err := k.Raise(format.Eight); err != nil {
		t.Fatal(err)
	}
	if l, err := Read(folder, format.Supported); err != nil || l.Lag != lag {
		t.Errorf("a label of format 8 has %+v, %v, want %+v", l.Lag, err, lag)
	}
}
