package auth

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

var startOfOther = otherSecret[:minSecretBytes]

func loadAnn(t *testing.T) (users *Users, secretFile string) {
	path := usersFile(t, "{name: ann, role: admin, secret_file: s}")
	return must(LoadUsers(path)), filepath.Join(filepath.Dir(path), "s")
}

func logsIn(users *Users, secret string) bool {
	users.Reload()
	_, err := users.Authenticate("ann", secret)
	return err == nil
}

func TestTheStartOfASecretIsNoneUntilItsLineEnds(t *testing.T) {
	for name, meanwhile := range map[string]func(writer *os.File){
		"its writer stalls": func(*os.File) {},
		"its writer dies":   func(writer *os.File) { writer.Close() },
		"it gets a mode and a time": func(writer *os.File) {
			writer.Chmod(0o640)
			os.Chtimes(writer.Name(), time.Time{}, time.Now().Add(-time.Hour))
		},
	} {
		for _, linesBefore := range []string{"", secret + "\n"} {
			users, secretFile := loadAnn(t)
			writer := must(os.Create(secretFile))
			defer writer.Close()
			writer.WriteString(linesBefore + startOfOther)
			meanwhile(writer)
			for range 2 {
				if logsIn(users, startOfOther) {
					t.Errorf("if %s after %q, the start of a secret logs in", name, linesBefore)
				}
				if logsIn(users, secret) != (linesBefore != "") {
					t.Errorf("if %s after %q, the old secret does not go by the file", name, linesBefore)
				}
			}
			os.WriteFile(secretFile, []byte(otherSecret+"\n"), 0o600)
			must(os.ReadFile(secretFile))
			os.Chtimes(secretFile, time.Time{}, time.Now())
			if !logsIn(users, otherSecret) || logsIn(users, secret) {
				t.Errorf("if %s, the finished file is not in force", name)
			}
		}
	}
}

func TestARenamedFileNeedsNoLineBreak(t *testing.T) {
	users, secretFile := loadAnn(t)
	os.WriteFile(secretFile+".new", []byte(otherSecret), 0o600)
	os.Rename(secretFile+".new", secretFile)
	for range 2 {
		if !logsIn(users, otherSecret) || logsIn(users, secret) || users.Warning() != "" {
			t.Errorf("the new file is not in force: %s", users.Warning())
		}
		os.Chtimes(secretFile, time.Time{}, time.Now())
	}
}

func TestTheStartOfANewFileCountsOnlyUntilItGoesOn(t *testing.T) {
	users, secretFile := loadAnn(t)
	os.Rename(secretFile, secretFile+".old")
	writer := must(os.Create(secretFile))
	writer.WriteString(startOfOther)
	writer.Close() // as when it dies
	knownbug.Expect(t, "A14", `^it logs in$`, func() error {
		if logsIn(users, startOfOther) {
			return errors.New("it logs in")
		}
		return nil
	})
	os.WriteFile(secretFile, []byte(otherSecret), 0o600)
	if logsIn(users, startOfOther) || !logsIn(users, otherSecret) {
		t.Error("the start of the secret has outlasted its end")
	}
}

func TestASecretThatLeavesItsFileEndsAtOnce(t *testing.T) {
	for name, replace := range map[string]func(path string){
		"replaced in place, with no line break": func(path string) { os.WriteFile(path, []byte(otherSecret), 0o600) },
		"replaced by a few characters":          func(path string) { os.WriteFile(path, []byte("x"), 0o600) },
		"emptied in place":                      func(path string) { os.WriteFile(path, nil, 0o600) },
		"replaced by an empty file": func(path string) {
			os.WriteFile(path+".new", nil, 0o600)
			os.Rename(path+".new", path)
		},
	} {
		users, secretFile := loadAnn(t)
		ann := must(users.Authenticate("ann", secret))
		before := users.inventory()
		replace(secretFile)
		for range 2 {
			if logsIn(users, secret) || ann.Valid() || users.Warning() == "" {
				t.Errorf("%s: the old secret is in force, or the warning is only %q", name, users.Warning())
			}
		}
		if told := users.inventory().changesSince(before); told != "changed user ann" {
			t.Errorf("%s: the audit log would say %q", name, told)
		}
	}
}

func TestAUserGetsItsNewRightsWhileItsSecretFileIsHalfWritten(t *testing.T) {
	path := usersFile(t, "{name: ann, role: admin, secret_file: s}", "{name: cy, role: admin, secret_file: s}")
	users := must(LoadUsers(path))
	ann := must(users.Authenticate("ann", secret))
	cy := must(users.Authenticate("cy", secret))
	writer := must(os.Create(filepath.Join(filepath.Dir(path), "s")))
	defer writer.Close()
	writer.WriteString(secret + "\n" + startOfOther)
	os.WriteFile(path, []byte("users: [{name: ann, role: read, prefixes: [''], secret_file: s}, {name: bob, role: admin, secret_file: s}]"), 0o600)
	for range 2 {
		err := users.Reload()
		if _, refusal := users.Authenticate("bob", startOfOther); refusal == nil {
			t.Error("the new user logs in with the start of a secret")
		}
		if err != nil || cy.Valid() || !ann.Valid() || ann.IsAdmin() || !strings.Contains(users.Warning(), "end that line") {
			t.Fatalf("a reload gets %v and warns %q; cy is valid: %t, ann: %t, as an admin: %t", err, users.Warning(), cy.Valid(), ann.Valid(), ann.IsAdmin())
		}
	}
	writer.WriteString(otherSecret[minSecretBytes:] + "\n")
	if !logsIn(users, otherSecret) || !ann.Valid() {
		t.Error("the finished file is not in force")
	}
}
