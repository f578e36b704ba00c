package auth

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// Secrets are checked with one fast hash and guesses are not throttled much,
// so a secret's only defence is its length.
const minSecretBytes = 16

// fileSpec is the whole file.
type fileSpec struct {
	Users   []userSpec   `yaml:"users"`
	Tenants []tenantSpec `yaml:"tenants"`
}

// userSpec is one user as the operator writes it.
//
// Two of its fields are off if left out. Deadline lets the store drop what a caller has given up on: 0 to 3% of a pipelined
// storm that named one were late (journal/96). Only the operator knows how long callers wait; turn it on for gateways that
// retry, or as none for a loader. MaxConnections keeps a user from taking connections from one that needs most of them. It is
// off because users share them fairly without it; turn it on for those that are not trusted. That gain was not measured
// (journal/77).
type userSpec struct {
	Name           string    `yaml:"name"`
	Role           string    `yaml:"role"`
	Prefixes       yaml.Node `yaml:"prefixes"` // a slice could not tell empty from left out
	Owns           []string  `yaml:"owns"`
	SecretFile     string    `yaml:"secret_file"`
	SecretSHA256   []string  `yaml:"secret_sha256"`
	Deadline       string    `yaml:"deadline"`
	MaxConnections int       `yaml:"max_connections"`
}

// entry is a userSpec that has been checked.
type entry struct {
	name    string
	rights  *rights
	secrets []digest
	// unscoped is set if the user has every key only because prefixes was left
	// out, and is no admin.
	unscoped bool
}

// digest changes whenever the user's rights, limits or secrets do.
func (e entry) digest() digest {
	r := e.rights
	return sha256.Sum256(fmt.Appendf(nil, "%v %q %q %v %t %d %x", r.role, r.prefixes, r.owns, r.deadline, r.patient, r.maxConnections, e.secrets))
}

var (
	validName = regexp.MustCompile(`^[A-Za-z0-9_.@-]{1,64}$`)
	yamlLine  = regexp.MustCompile(`line [0-9]+`)
)

func readUsersFile(path string) ([]entry, *tenant.Set, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, fmt.Errorf("users file: %w", err)
	}
	file, err := decodeFile(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	var entries []entry
	for i, spec := range file.Users {
		e, err := spec.check(filepath.Dir(path))
		if err == nil && slices.ContainsFunc(entries, func(o entry) bool { return o.name == e.name }) {
			err = fmt.Errorf("the name %s is taken", e.name)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s: user %d: %w", path, i+1, err)
		}
		entries = append(entries, e)
	}
	tenants, err := checkTenants(file.Tenants, entries)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return entries, tenants, nil
}

// hasMore reports whether anything but empty documents is left.
func hasMore(decoder *yaml.Decoder) bool {
	for {
		var rest any
		if err := decoder.Decode(&rest); err != nil || rest != nil {
			return err != io.EOF
		}
	}
}

func decodeFile(text []byte) (*fileSpec, error) {
	var file fileSpec
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	// A misspelt "prefixes" would otherwise grant every key.
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil && err != io.EOF {
		// The decoder quotes what it read, which may be a misplaced secret.
		where := yamlLine.FindString(err.Error())
		if where == "" {
			where = "line 1"
		}
		return nil, fmt.Errorf("%s: want `users:`, a list with the fields name, role, prefixes, owns, deadline, max_connections, secret_file and secret_sha256, "+
			"and perhaps `tenants:`, a list with the fields name, prefixes and share", where)
	}
	if hasMore(decoder) {
		return nil, errors.New("the file may hold only one document, but more follows a `---`")
	}
	if len(file.Users) == 0 {
		return nil, errors.New("no users are listed")
	}
	return &file, nil
}

func (s userSpec) check(dir string) (entry, error) {
	if !validName.MatchString(s.Name) {
		return entry{}, errors.New("a name is 1 to 64 letters, digits and _.@-")
	}
	role, ok := map[string]Role{"read": Read, "spend": Spend, "admin": Admin}[s.Role]
	if !ok {
		return entry{}, errors.New("role must be read, spend or admin")
	}
	var prefixes []string
	leftOut := s.Prefixes.IsZero()
	if leftOut {
		prefixes = []string{""}
	} else if s.Prefixes.Decode(&prefixes) != nil {
		return entry{}, errors.New("prefixes must be a list of strings")
	}
	patient := s.Deadline == "none"
	deadline, err := time.ParseDuration(cmp.Or(s.Deadline, "0"))
	if !patient && (err != nil || deadline < 0) {
		return entry{}, errors.New("deadline must be a duration, such as 20ms, or none")
	}
	if s.MaxConnections < 0 {
		return entry{}, errors.New("max_connections must not be negative")
	}
	granted := &rights{role: role, prefixes: prefixes, owns: s.Owns, deadline: deadline, patient: patient, maxConnections: s.MaxConnections}
	secrets, err := s.digests(dir)
	return entry{s.Name, granted, secrets, leftOut && role != Admin}, err
}

func (s userSpec) digests(dir string) ([]digest, error) {
	var all []digest
	for _, text := range s.SecretSHA256 {
		sum, err := hex.DecodeString(text)
		if err != nil || len(sum) != sha256.Size {
			return nil, errors.New("secret_sha256 is a list of 64 hex digits each")
		}
		if digest(sum) == sha256.Sum256(nil) {
			return nil, errors.New("secret_sha256 is the digest of an empty secret")
		}
		all = append(all, digest(sum))
	}
	if path := s.SecretFile; path != "" {
		if !filepath.IsAbs(path) {
			path = filepath.Join(dir, path)
		}
		secrets, err := readSecrets(path)
		if err != nil {
			return nil, err
		}
		for _, secret := range secrets {
			all = append(all, sha256.Sum256([]byte(secret)))
		}
	}
	if len(all) == 0 {
		return nil, errors.New("give secret_file or secret_sha256")
	}
	return all, nil
}

// ReadSecret returns the secret that a process should present: the first in
// the file. Servers accept every line, which is how a secret is rotated.
func ReadSecret(path string) (string, error) {
	secrets, err := readSecrets(path)
	if err != nil {
		return "", err
	}
	return secrets[0], nil
}

func readSecrets(path string) ([]string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("secret file: %w", err)
	}
	var secrets []string
	for line := range strings.Lines(string(text)) {
		switch secret := strings.TrimSpace(line); {
		case len(secret) >= minSecretBytes:
			secrets = append(secrets, secret)
		case secret != "":
			return nil, fmt.Errorf("%s: a secret needs at least %d characters", path, minSecretBytes)
		}
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s holds no secret", path)
	}
	return secrets, nil
}
