package marker

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
)

// hypervisor stands in for the device with a file, and returns what sets a byte of it.
func hypervisor(t *testing.T) (path string, set func(offset int64, b byte)) {
	path = filepath.Join(t.TempDir(), "vmclock0")
	if err := os.WriteFile(path, append([]byte("VCLK"), make([]byte, 4092)...), 0o600); err != nil {
		t.Fatal(err)
	}
	return path, func(offset int64, b byte) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := file.WriteAt([]byte{b}, offset); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAMarkerDoesNotOutlastASnapshot(t *testing.T) {
	path, set := hypervisor(t)
	if mapGeneration(path) != nil || mapGeneration(path+"-missing") != nil {
		t.Fatal("a generation is read where the hypervisor offers none")
	}
	set(25, 1)
	mapped, real := mapGeneration(path), generation
	generation = func() *atomic.Uint64 { return mapped }
	defer func() { generation = real }()

	place, mark := Place{Folder: t.TempDir()}, Mark{1, 2, 3}
	reopen := func() Mark {
		f, err := Open(place)
		if err != nil {
			t.Skip("there is no place for markers: ", err)
		}
		defer f.Close()
		t.Cleanup(func() { os.Remove(f.file.Name()) })
		defer f.Set(mark)
		return f.Get()
	}
	reopen()
	if set(16, 1); reopen() != mark || Generation() != 0 {
		t.Error("a migration counts as a snapshot")
	}
	if set(104, 1); reopen() != (Mark{}) || Generation() != 1 {
		t.Error("a marker from inside a snapshot vouches for its folder")
	}
}
