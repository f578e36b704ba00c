package auth

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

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

// loadAsAnotherUser has one user, ann.
func loadAsAnotherUser(t *testing.T) (users *Users, secretFile string) {
	real := takeLease
	t.Cleanup(func() { takeLease = real })
	takeLease = func(int) error { return unix.EACCES }
	path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
	return must(LoadUsers(path)), filepath.Join(filepath.Dir(path), "s")
}

func TestSettingAFilesTimeIsNoWrite(t *testing.T) {
	users, secretFile := loadAsAnotherUser(t)
	os.WriteFile(secretFile, []byte(otherSecret), 0o600)
	must(os.ReadFile(secretFile))
	for range 2 {
		if err := errors.Join(os.Chtimes(secretFile, time.Time{}, time.Now()), users.Reload()); err != nil {
			t.Error(err)
		}
	}
	must(users.Authenticate("ann", otherSecret))
}

func TestAReaderOfANewSecretBlocksNoRemoval(t *testing.T) {
	users, secretFile := loadAsAnotherUser(t)
	ann := must(users.Authenticate("ann", secret))
	os.WriteFile(secretFile, []byte(otherSecret), 0o600)
	reader := must(os.Open(secretFile))
	os.Chtimes(secretFile, time.Time{}, time.Now())
	os.WriteFile(users.path, []byte("users: [{name: bob, role: admin, secret_file: s}]"), 0o600)
	knownbug.Expect(t, "A reader of another user's secret file can hold up the removal of users.", "is still being written", users.Reload)
	reader.Close()
	if err := users.Reload(); err != nil || ann.Valid() {
		t.Fatalf("with the file closed, a reload gets %v, and the removed user is valid: %v", err, ann.Valid())
	}
	must(users.Authenticate("bob", otherSecret))
}

func TestAStalledWriterIsNoticedInAnotherUsersFile(t *testing.T) {
	for _, nameToWrite := range []func(string) string{
		func(path string) string { return path },
		func(path string) string { os.Remove(path); return path },
		func(path string) string { link := filepath.Join(t.TempDir(), "link"); os.Link(path, link); return link },
	} {
		users, secretFile := loadAsAnotherUser(t)
		writer := must(os.Create(nameToWrite(secretFile)))
		writer.WriteString(otherSecret[:minSecretBytes])
		for range 3 { // each is a reader that comes and goes
			users.Reload()
		}
		if _, err := users.Authenticate("ann", otherSecret[:minSecretBytes]); err == nil {
			t.Error("the start of the new secret logs in")
		}
		writer.WriteString(otherSecret[minSecretBytes:])
		writer.Close()
		users.Reload()
		must(users.Authenticate("ann", otherSecret))
	}
}

func TestAStalledWriterIsNoticedAfterAnOldReaderHasLeft(t *testing.T) {
	users, secretFile := loadAsAnotherUser(t)
	reader := must(os.Open(secretFile))
	os.WriteFile(secretFile, []byte(secret), 0o600)
	writer := must(os.Create(secretFile))
	defer writer.Close()
	reader.Close()
	writer.WriteString(otherSecret[:minSecretBytes])
	users.Reload()
	knownbug.Expect(t, "A stalled writer of another user's secret file can go unnoticed.", `^it logs in$`, func() error {
		if _, err := users.Authenticate("ann", otherSecret[:minSecretBytes]); err == nil {
			return errors.New("it logs in")
		}
		return nil
	})
}
