package checkpoint

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/storage/disk"
)

func TestACatalogOfAnUnknownVersionIsRefused(t *testing.T) {
	t.Parallel()
	for _, version := range []byte{formatVersion - 1, formatVersion + 1} {
		h := newHistory(1).fill(0, 60)
		folder := newNode(t, h).merge(h.last()).disk
		catalog, err := disk.ReadChecked(folder, catalogName)
		check(t, err)
		catalog[0] = version
		check(t, disk.WriteAtomic(folder, catalogName, catalog))
		if _, err := open(t, h, folder); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}
