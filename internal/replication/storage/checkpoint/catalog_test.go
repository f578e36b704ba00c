package checkpoint

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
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

func TestACatalogKeepsWhatItsCutsShareOnce(t *testing.T) {
	secret, digester := strings.Repeat("s", 32), entry.Digester{Key: keyed.Random()}
	head := Cut{ID: 9, Cover: []byte("nine" + secret), Digester: digester}
	for _, cut := range []Cut{
		{ID: 8, Cover: []byte("eight" + secret), Digester: digester, Checkpoint: true},
		{ID: 9, Cover: []byte(secret[1:]), Digester: entry.Digester{Key: keyed.Random()}},
		{ID: 1, Cover: []byte("other")},
	} {
		var w wire.Writer
		cut.writeBeside(&w, &head, &Cut{})
		r := wire.NewReader(w)
		if got := readCutBeside(r, &head, &Cut{}); r.End() != nil || !reflect.DeepEqual(got, cut) || len(w) > 32 {
			t.Errorf("%+v came back as %+v, from %d bytes", cut, got, len(w))
		}
	}
}
