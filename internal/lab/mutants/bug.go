package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A bug is a small patch to the product, and what must catch it.
// bugs/README.md describes how one is written.
type bug struct {
	name     string
	comments []string
	// seeds bounds the random seeds, from the first on, of which one must fail.
	// It is zero for a bug that random faults are not known to reach.
	seeds int
	// lastSeed is the one that caught it when that was last remembered, if that took long.
	lastSeed int
	// tests must each fail. A story is named by its file.
	tests []string
	hunks []hunk
}

// A hunk quotes some lines of the product, and replaces those in the middle.
// One that replaces nothing only shows where a name that the bug uses comes from.
type hunk struct {
	path                          string // where the lines were last seen
	before, removed, added, after []string
}

func (h hunk) changes() bool { return len(h.removed) > 0 }

func (h hunk) quoted() []word { return scanLines(slices.Concat(h.before, h.removed, h.after)) }

func scanLines(lines []string) []word { return scan(strings.Join(lines, "\n")) }

// A topic is one file of bugs.
type topic struct {
	path string
	bugs []*bug
}

func loadTopics(root string) (topics []topic, err error) {
	paths, err := filepath.Glob(filepath.Join(root, bugsDir, "*.patch"))
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		bugs, err := parseBugs(string(text))
		if err != nil {
			return nil, fmt.Errorf("%s:%w", path, err)
		}
		topics = append(topics, topic{path, bugs})
	}
	return topics, nil
}

func (t topic) save() error { return os.WriteFile(t.path, []byte(formatBugs(t.bugs)), 0o644) }

func allBugs(topics []topic) (bugs []*bug) {
	for _, t := range topics {
		bugs = append(bugs, t.bugs...)
	}
	return bugs
}

func parseBugs(text string) (bugs []*bug, err error) {
	var comments []string
	for i, line := range strings.Split(text, "\n") {
		key, name, _ := strings.Cut(line, " ")
		switch {
		case strings.TrimSpace(line) == "":
		case line[0] == '#':
			comments = append(comments, line)
		case key == "bug:":
			bugs, comments = append(bugs, &bug{name: name, comments: comments}), nil
		case len(bugs) == 0:
			return nil, fmt.Errorf("%d: this line belongs to no bug", i+1)
		default:
			if err := bugs[len(bugs)-1].parseLine(line); err != nil {
				return nil, fmt.Errorf("%d: %w", i+1, err)
			}
		}
	}
	for _, b := range bugs {
		for i := range b.hunks {
			b.hunks[i].anchorInsertion()
		}
	}
	return bugs, nil
}

func (b *bug) parseLine(line string) (err error) {
	switch key, value, _ := strings.Cut(line, " "); {
	case key == "seeds:":
		b.seeds, err = strconv.Atoi(value)
	case key == "last:":
		b.lastSeed, err = strconv.Atoi(value)
	case key == "test:":
		b.tests = append(b.tests, value)
	case key == "@@":
		b.hunks = append(b.hunks, hunk{path: value})
	case len(b.hunks) == 0:
		err = errors.New(`expected "seeds:", "last:", "test:" or "@@"`)
	default:
		err = b.hunks[len(b.hunks)-1].parseLine(line[0], line[1:])
	}
	return err
}

func (h *hunk) parseLine(sign byte, code string) error {
	switch {
	case sign == ' ' && len(h.removed)+len(h.added) == 0:
		h.before = append(h.before, code)
	case sign == ' ':
		h.after = append(h.after, code)
	case sign != '-' && sign != '+':
		return errors.New("a line of a hunk begins with a space, - or +")
	case len(h.after) > 0:
		return errors.New("a second change needs a hunk of its own")
	case sign == '-':
		h.removed = append(h.removed, code)
	default:
		h.added = append(h.added, code)
	}
	return nil
}

// anchorInsertion turns a hunk that only adds lines into one that replaces the
// line above them, so that every change has some code by which it can be found.
func (h *hunk) anchorInsertion() {
	if last := len(h.before) - 1; len(h.removed) == 0 && len(h.added) > 0 && last >= 0 {
		h.before, h.removed, h.added = h.before[:last], h.before[last:], slices.Concat(h.before[last:], h.added)
	}
}

func formatBugs(bugs []*bug) string {
	var text strings.Builder
	put := func(prefix string, lines ...string) {
		for _, line := range lines {
			text.WriteString(prefix + line + "\n")
		}
	}
	for i, b := range bugs {
		if i > 0 {
			put("", "")
		}
		put("", b.comments...)
		put("bug: ", b.name)
		if b.seeds > 0 {
			put("seeds: ", strconv.Itoa(b.seeds))
		}
		if b.lastSeed > 0 {
			put("last: ", strconv.Itoa(b.lastSeed))
		}
		put("test: ", b.tests...)
		for _, h := range b.hunks {
			put("@@ ", h.path)
			put(" ", h.before...)
			if len(h.removed) == 1 && len(h.added) > 1 && h.removed[0] == h.added[0] {
				put(" ", h.removed...)
				put("+", h.added[1:]...)
			} else {
				put("-", h.removed...)
				put("+", h.added...)
			}
			put(" ", h.after...)
		}
	}
	return text.String()
}
