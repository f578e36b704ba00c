package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAFolderKeepsItsHomeAndACopyHasAnother(t *testing.T) {
	dir := t.TempDir()
	original, renamed, copied := filepath.Join(dir, "original"), filepath.Join(dir, "renamed"), filepath.Join(dir, "copy")
	homeOf := func(dir string) uint64 {
		folder, err := OpenOS(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer folder.Close()
		return Home(dir)
	}
	home := homeOf(original)
	time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(original, renamed); err != nil {
		t.Fatal(err)
	}
	if same, other := homeOf(renamed), homeOf(copied); same != home || other == home {
		t.Errorf("the home was %x, and is %x after a rename and %x in a copy", home, same, other)
	}
}
