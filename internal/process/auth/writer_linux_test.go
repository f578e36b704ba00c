package auth

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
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
	defer must(os.Open(secretFile)).Close()
	os.Chtimes(secretFile, time.Time{}, time.Now())
	os.WriteFile(users.path, []byte("users: [{name: bob, role: admin, secret_file: s}]"), 0o600)
	if err := users.Reload(); err != nil || ann.Valid() {
		t.Fatalf("a reload gets %v, and the removed user is valid: %v", err, ann.Valid())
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
	if _, err := users.Authenticate("ann", otherSecret[:minSecretBytes]); err == nil {
		t.Error("the start of the new secret logs in")
	}
}

func TestAStalledWriterIsNoticedThoughItsFileGetsAnotherModeOrTime(t *testing.T) {
	users, secretFile := loadAsAnotherUser(t)
	writer := must(os.Create(secretFile))
	defer writer.Close()
	writer.WriteString(otherSecret[:minSecretBytes])
	os.Chmod(secretFile, 0o640)
	os.Chtimes(secretFile, time.Time{}, time.Now().Add(-time.Hour))
	users.Reload()
	if _, err := users.Authenticate("ann", otherSecret[:minSecretBytes]); err == nil {
		t.Error("the start of the new secret logs in")
	}
}

func TestAStalledWriterHoldsUpOnlyItsOwnUsers(t *testing.T) {
	path := usersFile(t, "{name: ann, role: read, prefixes: [''], secret_file: s}", "{name: cy, role: admin, secret_file: s}")
	users := must(LoadUsers(path))
	ann, cy := must(users.Authenticate("ann", secret)), must(users.Authenticate("cy", secret))
	writer := must(os.Create(filepath.Join(filepath.Dir(path), "s")))
	writer.WriteString(otherSecret[:minSecretBytes])
	os.WriteFile(path, []byte("users: [{name: ann, role: admin, secret_file: s}, {name: bob, role: admin, secret_file: s}]"), 0o600)
	for range 2 {
		if err := users.Reload(); err != nil || cy.Valid() || !ann.Valid() || ann.IsAdmin() || !strings.Contains(users.Warning(), "still being written") {
			t.Fatalf("a reload gets %v and warns %q; cy is valid: %t, ann: %t, as an admin: %t", err, users.Warning(), cy.Valid(), ann.Valid(), ann.IsAdmin())
		}
		for _, guess := range []string{secret, otherSecret[:minSecretBytes]} {
			if _, err := users.Authenticate("bob", guess); err == nil {
				t.Errorf("the new user logs in with %q", guess)
			}
		}
	}
	if _, err := LoadUsers(path); !errors.Is(err, errBeingWritten) {
		t.Errorf("a start gets %v", err)
	}
	writer.WriteString(otherSecret[minSecretBytes:])
	writer.Close()
	if users.Reload(); ann.Valid() || !must(users.Authenticate("ann", otherSecret)).IsAdmin() || !must(users.Authenticate("bob", otherSecret)).IsAdmin() {
		t.Error("the finished file is not in force")
	}
}

func TestANewSecretThatIsReadAndTouchedIsTaken(t *testing.T) {
	users, secretFile := loadAsAnotherUser(t)
	os.WriteFile(secretFile, []byte(otherSecret), 0o600)
	must(os.ReadFile(secretFile))
	unix.UtimesNanoAt(unix.AT_FDCWD, secretFile, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_NOW}}, 0) // as touch -cm does
	users.Reload()
	knownbug.Expect(t, "Setting the time of another user's secret file can pass for a stalled write.", "^WRONGPASS", func() error {
		_, err := users.Authenticate("ann", otherSecret)
		return err
	})
	must(os.OpenFile(secretFile, os.O_WRONLY, 0)).Close() // as a plain touch does
	users.Reload()
	must(users.Authenticate("ann", otherSecret))
}
