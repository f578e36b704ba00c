package auth

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
)

// addSecretFile refuses no file for its comments. That would leave in force the very secret that was commented out.
func (e *entry) addSecretFile(field form.Field, files *secretFiles) error {
	path, err := field.Text()
	switch {
	case err != nil:
		return err
	case path == "" && len(e.secrets) == 0:
		return field.Errorf("is missing: give secret_file or secret_sha256")
	case path == "":
		return nil
	}
	secrets, warnings, err := files.read(path)
	if err != nil {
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
	file, err := readSecretFile(path)
	if err != nil {
		return "", err
	}
	secrets, _, err := parseSecrets(path, file.text)
	switch {
	case err != nil:
		return "", err
	case len(secrets) == 0:
		return "", fmt.Errorf("%s holds no secret", path)
	default:
		return secrets[0], nil
	}
}

// remark fits a line with a comment behind it, a ruler, and a comment in another format's style, such as "// old" or ";old".
var remark = regexp.MustCompile(`\s#|^[[:punct:]].*\s|^;|^[[:punct:]]+$`)

func isRemark(line string) bool {
	return remark.MatchString(line) || strings.HasPrefix(line, "//") && !isBase64(line)
}

func isBase64(text string) bool {
	_, err := base64.StdEncoding.DecodeString(text)
	return err == nil
}

func parseSecrets(path string, text []byte) (secrets, warnings []string, err error) {
	for i, line := range strings.Split(string(text), "\n") {
		switch secret := strings.TrimSpace(line); {
		case secret == "" || secret[0] == '#':
		case isRemark(secret):
			warnings = append(warnings, fmt.Sprintf("%s:%d looks like a comment, and is no secret", path, i+1))
		case len(secret) < minSecretBytes:
			return nil, nil, fmt.Errorf("%s:%d: a secret needs at least %d characters", path, i+1, minSecretBytes)
		default:
			secrets = append(secrets, secret)
		}
	}
	if len(secrets) == 0 {
		warnings = append(warnings, path+" holds no secret")
	}
	return secrets, warnings, nil
}
