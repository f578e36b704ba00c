package auth

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const (
	secret      = "first-secret-0123456789"
	otherSecret = "other-secret-0123456789"
)

func write(t testing.TB, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// usersFile writes a users file, with secret in the file "s" beside it.
func usersFile(t testing.TB, users ...string) string {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "s"), secret+"\n")
	write(t, filepath.Join(dir, "users.yaml"), "users:\n- "+strings.Join(users, "\n- "))
	return filepath.Join(dir, "users.yaml")
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyTheRightCredentialIsAdmitted(t *testing.T) {
	users := must(LoadUsers(usersFile(t,
		"{name: ann, role: admin, secret_file: s}",
		fmt.Sprintf("{name: default, role: read, secret_sha256: [%x]}", sha256.Sum256([]byte(otherSecret))))))
	basic := func(s string) string { return "Basic " + base64.StdEncoding.EncodeToString([]byte(s)) }
	for header, want := range map[string]string{
		basic("ann:" + secret):           "ann",
		"bearer ann:" + secret:           "ann",
		"Bearer " + otherSecret:          "default",
		basic(":" + otherSecret):         "default",
		"":                               "",
		"Bearer ":                        "",
		"Bearer ann:":                    "",
		"Bearer " + secret:               "",
		"Bearer ann:" + otherSecret:      "",
		"Bearer ann:" + secret[:20]:      "",
		"Bearer ann:" + secret + "x":     "",
		"Bearer bob:" + secret:           "",
		"Digest ann:" + secret:           "",
		"Basic ann:" + secret:            "",
		basic("ann:"+secret) + "garbage": "",
	} {
		user, err := users.AuthenticateHeader(header)
		if (err == nil) != (want != "") || (user != nil) != (want != "") || user != nil && user.Name() != want {
			t.Errorf("%q gave %v, %v; want user %q", header, user, err, want)
		}
	}
	if users.Anonymous().Valid() {
		t.Error("a caller without a credential is valid")
	}
}

func TestWithoutAFileEveryoneIsAnAdmin(t *testing.T) {
	users := must(LoadUsers(""))
	if !users.Anonymous().IsAdmin() || !must(users.AuthenticateHeader("")).IsAdmin() || users.Reload() != nil {
		t.Error("nil Users should admit everyone")
	}
}

func TestBadFilesAreRefusedWithoutQuotingSecrets(t *testing.T) {
	for user, want := range map[string]string{
		"{name: a, role: admin, secret_file: s, prefix: [x]}":                            `yaml:2: a user has no field "prefix"`,
		"{name: a, role: admin, secret_sha256: " + secret + "}":                          "yaml:2: secret_sha256 must be a list",
		"{name: a, role: admin, " + secret + "}":                                         "yaml:2: a user has no field",
		"{name: a, role: admin, secret_file: *" + secret + "}":                           "unknown anchor",
		"name: a\n  role: read\n  role: admin":                                           "yaml:4: role is also on line 3",
		"name: a\n  role: read\n  prefixes:\n  - a\n  -":                                 "yaml:6: an item of prefixes is blank",
		"name: a\n  role: read\n  prefixes:\n  - acme:":                                  "yaml:5: an item of prefixes must be a single value: put it in quotes",
		"name: a\n  role: read\n  owns:\n  - !acme":                                      "yaml:5: an item of owns must be a single value",
		"{name: a, role: read, prefixes: ['acme:*']}":                                    "yaml:2: prefixes takes the starts of keys",
		"{name: a, role: read, deadline: 20}":                                            "yaml:2: deadline must be a time above zero with a unit",
		"{name: a, role: read, deadline: }":                                              "yaml:2: deadline must be",
		"{name: a, role: read, max_connections: 0.5}":                                    "yaml:2: max_connections must be a whole number above zero",
		"{name: a, role: read, max_connections: }":                                       "yaml:2: max_connections must be",
		"{name: a, role: read, secret_file: s}\n-":                                       "yaml:3: name is missing",
		"{name: a, role: admin, secret_sha256: [" + secret + "]}":                        "64 hex digits",
		fmt.Sprintf("{name: a, role: read, secret_sha256: [%x]}", sha256.Sum256(nil)):    "empty secret",
		"{name: a, secret_file: s}":                                                      "role must be",
		"{name: 'a:b', role: read, secret_file: s}":                                      "a name is",
		"{name: a, role: read}":                                                          "give secret_file",
		"{name: a, role: read, secret_file: gone}":                                       "no such file",
		"{name: a, role: read, secret_file: users.yaml}":                                 "at least 16",
		"{name: a, role: read, secret_file: s}\n- {name: a, role: read, secret_file: s}": "user 2: the name a is taken",
		"{name: a, role: read, secret_file: s}\n---\ntenants: [" + secret + "]":          "only one document",
	} {
		_, err := LoadUsers(usersFile(t, user))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret[:7]) {
			t.Errorf("%s: got %v, want %q", user, err, want)
		}
	}
}

