package freeze

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

func TestOnlyTheNamedFunctionsOperationsCount(t *testing.T) {
	inner, err := disk.OpenOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	var stops []string
	f := &folder{Folder: inner, aimPath: filepath.Join(t.TempDir(), "aim"), stop: func(where string) { stops = append(stops, where) }}
	for _, aim := range []string{"", "disk.WriteAtomic", "disk.WriteAtomic 2", "disk.RemoveAll 3", "disk.WriteAtomic 4"} {
		if err := os.WriteFile(f.aimPath, []byte(aim), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := f.Sync(); err != nil {
			t.Fatal(err)
		}
		if err := disk.WriteAtomic(f, "catalog", []byte("contents")); err != nil {
			t.Fatal(err)
		}
	}
	want := []string{"disk.WriteAtomic after writing catalog.new", "disk.WriteAtomic after renaming catalog.new"}
	if !slices.Equal(stops, want) {
		t.Errorf("it stopped in %q, want %q", stops, want)
	}
}
