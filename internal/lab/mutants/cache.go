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
// Go keeps what it has compiled for five days, and each build of a bug has it compile some 30 MB that nothing
// will ask for again. So in a run of many builds each gets a cache of its own, which ends with its trial.
type buildCache string

const usersCache buildCache = ""

// warm compiles the packages in these folders, with their tests and all that they import.
func (c buildCache) warm(root string, dirs []string, flags ...string) error {
	args := append([]string{"list", "-export", "-deps", "-test", "-f={{/* nothing */}}"}, flags...)
	for _, dir := range dirs {
		args = append(args, "./"+dir)
	}
	return c.compile(root, args...)
}

// compile runs the go command. The compiler and the linker are short-lived, and gain by collecting less garbage.
func (c buildCache) compile(root string, args ...string) error {
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Env = root, append(c.environment(), "GOGC=400")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("it does not build: %w\n%s", err, out)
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

func (c buildCache) environment() []string {
	if c == usersCache {
		return os.Environ()
	}
	return append(os.Environ(), "GOCACHE="+string(c))
}