func TestFilesAsWindowsSavesThemAreRead(t *testing.T) {
	path := usersFile(t, "")
	write(t, path, "\ufeffusers:\r\n- &ann {name: ann, role: Admin, secret_file: s}\r\n- {<<: *ann, name: bob}\r\ntenants:\r\n")
	write(t, filepath.Join(filepath.Dir(path), "s"), "\ufeff"+secret+"\r\n")
	if !must(must(LoadUsers(path)).Authenticate("bob", secret)).IsAdmin() {
		t.Error("bob is no admin")
	}
}

func TestReloadReachesUsersWhoAreLoggedIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
		users := must(LoadUsers(path))
		var log strings.Builder
		change := func(name, text string) {
			ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
			defer cancel()
			write(t, filepath.Join(filepath.Dir(path), name), text)
			Watch(ctx, slog.New(slog.NewTextHandler(&log, nil)), nil, time.Second, users, (*Certs)(nil))
		}
		old := must(users.Authenticate("ann", secret))

		change("s", otherSecret+"\n"+secret)
		rotated := must(users.Authenticate("ann", otherSecret))
		if !old.IsAdmin() {
			t.Error("adding a secret cut off the old one")
		}

		change("s", otherSecret)
		if _, err := users.Authenticate("ann", secret); err == nil || old.Valid() || !rotated.IsAdmin() {
			t.Error("withdrawing a secret should cut off its logins, and no others")
		}

		change("users.yaml", "users: [")
		if !rotated.IsAdmin() || strings.Count(log.String(), "cannot reload") != 1 {
			t.Errorf("a bad file should be reported once and change nothing; log: %s", &log)
		}

		change("users.yaml", "users: [{name: ann, role: read, prefixes: [x], secret_file: s}]")
		if rotated.IsAdmin() || rotated.Sees([]byte("y")) || !rotated.Sees([]byte("x1")) {
			t.Error("new rights did not reach the user")
		}

		change("users.yaml", "users: [{name: bob, role: read, secret_file: s}]")
		if rotated.Valid() {
			t.Error("a removed user is still valid")
		}
	})
}

func TestAnExposedPortNeedsCredentials(t *testing.T) {
	users := must(LoadUsers(usersFile(t, "{name: a, role: read, secret_file: s}")))
	files := issue(t, newAuthority(t), "replica", true)
	certs, clientsOnly := must(LoadCerts(files)), must(LoadCerts(CertFiles{Cert: files.Cert, Key: files.Key}))
	for addr, loopback := range map[string]bool{
		"127.0.0.1:1": true, "127.9.9.9:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "10.0.0.1:1": false, "localhost.example.com:1": false, "nonsense": false,
	} {
		for _, c := range []struct {
			exposure     Exposure
			client, peer bool
		}{
			{Exposure{}, false, false},
			{Exposure{Insecure: true}, true, true},
			{Exposure{Users: users}, true, false},
			{Exposure{Certs: certs}, false, true},
			{Exposure{Certs: clientsOnly}, false, false},
		} {
			client, peer := c.exposure.CheckClientPort("--listen", addr), c.exposure.CheckPeerPort(addr)
			if (client == nil) != (loopback || c.client) || (peer == nil) != (loopback || c.peer) {
				t.Errorf("%s with %+v: %v; %v", addr, c.exposure, client, peer)
			}
		}
	}
}
