package backup

import (
	"errors"
	"os"
	"slices"
)

// openedFiles are those of one backup. They stay as they are, whatever replaces them later.
type openedFiles []*os.File

var errReplaced = errors.New("another backup is replacing this one: try again")

// openFiles opens all of Files. They are of one backup, even if the next is being published.
func openFiles(path string) (files openedFiles, err error) {
	const tries = 3 // publishing takes a few renames
	for range tries {
		files, err = openListed(path, Files)
		if err == nil {
			break
		}
	}
	return files, err
}

// openListed lists the files again once all are open. If each is still the one that counts, none is older than another.
func openListed(path string, list func(path string) ([]string, error)) (files openedFiles, err error) {
	names, err := list(path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		file, err := openFile(name)
		if err != nil {
			files.close()
			return nil, err
		}
		files = append(files, file)
	}
	if names[0] == path { // a single file is replaced in one step
		return files, nil
	}
	names, err = list(path)
	if err != nil || !slices.EqualFunc(names, files, isAt) {
		files.close()
		return nil, errReplaced
	}
	return files, nil
}

func (files openedFiles) close() {
	for _, file := range files {
		file.Close()
	}
}
