package backup

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/durable"
)

func TestAReaderNeverMixesTwoBackupsOfAFolder(t *testing.T) {
	path := t.TempDir()
	publish := func(contents string, groups ...string) {
		for _, group := range groups {
			if err := durable.WriteFile(filepath.Join(path, group+groupSuffix), []byte(contents), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	publish("old", "group-0", "group-1")
	listings := 0
	// The first backup since a split is published just after the folder has been listed.
	list := func(path string) ([]string, error) {
		names, err := filesInFolder(path)
		listings++
		if listings == 1 {
			publish("new", "group-0", "group-1", "group-2")
		}
		return names, err
	}
	if files, err := openListed(path, list); err != errReplaced {
		t.Fatalf("it has opened %d files of three (%v)", len(files), err)
	}

	files, err := openListed(path, list)
	if err != nil || len(files) != 3 {
		t.Fatalf("it has opened %d files (%v)", len(files), err)
	}
	defer files.close()
	publish("later", "group-0", "group-1", "group-2")
	for _, file := range files {
		if contents, _ := io.ReadAll(file); string(contents) != "new" {
			t.Errorf("%s reads as %q", file.Name(), contents)
		}
	}
}
