package docs

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

type journalEntry struct {
	number      int
	file, title string
}

var (
	entryName = regexp.MustCompile(`^(\d+)-`)
	// A title may repeat the entry's number, as in "# 12: Holds".
	entryTitle = regexp.MustCompile(`^# (?:\d+[.:] )?(.+)`)
)

// journalEntries reads the entries that are directly in dir, in the order of their numbers.
func journalEntries(t *testing.T, dir string) (entries []journalEntry) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.md"))
	must(t, err)
	for _, path := range paths {
		file := filepath.Base(path)
		if file == "README.md" {
			continue
		}
		name, title := entryName.FindStringSubmatch(file), entryTitle.FindStringSubmatch(read(t, path))
		if name == nil || title == nil {
			t.Fatalf(`%s must be named NUMBER-title.md, and begin with "# Title"`, path)
		}
		number, err := strconv.Atoi(name[1])
		must(t, err)
		entries = append(entries, journalEntry{number, file, title[1]})
	}
	slices.SortStableFunc(entries, func(a, b journalEntry) int { return cmp.Compare(a.number, b.number) })
	return entries
}

func listOf(entries []journalEntry) string {
	var list strings.Builder
	for _, e := range entries {
		fmt.Fprintf(&list, "- %d: [%s](%s)\n", e.number, e.title, e.file)
	}
	return "\n" + list.String() + "\n"
}

func TestTheJournalListsItsDecisionsByTopic(t *testing.T) {
	unlisted := journalEntries(t, "../journal")
	index := "\n"
	for line := range strings.Lines(read(t, "../journal/topics.txt")) {
		topic, numbers, _ := strings.Cut(line, ":")
		var entries []journalEntry
		for number := range strings.FieldsSeq(numbers) {
			i := slices.IndexFunc(unlisted, func(e journalEntry) bool { return strconv.Itoa(e.number) == number })
			if i < 0 {
				t.Fatalf("topics.txt names %s twice, or it is no entry in journal/", number)
			}
			entries = append(entries, unlisted[i])
			unlisted = slices.Delete(unlisted, i, i+1)
		}
		if len(entries) > 0 {
			index += "## " + topic + "\n" + listOf(entries)
		}
	}
	if len(unlisted) > 0 {
		index += "## Other decisions\n" + listOf(unlisted)
	}
	expectGenerated(t, "../journal/README.md", index)
}

func TestTheJournalListsItsBugs(t *testing.T) {
	expectGenerated(t, "../journal/bugs/README.md", listOf(journalEntries(t, "../journal/bugs")))
}
