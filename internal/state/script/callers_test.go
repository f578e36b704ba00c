package script

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script/lua"
)

// namesWithOneOwner takes about a thousand tries.
func namesWithOneOwner() (first, second string) {
	seen := map[command.Owner]string{}
	for i := 0; ; i++ {
		name := fmt.Sprint("user-", i)
		if earlier := seen[command.OwnerOf(name)]; earlier != "" {
			return earlier, name
		}
		seen[command.OwnerOf(name)] = name
	}
}

// logIn returns users with those roles, by name.
func logIn(t *testing.T, roles map[string]string) map[string]*auth.User {
	const secret = "one secret for everybody"
	text, path := "users:\n", filepath.Join(t.TempDir(), "users.yaml")
	for name, role := range roles {
		text += fmt.Sprintf("- {name: %s, role: %s, prefixes: ['k'], secret_sha256: ['%x']}\n", name, role, sha256.Sum256([]byte(secret)))
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := auth.LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	users := map[string]*auth.User{}
	for name := range roles {
		users[name], _ = file.Authenticate(name, secret)
	}
	return users
}

// Two callers never get one interpreter: see lua.TestAChangedInterpreterServesNobodyElse.
func TestEachUserBehindAnEdgeIsACallerOfItsOwn(t *testing.T) {
	twin, otherTwin := namesWithOneOwner()
	users := logIn(t, map[string]string{"edge": "spend", "ann": "read", "mallory": "read", twin: "spend", otherTwin: "spend"})
	w := newWorker()
	w.task = &task{user: &user{userID: userID{name: "edge"}}}
	passing := func(claim command.Call, hops ...string) command.Call {
		cmd := claim.Append(nil, nil)
		for _, hop := range hops {
			if err := users[hop].Allow(cmd); err != nil {
				t.Fatal(err)
			}
		}
		call, _ := cmd.Call()
		return call
	}
	honest := func(name string) command.Call {
		return command.Call{Owner: command.OwnerOf(name), Program: []byte("the same script")}
	}

	var callers []lua.Caller
	for _, name := range []string{"ann", "mallory", twin, otherTwin} {
		caller := w.callerOf(passing(honest(name), name, "edge"))
		if slices.Contains(callers, caller) || caller != w.callerOf(passing(honest(name), name, "edge")) {
			t.Errorf("%s is %+v, which should be its own, and always the same", name, caller)
		}
		callers = append(callers, caller)
	}
	for _, forged := range []command.Call{honest("ann"), passing(honest("ann"), "ann"), passing(honest("ann"), "ann", "edge")} {
		if w.callerOf(passing(forged, "mallory", "edge")) == callers[0] {
			t.Errorf("mallory passed for ann by claiming %+v", forged)
		}
	}
}
