package disk

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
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

func TestOnlyAFolderThatWasDeletedIsMadeAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	folder, err := OpenOS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	folder.OnlyCopy = func() bool { return true }
	if err := os.Rename(dir, dir+".moved"); err != nil {
		t.Fatal(err)
	}
	if err := WriteAtomic(folder, "label", nil); !errors.Is(err, ErrMoved) {
		t.Fatalf("after a move, a write gives %v", err)
	}
	if runtime.GOOS != "linux" {
		return // elsewhere a deleted directory looks like one that was moved
	}
	if err := errors.Join(os.RemoveAll(dir+".moved"), WriteAtomic(folder, "label", nil)); err != nil {
		t.Fatalf("after a deletion, a write gives %v", err)
	}
	if _, err := OpenOS(dir); !errors.Is(err, ErrInUse) {
		t.Errorf("a second owner gets %v", err)
	}
}

// emptiedOnce loses the first file that is to be renamed.
type emptiedOnce struct {
	Folder
	emptied bool
}

func (e *emptiedOnce) Rename(from, to string) error {
	if !e.emptied {
		e.emptied = e.Remove(from) == nil
	}
	return e.Folder.Rename(from, to)
}

func TestAnAtomicWriteOutlastsTheEmptyingOfItsFolder(t *testing.T) {
	folder, err := OpenOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	err = WriteAtomic(&emptiedOnce{Folder: folder}, "label", []byte("a"))
	if data, _ := ReadChecked(folder, "label"); err != nil || string(data) != "a" {
		t.Errorf("it holds %q, after %v", data, err)
	}
}

func TestADeletedFolderIsMadeAgainHoweverItsPathHasChanged(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere a deleted directory looks like one that was moved")
	}
	for name, c := range map[string]struct {
		then func(dir string) error
		want error
	}{
		"its link leads nowhere": {func(string) error { return nil }, nil},
		"an empty one is there":  {func(dir string) error { return os.Mkdir(dir, 0o700) }, nil},
		"a restored one is there": {func(dir string) error {
			return errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "label"), nil, 0o600))
		}, ErrReplaced},
	} {
		dir, link := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "link")
		if err := errors.Join(os.Mkdir(dir, 0o700), os.Symlink(dir, link)); err != nil {
			t.Fatal(err)
		}
		folder, err := OpenOS(link)
		if err != nil {
			t.Fatal(err)
		}
		defer folder.Close()
		folder.OnlyCopy = func() bool { return true }
		if err := errors.Join(os.RemoveAll(dir), c.then(dir)); err != nil {
			t.Fatal(err)
		}
		if err := WriteAtomic(folder, "label", nil); !errors.Is(err, c.want) {
			t.Errorf("if %s, a write gives %v", name, err)
		}
	}
}
