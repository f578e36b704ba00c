package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A page is a Markdown file, split into its prose and its fenced blocks.
type page struct {
	path   string
	prose  string
	blocks []block
}

type block struct{ language, text string }

var fence = regexp.MustCompile("(?ms)^ *```(\\w*)\n(.*?)^ *```$")

func readPage(t *testing.T, path string) page {
	text := read(t, path)
	p := page{path: path, prose: fence.ReplaceAllString(text, "")}
	for _, match := range fence.FindAllStringSubmatch(text, -1) {
		p.blocks = append(p.blocks, block{match[1], match[2]})
	}
	return p
}

func (p page) blocksIn(language string) (texts []string) {
	for _, b := range p.blocks {
		if b.language == language {
			texts = append(texts, b.text)
		}
	}
	return texts
}

func pagesUnder(t *testing.T, root string) (pages []page) {
	notOurs := []string{".git", ".tools", ".venv", "bin", "out", "data", "node_modules"}
	must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(notOurs, entry.Name()) {
			return filepath.SkipDir
		}
		if filepath.Ext(path) == ".md" {
			pages = append(pages, readPage(t, path))
		}
		return err
	}))
	return pages
}

// usersPages say what is true now, unlike the journal's.
func usersPages(t *testing.T) []page {
	return append(pagesUnder(t, "."), readPage(t, "../README.md"))
}

var (
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// links gives each target inside the repository, as a path and perhaps an anchor.
func (p page) links() (targets [][2]string) {
	for _, match := range link.FindAllStringSubmatch(inlineCode.ReplaceAllString(p.prose, ""), -1) {
		switch path, anchor, _ := strings.Cut(match[1], "#"); {
		case path == "":
			targets = append(targets, [2]string{p.path, anchor})
		case !strings.Contains(path, "://"):
			targets = append(targets, [2]string{filepath.Join(filepath.Dir(p.path), path), anchor})
		}
	}
	return targets
}

// hasAnchor names headings as GitHub does.
func (p page) hasAnchor(anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(p.prose, -1), func(match []string) bool {
		return anchor == anchorOf(match[1])
	})
}

func anchorOf(title string) string {
	return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
}

func TestTheReadmeListsEveryKnownIssue(t *testing.T) {
	list := ""
	for _, match := range regexp.MustCompile(`(?m)^## (.+)|^### (K\d+\. (.+))`).FindAllStringSubmatch(read(t, "known-issues.md"), -1) {
		if section := match[1]; section != "" {
			list += "\n**" + section + "**\n\n"
		} else {
			list += "- [" + match[3] + "](docs/known-issues.md#" + anchorOf(match[2]) + ")\n"
		}
	}
	expectGenerated(t, "../README.md", list+"\n")
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, p := range pagesUnder(t, "..") {
		for _, target := range p.links() {
			path, anchor := target[0], target[1]
			if _, err := os.Stat(path); err != nil {
				t.Errorf("%s links to %s, which does not exist", p.path, path)
			} else if anchor != "" && !readPage(t, path).hasAnchor(anchor) {
				t.Errorf("%s links to %s, which has no heading #%s", p.path, path, anchor)
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	index := readPage(t, "README.md")
	links := index.links()
	for _, p := range pagesUnder(t, ".") {
		listed := slices.ContainsFunc(links, func(target [2]string) bool { return target[0] == p.path })
		if !listed && p.path != index.path {
			t.Errorf("%s does not list %s", index.path, p.path)
		}
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheLessonsPageQuotesWhatTheirStoriesPrint(t *testing.T) {
	paths, err := filepath.Glob("../internal/lab/sim/testdata/lesson-*.txt")
	must(t, err)
	var printed []string
	for _, path := range paths {
		for _, match := range regexp.MustCompile(`(?m)^----\n((?:.+\n)+)`).FindAllStringSubmatch(read(t, path), -1) {
			printed = append(printed, match[1])
		}
	}
	quoted := readPage(t, "internals/by-example.md").blocksIn("text")
	if len(printed) == 0 || !slices.Equal(quoted, printed) {
		t.Errorf("by-example.md must quote these transcripts, in this order:\n%s", strings.Join(printed, "\n"))
	}
}
