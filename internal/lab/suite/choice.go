package main

import (
	"errors"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A choice is the part of the suite to run. Its zero value is all of it.
type choice struct {
	// names are those of checks, and of folders.
	names []string
	tests *regexp.Regexp
	// failed has a line for each failure of the last run: a check, a package's folder, or a folder and a test.
	failed []string
}

func (c choice) hasCheck(name string) bool { return c.tests == nil && c.hasPackage(name) }

func (c choice) hasPackage(dir string) bool {
	return (len(c.names) == 0 || slices.ContainsFunc(c.names, func(name string) bool { return within(dir, path.Clean(name)) })) &&
		(c.failed == nil || slices.ContainsFunc(c.failed, func(line string) bool { return strings.HasPrefix(line+" ", dir+" ") }))
}

func (c choice) hasTest(dir, test string) bool {
	return (c.tests == nil || c.tests.MatchString(test)) &&
		(c.failed == nil || slices.Contains(c.failed, dir) || slices.Contains(c.failed, dir+" "+test))
}

func within(dir string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(dir+"/", tree+"/") })
}

func saveFailed(path string, results []result) error {
	var text strings.Builder
	for _, r := range results {
		for _, name := range r.failures() {
			text.WriteString(name + "\n")
		}
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

func readFailed(path string) ([]string, error) {
	text, err := os.ReadFile(path)
	if err == nil && len(text) == 0 {
		err = errors.New("nothing failed in the last run")
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n"), err
}
