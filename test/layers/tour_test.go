package layers

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func readTour(t *testing.T) string {
	tour, err := os.ReadFile("docs/internals/tour.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(tour)
}

func TestTheTourHasEveryPackage(t *testing.T) {
	g, tour, seen := read(t), readTour(t), map[string]bool{}
	for _, e := range g {
		if !seen[e.from] && !isForTests(e.from) && !regexp.MustCompile(`\b`+path.Base(e.from)+`/`).MatchString(tour) {
			t.Errorf("add %s to the map in docs/internals/tour.md", e.from)
		}
		seen[e.from] = true
	}
}

// The tour names a file by the end of its path, and a function as "`name` in `file`".
func TestWhatTheTourNamesExists(t *testing.T) {
	t.Chdir("../..")
	var files []string
	err := filepath.WalkDir("internal", func(file string, _ fs.DirEntry, err error) error {
		files = append(files, file)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, named := range regexp.MustCompile("(?:`(\\w+)` in )?`([\\w/]+\\.go)`").FindAllStringSubmatch(readTour(t), -1) {
		function, end := named[1], "/"+named[2]
		declares := regexp.MustCompile(`(?m)^func (\(.*?\) )?` + function + `\(`)
		if !slices.ContainsFunc(files, func(file string) bool {
			if !strings.HasSuffix(file, end) {
				return false
			}
			source, err := os.ReadFile(file)
			return err == nil && (function == "" || declares.Match(source))
		}) {
			t.Errorf("docs/internals/tour.md names %s, which is gone", named[0])
		}
	}
}
