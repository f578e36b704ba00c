package main

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
)

// A buildCache is a folder that Go takes as GOCACHE.
//
// Go keeps what it has compiled for five days, and each planted bug has it compile some 30 MB that
// nothing will ask for again. So each bug gets a cache of its own, which ends with its trial.
type buildCache string

// warm compiles the sound product's packages in these folders, with their tests and all that they import.
func (c buildCache) warm(root string, dirs []string) error {
	args := []string{"list", "-export", "-deps", "-test"}
	for _, dir := range dirs {
		args = append(args, "./"+dir)
	}
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Env = root, c.environment()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("the product does not build: %w\n%s", err, out)
	}
	return nil
}

// copyTo gives a new cache all that this one holds. It takes no room, since the files are links.
func (c buildCache) copyTo(other buildCache) error {
	return fs.WalkDir(os.DirFS(string(c)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(string(other), name), 0o700)
		}
		return os.Link(filepath.Join(string(c), name), filepath.Join(string(other), name))
	})
}

func (c buildCache) environment() []string { return append(os.Environ(), "GOCACHE="+string(c)) }
