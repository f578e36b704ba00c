package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// changes is how the working tree differs from a commit.
type changes struct {
	files map[string]bool
	// patches holds the text of each bug as it was then.
	patches map[string]bool
}

func changesSince(root, commit string, topics []topic) (changes, error) {
	c := changes{files: map[string]bool{}, patches: map[string]bool{}}
	for _, args := range [][]string{{"diff", "--name-only", "--no-renames", commit, "--"}, {"ls-files", "--others", "--exclude-standard"}} {
		names, err := git(root, args...)
		if err != nil {
			return c, err
		}
		for name := range strings.Lines(names) {
			c.files[strings.TrimSpace(name)] = true
		}
	}
	for _, t := range topics {
		// If the file is new, or cannot be read, all its bugs count as changed.
		text, _ := git(root, "show", commit+":"+bugsDir+"/"+filepath.Base(t.path))
		bugs, _ := parseBugs(text)
		for _, b := range bugs {
			c.patches[formatBugs([]*bug{b})] = true
		}
	}
	return c, nil
}

// touch says whether a bug's patch has changed, or a file that holds its code or one of its tests.
func (c changes) touch(b *bug, p *product, homes testHomes) bool {
	found, err := p.locate(b)
	return err != nil || !c.patches[formatBugs([]*bug{b})] ||
		slices.ContainsFunc(found, func(m match) bool { return m.changes() && c.files[m.file.path] }) ||
		slices.ContainsFunc(b.tests, func(name string) bool {
			return slices.ContainsFunc(homes[name], func(file string) bool { return c.files[file] })
		})
}

func git(root string, args ...string) (output string, err error) {
	cmd := exec.Command("git", args...)
	var complaint strings.Builder
	cmd.Dir, cmd.Stderr = root, &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("git %s: %w: %s", args[0], err, &complaint)
	}
	return string(out), nil
}
