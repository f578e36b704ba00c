package marker

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
)

// PathInMemory returns a path in DefaultDir for something else that must outlast its process, and must end with the machine's boot.
func PathInMemory(name string) (string, error) {
	dir := DefaultDir()
	if err := makePrivate(dir); err != nil {
		return "", err
	}
	boot, err := bootOf(dir)
	sum := sha256.Sum256(fmt.Append(nil, boot, " ", name))
	return filepath.Join(dir, fmt.Sprintf("%x", sum[:16])), err
}

// Boot names the machine's present boot, in letters and digits. A virtual machine that resumes from a snapshot gets another name, if it can tell.
func Boot() (string, error) {
	id, err := bootID()
	sum := sha256.Sum256(fmt.Append(nil, id, " ", Generation()))
	return fmt.Sprintf("%x", sum[:8]), err
}
