package auth

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func TestTheStartOfASecretIsNoneWhileItsWriterStalls(t *testing.T) {
	path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
	users := must(LoadUsers(path))
	ann, start := must(users.Authenticate("ann", secret)), otherSecret[:minSecretBytes]
	writer := must(os.Create(filepath.Join(filepath.Dir(path), "s")))
	writer.WriteString(start)
	users.Reload()
	if _, err := users.Authenticate("ann", start); err == nil || !ann.Valid() {
		t.Errorf("the start of the new secret gets %v, and the old one is valid: %v", err, ann.Valid())
	}
	writer.Close()
	users.Reload()
	knownbug.Expect(t, "A secret file whose writer has died can make a password of a secret's start.", `^it logs in$`, func() error {
		if _, err := users.Authenticate("ann", start); err == nil {
			return errors.New("it logs in")
		}
		return nil
	})
}

func TestAStalledWriterIsNoticedInAnotherUsersFile(t *testing.T) {
	defer func(real func(int) error) { takeLease = real }(takeLease)
	takeLease = func(int) error { return unix.EACCES }
	for _, isRemovedFirst := range []bool{false, true} {
		path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
		users, secretFile := must(LoadUsers(path)), filepath.Join(filepath.Dir(path), "s")
		if isRemovedFirst {
			os.Remove(secretFile)
		}
		writer := must(os.Create(secretFile))
		writer.WriteString(otherSecret[:minSecretBytes])
		users.Reload()
		if _, err := users.Authenticate("ann", otherSecret[:minSecretBytes]); err == nil {
			t.Error("the start of the new secret logs in")
		}
		writer.WriteString(otherSecret[minSecretBytes:])
		writer.Close()
		users.Reload()
		must(users.Authenticate("ann", otherSecret))
	}
}
