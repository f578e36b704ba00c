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

// secretFiles reads those that one users file names. The start of a secret must not become a password while its writer
// stalls. So a new secret that no line break follows counts only in a new file, which nobody is still writing.
// Such a doubt is only about that line: the secrets that the file no longer has end at once.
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
	return len(last) > 0 && last[0] != '#' && !isRemark(string(last))
}

func (s *secretFiles) read(path string) (secrets, warnings []string, err error) {
	if s.dir != "" && !filepath.IsAbs(path) {
		path = filepath.Join(s.dir, path)
	}
	file, err := readSecretFile(path)
	if err != nil {
		return nil, nil, err
	}
	was, wasInForce := s.before[path]
	text := file.text
	mayBeCut := (file.hasWriter || was.file.is(file.id)) && was.mayBeCutBy(text)
	if mayBeCut {
		text = text[:bytes.LastIndexByte(text, '\n')+1]
	}
	isBlank := len(bytes.TrimSpace(text)) == 0
	if isBlank && !mayBeCut && !wasInForce {
		return nil, nil, fmt.Errorf("%s holds no secret", path)
	}
	secrets, warnings, err = parseSecrets(path, text)
	if mayBeCut {
		warnings = append(warnings, path+" may be half written, so its last line is no secret yet: end that line, or rename a whole file over it")
	}
	if isBlank && !mayBeCut {
		warnings = append(warnings, "the next start will fail unless "+path+" has a secret or a comment")
	}
	if mayBeCut || isBlank {
		s.after[path] = was // the finished text is compared with the last whole one
		return secrets, warnings, err
	}
	taken := fileVersion{file: file.id}
	for _, secret := range secrets {
		taken.secrets = append(taken.secrets, sha256.Sum256([]byte(secret)))
	}
	s.after[path] = taken
	return secrets, warnings, err
}

// secretFile is what one reading has found.
type secretFile struct {
	text      []byte
	id        fileID
	hasWriter bool
}

func readSecretFile(path string) (secretFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return secretFile{}, fmt.Errorf("secret file: %w", err)
	}
	defer file.Close()
	found := secretFile{hasWriter: hasWriter(file)}
	found.text, err = io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	info, statErr := file.Stat()
	found.id = fileID{info, birthOf(file)}
	if err := errors.Join(err, statErr); err != nil {
		return secretFile{}, fmt.Errorf("secret file: %w", err)
	}
	return found, nil
}
