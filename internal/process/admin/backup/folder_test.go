package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestBackupsIntoOneFolderTakeTurns(t *testing.T) {
	const groups, backups, rounds = 5, 4, 10
	path := t.TempDir()
	save := func(contents string) error {
		to, err := openFolder(path)
		if err != nil {
			return err
		}
		defer to.close()
		parts := make([]Part, groups)
		for i := range parts {
			parts[i].Path = to.draftPath(i)
			if err := os.WriteFile(parts[i].Path, []byte(contents), 0o600); err != nil {
				return err
			}
		}
		return to.publish(t.Context(), parts)
	}
	for round := range rounds {
		var all errgroup.Group
		for backup := range backups {
			all.Go(func() error { return save(fmt.Sprint(round, backup)) })
		}
		if err := all.Wait(); err != nil {
			t.Fatal(err)
		}
		found := map[string]int{}
		for number := range groups {
			contents, _ := os.ReadFile(filepath.Join(path, fmt.Sprint("group-", number, groupSuffix)))
			found[string(contents)]++
		}
		if len(found) != 1 || found[""] > 0 {
			t.Fatalf("the folder has so many files of each backup: %v", found)
		}
	}
}

// An operator's own "flock FOLDER tallyhouse backup FOLDER" must not hold it up.
func TestABackupWaitsOnlyForAnotherAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := folder{path: t.TempDir()}
		operators, err := os.Open(f.path)
		if err != nil || unix.Flock(int(operators.Fd()), unix.LOCK_EX) != nil {
			t.Fatal("cannot lock the folder", err)
		}
		defer operators.Close()
		end, err := takeTurn(t.Context(), filepath.Join(f.path, lockName))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := takeTurn(t.Context(), filepath.Join(f.path, lockName)); err == nil {
			t.Error("two have a turn at once")
		}
		end()
		if left, _ := os.ReadDir(f.path); len(left) > 0 {
			t.Errorf("it has left %v", left)
		}
	})
}
