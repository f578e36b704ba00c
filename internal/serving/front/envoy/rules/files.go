package rules

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// maxFileBytes is far more than maxNodesPerFile descriptors take.
const maxFileBytes = 64 << 20

// copyName matches what editors and package managers call a copy of a file, such as shop.yaml.bak or #shop.yaml#.
var copyName = regexp.MustCompile(`^#?(.+\.ya?ml).+$`)

// topField matches a field that only rules have, in YAML or JSON, and not that word in a sentence.
var topField = regexp.MustCompile(`(domain|descriptors)["']?\s*:`)

// reading is what one look at the folder found.
type reading struct {
	files []File
	// skipped has a message for each file that is not taken for rules.
	skipped []string
	err     error
}

// read finds the rules in a folder and all below it. Like envoyproxy/ratelimit, it does not go by a file's ending.
func read(folder string) reading {
	w := walk{visited: map[string]bool{}}
	if w.err = w.visit(folder); w.err != nil {
		return reading{err: w.err}
	}
	if len(w.files) == 0 {
		// More likely a lost mount than a wish to lift every limit.
		w.err = fmt.Errorf("%s holds no .yaml or other file of rules", folder)
		for _, message := range w.skipped {
			w.err = fmt.Errorf("%w; %s", w.err, message)
		}
	}
	return w.reading
}

func (r reading) equal(other reading) bool {
	sameFile := func(a, b File) bool { return a.Name == b.Name && bytes.Equal(a.Text, b.Text) }
	return fmt.Sprint(r.err) == fmt.Sprint(other.err) && slices.Equal(r.skipped, other.skipped) && slices.EqualFunc(r.files, other.files, sameFile)
}

// walk follows symbolic links, because every name in a Kubernetes ConfigMap is one.
type walk struct {
	reading
	// visited has real paths. It ends a loop of links, and loads a file with two names once.
	visited map[string]bool
}

func (w *walk) folder(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	has := func(name string) bool {
		return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == name })
	}
	for _, entry := range entries {
		name, child := entry.Name(), filepath.Join(path, entry.Name())
		switch original := copyName.FindStringSubmatch(name); {
		case strings.HasPrefix(name, "..") && has("..data"):
			// A ConfigMap keeps its versions here. The other names are links into the current one.
		case strings.HasPrefix(name, "."):
			w.skip(child, "its name begins with a dot")
		case name == "lost+found":
			w.skip(child, "it belongs to the file system")
		case original != nil && !isYAML(name) && !isFolder(child) && has(original[1]):
			w.skip(child, "its name is that of a copy of "+original[1])
		default:
			if err := w.visit(child); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *walk) visit(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil || w.visited[target] {
		return err
	}
	w.visited[target] = true
	switch {
	case info.IsDir():
		return w.folder(path)
	case !info.Mode().IsRegular():
		w.skip(path, "it is not a regular file")
	case strings.EqualFold(filepath.Ext(path), ".md"):
		w.skip(path, "it is Markdown")
	case info.Size() > maxFileBytes:
		return fmt.Errorf("%s: a file may have %d MiB", path, maxFileBytes>>20)
	default:
		return w.file(path)
	}
	return nil
}

// file takes whatever may have been meant as rules, so that a mistake in it is refused and lifts no limit.
func (w *walk) file(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if isYAML(path) || len(text) == 0 || topField.Match(text) {
		w.files = append(w.files, File{path, text})
	} else {
		w.skip(path, "it names no domain, and does not end in .yaml")
	}
	return nil
}

func (w *walk) skip(path, cause string) {
	w.skipped = append(w.skipped, fmt.Sprintf("%s: not loaded, since %s", path, cause))
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func isYAML(name string) bool {
	ending := strings.ToLower(filepath.Ext(name))
	return ending == ".yaml" || ending == ".yml"
}
