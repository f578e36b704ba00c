package auth

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errUnfinished = errors.New("was changed in place, and looks unfinished: end its last line, or rename a new file over it")

// secretFiles reads those that one users file names. The start of a secret must not become a password while
// its writer stalls, so a new secret counts only if a line break follows it, or it comes in a new file.
type secretFiles struct {
	dir string
	// before has the versions that are in force, by their paths. after has those that will be, if this reading is applied.
	before, after map[string]fileVersion
}

func newSecretFiles(dir string, inForce map[string]fileVersion) *secretFiles {
	return &secretFiles{dir, inForce, map[string]fileVersion{}}
}

// fileVersion is what a file held when it was taken. The zero version is of no file.
type fileVersion struct {
	file    fileID
	secrets []digest
}

// fileID has the time of a file's birth, since one that is removed and made again often gets the same inode.
type fileID struct {
	info os.FileInfo
	born time.Time
}

func (f fileID) is(other fileID) bool {
	return os.SameFile(f.info, other.info) && f.born.Equal(other.born)
}

// mayBeCutBy reports a text that ends within what may be a new secret. One that begins with a secret in force is no easier to guess than that.
func (v fileVersion) mayBeCutBy(text []byte) bool {
	last := bytes.TrimSpace(text[bytes.LastIndexByte(text, '\n')+1:])
	for end := range len(last) {
		if slices.Contains(v.secrets, sha256.Sum256(last[:end+1])) {
			return false
		}
	}
	return len(text) == 0 || len(last) > 0 && last[0] != '#' && !isRemark(string(last))
}

func (s *secretFiles) read(path string) (secrets, warnings []string, err error) {
	if s.dir != "" && !filepath.IsAbs(path) {
		path = filepath.Join(s.dir, path)
	}
	text, file, err := readText(path)
	if err != nil {
		return nil, nil, fmt.Errorf("secret file: %w", err)
	}
	if was := s.before[path]; was.file.is(file) && was.mayBeCutBy(text) {
		s.after[path] = was
		return nil, nil, fmt.Errorf("%s %w", path, errUnfinished)
	}
	secrets, warnings, err = parseSecrets(path, text)
	taken := fileVersion{file: file}
	for _, secret := range secrets {
		taken.secrets = append(taken.secrets, sha256.Sum256([]byte(secret)))
	}
	s.after[path] = taken
	return secrets, warnings, err
}

func readText(path string) ([]byte, fileID, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fileID{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	info, statErr := file.Stat()
	return text, fileID{info, birthOf(file)}, errors.Join(err, statErr)
}
