package rules

import (
	"sync/atomic"
	"time"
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

// Open loads the rules in a folder and its subfolders.
func Open(path string) (*Folder, error) {
	f := &Folder{path: path, seen: read(path)}
	if err := f.judge(time.Time{}); err != nil {
		return nil, err
	}
	return f, nil
}

// Rules returns the newest good set. It is safe to call at any time.
func (f *Folder) Rules() *Set { return f.set.Load() }

// Poll looks at the folder, and reports each change once. If err is not nil,
// the change was refused and the old rules stay. The time is the cluster's. Calls must not overlap.
//
// A change counts only when two polls in a row agree on it: half of a file
// that is being written is often valid YAML, with half of the limits.
func (f *Folder) Poll(now time.Time) (changed bool, err error) {
	before := f.seen
	f.seen = read(f.path)
	if !f.seen.equal(before) || f.seen.equal(f.judged) {
		return false, nil
	}
	return true, f.judge(now)
}

func (f *Folder) judge(now time.Time) error {
	f.judged = f.seen
	if f.seen.err != nil {
		return f.seen.err
	}
	set, err := Parse(f.seen.files...)
	if err != nil {
		return err
	}
	set.Warnings = append(set.Warnings, f.seen.skipped...)
	if before := f.set.Load(); before != nil {
		set.noteRetired(before)
		set.noteRemovals(before, now)
	}
	f.set.Store(set)
	return nil
}
