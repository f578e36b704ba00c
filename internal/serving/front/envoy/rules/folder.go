package rules

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

// Folder keeps the rules of a folder current.
//
// It compares contents, and does not ask the kernel for events, so that it
// works alike on network mounts and on the swapped symlinks of a Kubernetes
// ConfigMap.
type Folder struct {
	path string
	set  atomic.Pointer[Set]

	seen   reading // at the last poll
	judged reading // the last that was loaded or refused
}

// reading is what one look at the folder found.
type reading struct {
	files []File
	err   error
}

// Open loads the *.yaml and *.yml files of a folder.
func Open(path string) (*Folder, error) {
	f := &Folder{path: path, seen: read(path)}
	if err := f.judge(); err != nil {
		return nil, err
	}
	return f, nil
}

// Rules returns the newest good set. It is safe to call at any time.
func (f *Folder) Rules() *Set { return f.set.Load() }

// Poll looks at the folder, and reports each change once. If err is not nil,
// the change was refused and the old rules stay. Calls must not overlap.
//
// A change counts only when two polls in a row agree on it: half of a file
// that is being written is often valid YAML, with half of the limits.
func (f *Folder) Poll() (changed bool, err error) {
	before := f.seen
	f.seen = read(f.path)
	if !f.seen.equal(before) || f.seen.equal(f.judged) {
		return false, nil
	}
	return true, f.judge()
}

func (f *Folder) judge() error {
	f.judged = f.seen
	if f.seen.err != nil {
		return f.seen.err
	}
	set, err := Parse(f.seen.files...)
	if err == nil {
		f.set.Store(set)
	}
	return err
}

func read(folder string) (r reading) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return reading{err: err}
	}
	for _, entry := range entries {
		extension := filepath.Ext(entry.Name())
		if strings.HasPrefix(entry.Name(), ".") || extension != ".yaml" && extension != ".yml" {
			continue
		}
		file := File{Name: filepath.Join(folder, entry.Name())}
		if file.Text, err = os.ReadFile(file.Name); err != nil {
			return reading{err: err}
		}
		r.files = append(r.files, file)
	}
	if len(r.files) == 0 {
		// More likely a lost mount than a wish to lift every limit.
		r.err = fmt.Errorf("%s holds no .yaml or .yml file", folder)
	}
	return r
}

func (r reading) equal(other reading) bool {
	sameFile := func(a, b File) bool { return a.Name == b.Name && bytes.Equal(a.Text, b.Text) }
	return fmt.Sprint(r.err) == fmt.Sprint(other.err) && slices.EqualFunc(r.files, other.files, sameFile)
}
