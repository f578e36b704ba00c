package disk

import (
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
		inherited, err := unix.Dup(int(folder.lock.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(inherited)
		if err := folder.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
