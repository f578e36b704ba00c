package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
)

var errBeingWritten = errors.New("is still being written: close it, or end its last line")

// addSecretFile refuses no file for its comments. That would leave in force the very secret that was commented out.
func (e *entry) addSecretFile(field form.Field, dir string) error {
	path, err := field.Text()
	switch {
	case err != nil:
		return err
	case path == "" && len(e.secrets) == 0:
		return field.Errorf("is missing: give secret_file or secret_sha256")
	case path == "":
		return nil
	case !filepath.IsAbs(path):
		path = filepath.Join(dir, path)
	}
	secrets, warnings, err := readSecrets(path)
	if errors.Is(err, errBeingWritten) {
		e.unfinished = field.Errorf("cannot be used: %w", err)
	} else if err != nil {
		return field.Errorf("cannot be used: %w", err)
	}
	for _, secret := range secrets {
		e.secrets = append(e.secrets, sha256.Sum256([]byte(secret)))
	}
	e.warnings = warnings
	return nil
}

// ReadSecret returns the secret that a process should present: the first in
// the file. Servers accept every one, which is how a secret is rotated.
func ReadSecret(path string) (string, error) {
	switch secrets, _, err := readSecrets(path); {
	case err != nil:
		return "", err
	case len(secrets) == 0:
		return "", fmt.Errorf("%s holds only comments", path)
	default:
		return secrets[0], nil
	}
}

// remark fits a line with a comment behind it, a ruler, and a comment in another format's style, such as "// old" or ";old".
var remark = regexp.MustCompile(`\s#|^[[:punct:]].*\s|^;|^[[:punct:]]+$`)

func isBase64(text string) bool {
	_, err := base64.StdEncoding.DecodeString(text)
	return err == nil
}

func readSecrets(path string) (secrets, warnings []string, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, fmt.Errorf("secret file: %w", err)
	}
	if isOpen := hasWriter(path, sha256.Sum256(text)); isOpen && !bytes.HasSuffix(text, []byte("\n")) {
		return nil, nil, fmt.Errorf("%s %w", path, errBeingWritten)
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if strings.TrimSpace(string(text)) == "" {
		return nil, nil, fmt.Errorf("%s holds no secret", path)
	}
	for i, line := range strings.Split(string(text), "\n") {
		switch secret := strings.TrimSpace(line); {
		case secret == "" || secret[0] == '#':
		case remark.MatchString(secret), strings.HasPrefix(secret, "//") && !isBase64(secret):
			warnings = append(warnings, fmt.Sprintf("%s:%d looks like a comment, and is no secret", path, i+1))
		case len(secret) < minSecretBytes:
			return nil, nil, fmt.Errorf("%s:%d: a secret needs at least %d characters", path, i+1, minSecretBytes)
		default:
			secrets = append(secrets, secret)
		}
	}
	if len(secrets) == 0 {
		warnings = append(warnings, path+" holds only comments")
	}
	return secrets, warnings, nil
}
