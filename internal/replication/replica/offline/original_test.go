package offline

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func nameAfterInit(t *testing.T, ownership *slot.Ownership) lineage.Name {
	dir := t.TempDir()
	if err := InitGroup(dir, 0, 3, ownership); err != nil {
		t.Fatal(err)
	}
	folder, err := disk.OpenOS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	l, err := label.Read(folder, format.Supported)
	if err != nil {
		t.Fatal(err)
	}
	return l.Name
}

func TestOnlyAGroupThatBeganEmptyIsOriginal(t *testing.T) {
	founded, err := slot.NewOwnership(slot.Store{Name: "shop"}, slot.Range{Last: 99})
	if err != nil {
		t.Fatal(err)
	}
	split := &slot.Ownership{Store: founded.Store, Version: 9, Ranges: slot.Set{{Last: 49}}, Children: []slot.Child{{Ranges: slot.Set{{First: 50, Last: 99}}}}}
	group := nameAfterInit(t, founded)
	if !IsOriginal(group, founded) || !IsOriginal(group, split) {
		t.Error("a group that was founded as one is not original")
	}
	if !IsOriginal(nameAfterInit(t, nil).OfChild(5), split) {
		t.Error("the child of a lone cluster is not original")
	}
	if IsOriginal(lineage.Founded(3, []byte("a backup")), founded) {
		t.Error("a restored group is original")
	}
}
