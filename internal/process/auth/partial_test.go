package auth

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func TestNoPartOfAUsersFileGrantsMoreThanTheWhole(t *testing.T) {
	const whole = `users:
  - &ops
    name: ops
    role: admin
    secret_file: s
    prefixes: [""]
    owns: ["usage/other/"]
  - name: acme
    role: admin
    secret_file: s
    # Only its own.
    prefixes:
      - "acme:"
      - tenant-12/
  - secret_file: s
    prefixes: ["gate:"]
    role: spend
    name: gate
    owns:
    - |-
      usage/door/
    - usage/gate/
    plans:
    - pro-trial
    plan_databases:
    - 12
  - <<: *ops
    name: viewer
    prefixes: ["acme:"]
    role: read
    secret_file: s
    owns: []
  - {name: brief, role: admin, secret_file: s, prefixes: [brief/]}
`
	for _, whole := range []string{whole, strings.ReplaceAll(whole, "\n", "\r\n")} {
		path := usersFile(t, "")
		write(t, path, whole)
		meant, _, err := readUsersFile(path, newSecretFiles(filepath.Dir(path), nil))
		if err != nil {
			t.Fatal(err)
		}
		for end := range len(whole) {
			write(t, path, whole[:end])
			entries, _, err := readUsersFile(path, newSecretFiles(filepath.Dir(path), nil))
			if _, refusal := LoadUsers(path); err != nil || refusal != nil {
				continue
			}
			for i, e := range entries {
				due := meant[i].rights
				for _, key := range []string{"globex:", "acme:", "tenant-1/", "usage/other/"} {
					if e.rights.over([]byte(key)) > due.over([]byte(key)) || e.rights.plans.names.Lacks([]byte("pro")) == nil {
						t.Fatalf("%s has too much of %q, or of the plans, by:\n%s", e.name, key, whole[:end])
					}
				}
			}
		}
	}
}

func TestAFileThatIsBeingWrittenChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
		users, secretFile := must(LoadUsers(path)), filepath.Join(filepath.Dir(path), "s")
		ann := must(users.Authenticate("ann", secret))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go Watch(ctx, slog.New(slog.DiscardHandler), nil, time.Second, users)
		write(t, secretFile, secret[:minSecretBytes])
		time.Sleep(1050 * time.Millisecond)
		if _, err := users.Authenticate("ann", secret[:minSecretBytes]); err == nil {
			t.Error("the beginning of a secret logs in")
		}
		write(t, secretFile, secret)
		time.Sleep(2500 * time.Millisecond)
		if !ann.Valid() {
			t.Error("a connection was cut off")
		}
	})
}

func TestACommentIsNoSecret(t *testing.T) {
	path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
	secretFile := filepath.Join(filepath.Dir(path), "s")
	for _, comment := range []string{
		"# rotated every quarter", "#" + otherSecret, "  # " + otherSecret, "#",
		"// rotated every quarter", "; rotated every quarter", "<<<<<<< Updated upstream", "none # rotated every quarter",
		";" + otherSecret, "//" + otherSecret, strings.Repeat("-", 20),
	} {
		write(t, secretFile, comment+"\n"+secret+"\n")
		users := must(LoadUsers(path))
		if _, err := users.Authenticate("ann", strings.TrimSpace(comment)); err == nil || must(ReadSecret(secretFile)) != secret {
			t.Errorf("%q is taken for a secret", comment)
		}
	}
}

func TestAnAuthorityThatIsCutOrCommentedOutIsNotTrusted(t *testing.T) {
	ours, theirs := issue(t, newAuthority(t), "a", true), issue(t, newAuthority(t), "b", true)
	first, second := string(must(os.ReadFile(ours.CA))), string(must(os.ReadFile(theirs.CA)))
	write(t, ours.CA, first+second[:len(second)/2])
	if _, err := LoadCerts(ours); err == nil {
		t.Error("half of a file was loaded")
	}
	for _, commented := range []string{"#" + second, "# " + strings.ReplaceAll(second, "\n", "\n# ") + "\n"} {
		write(t, ours.CA, commented+first)
		if _, ok := handshake(must(LoadCerts(theirs)).Server(), must(LoadCerts(ours)).Client()); ok {
			t.Error("an authority that was commented out is trusted")
		}
	}
}

func TestCommentingOutASecretRevokesIt(t *testing.T) {
	for _, text := range []string{"#" + secret, otherSecret + "\n// " + secret, secret + " # leaked"} {
		path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
		users := must(LoadUsers(path))
		ann := must(users.Authenticate("ann", secret))
		write(t, filepath.Join(filepath.Dir(path), "s"), text)
		if err := users.Reload(); err != nil || ann.Valid() || users.Warning() == "" || strings.Contains(users.Warning(), secret) {
			t.Errorf("%q: the error is %v, the warning %q, and the login is valid: %v", text, err, users.Warning(), ann.Valid())
		}
	}
}

const opsLineByLine = "name: ops\n  role: admin\n  secret_file: s"

func TestOnlyTheEndOfAFileCanLookCutShort(t *testing.T) {
	for _, rest := range []string{"\n- {name: guest, role: read, secret_file: s}", "\ntenants:"} {
		if !must(must(LoadUsers(usersFile(t, opsLineByLine+rest))).Authenticate("ops", secret)).IsAdmin() {
			t.Errorf("before %q, a user without prefixes lacks a key", rest)
		}
	}
}

func TestAUserMayBecomeTheLastButGainsNothingThere(t *testing.T) {
	path := usersFile(t, opsLineByLine, "{name: guest, role: admin, prefixes: [g/], secret_file: s}")
	users := must(LoadUsers(path))
	guest := must(users.Authenticate("guest", secret))
	write(t, path, "users:\n- "+opsLineByLine+"\n- name: guest\n  role: admin\n  secret_file: s\n")
	if users.Reload() == nil || guest.IsAdmin() {
		t.Error("half of a user has every key")
	}
	write(t, path, "users:\n- "+opsLineByLine)
	write(t, filepath.Join(filepath.Dir(path), "s"), otherSecret+"\n")
	if err := users.Reload(); err != nil || guest.Valid() || !strings.Contains(users.Warning(), "the next start will fail") {
		t.Errorf("the error is %v, the warning %q, and the removed user is valid: %v", err, users.Warning(), guest.Valid())
	}
	must(users.Authenticate("ops", otherSecret))
}

func TestHalfOfADatabasesNumberIsRefused(t *testing.T) {
	if _, err := LoadUsers(usersFile(t, "name: ann\n  role: spend\n  prefixes: []\n  secret_file: s\n  plan_databases:\n  - 1")); err == nil {
		t.Error("what may have been 12 is taken for 1")
	}
}

func TestAWholeFileMayEndWithAUserThatHasNoPrefixes(t *testing.T) {
	knownbug.Expect(t, "A15", `must state its own prefixes`, func() error {
		_, err := LoadUsers(usersFile(t, opsLineByLine))
		return err
	})
}
