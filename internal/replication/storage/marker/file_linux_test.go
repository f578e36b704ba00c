package marker

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func newPlace(t *testing.T) Place {
	dir, err := os.MkdirTemp(defaultParent(), "marker-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return Place{Dir: dir, Folder: t.TempDir()}
}

// swap returns the Mark that a new process finds, and leaves another.
func swap(t *testing.T, p Place, next Mark) Mark {
	t.Helper()
	f, err := Open(p)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	found := f.Get()
	if err := f.Set(next); err != nil {
		t.Fatal(err)
	}
	return found
}

var someMark = Mark{Folder: 1, Incarnation: 2, LogEnd: 3}

func TestAMarkOutlastsItsProcessAndNotAReboot(t *testing.T) {
	p := newPlace(t)
	swap(t, p, someMark)
	for _, other := range []Place{{p.Dir, t.TempDir(), 0}, {p.Dir, p.Folder, 1}} {
		if found := swap(t, other, Mark{LogEnd: 9}); found != (Mark{}) {
			t.Errorf("%+v has the mark of %+v", other, p)
		}
	}
	if found := swap(t, p, someMark); found != someMark {
		t.Errorf("a restart finds %+v", found)
	}
	if err := Remove(p); err != nil || swap(t, p, someMark) != (Mark{}) {
		t.Errorf("the mark survived its removal: %v", err)
	}
}

func TestMarkersOfDeletedFoldersDoNotPileUp(t *testing.T) {
	kept := newPlace(t)
	deleted, beingSwapped := Place{Dir: kept.Dir, Folder: t.TempDir()}, Place{Dir: kept.Dir, Folder: t.TempDir()}
	swap(t, kept, someMark)
	swap(t, deleted, someMark)
	paths, _ := filepath.Glob(kept.Dir + "/*")
	for _, path := range paths {
		os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
	}
	os.Remove(beingSwapped.Folder)
	os.Remove(deleted.Folder)
	swap(t, beingSwapped, someMark)
	for p, want := range map[Place]Mark{kept: someMark, beingSwapped: someMark, deleted: {}} {
		if found := swap(t, p, want); found != want {
			t.Errorf("%s has %+v, not %+v", p.Folder, found, want)
		}
	}
}

func TestAPlaceThatCouldLieIsRefused(t *testing.T) {
	open := newPlace(t)
	os.Chmod(open.Dir, 0o777)
	if _, err := Open(open); err == nil {
		t.Error("it took a directory in which anybody can write")
	}
	if _, err := bootOf("/proc"); err == nil {
		t.Error("it took a file system that is not a tmpfs")
	}
}
