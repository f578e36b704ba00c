package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAClosedFolderIsFreeThoughAChildStillHasItsLockFile(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		folder, err := OpenOS(dir)
		if err != nil {
			t.Fatal(err)
		}
		for _, file := range []*os.File{folder.lock, folder.dir} {
			inherited, err := unix.Dup(int(file.Fd()))
			if err != nil {
				t.Fatal(err)
			}
			defer unix.Close(inherited)
		}
		if err := folder.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFolderStaysLockedWhenItIsEmptied(t *testing.T) {
	dir := t.TempDir()
	folder, err := OpenOS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	if err := os.Remove(filepath.Join(dir, lockName)); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenOS(dir); !errors.Is(err, ErrInUse) {
		t.Errorf("a second owner gets %v", err)
	}
}

func TestAFolderThatTakesThePathOfAnOpenOneIsLeftAlone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	folder, err := OpenOS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	label := filepath.Join(dir, "label")
	if err := errors.Join(os.Rename(dir, dir+".old"), os.Mkdir(dir, 0o700), os.WriteFile(label, []byte("theirs"), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, opening := folder.Open("label")
	_, creating := folder.Create("label")
	_, listing := folder.List()
	for i, err := range []error{opening, creating, listing, folder.Rename("label", "other"), folder.Remove("label")} {
		if !errors.Is(err, ErrReplaced) {
			t.Errorf("use %d gives %v", i, err)
		}
	}
	if data, err := os.ReadFile(label); string(data) != "theirs" {
		t.Errorf("the other folder's file holds %q, %v", data, err)
	}
}
