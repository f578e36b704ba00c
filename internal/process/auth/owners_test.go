package auth

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestASessionIsForItsOwnerAndThoseWithAllItsRights(t *testing.T) {
	const secret = "one secret for everybody"
	text, path := "users:\n", filepath.Join(t.TempDir(), "users.yaml")
	for name, rights := range map[string]string{
		"root":   "role: admin",
		"edge":   "role: spend, prefixes: ['a:', 'b:']",
		"a":      "role: spend, prefixes: ['a:']",
		"b":      "role: spend, prefixes: ['b:']",
		"reader": "role: read, prefixes: ['a:']",
		"keeper": "role: spend, prefixes: ['a:'], owns: ['a:usage:']",
	} {
		text += fmt.Sprintf("- {name: %s, %s, secret_sha256: ['%x']}\n", name, rights, sha256.Sum256([]byte(secret)))
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	users, err := LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	everybody := []string{"root", "edge", "a", "b", "reader", "keeper", "stranger"}
	for name, named := range map[string][]string{"root": everybody, "edge": {"edge", "a", "b", "reader"}, "b": {"b"}, "reader": {"reader"}} {
		user, _ := users.Authenticate(name, secret)
		for _, other := range everybody {
			if claimed := command.OwnerOf(other); (user.ActFor(claimed) == claimed) != slices.Contains(named, other) {
				t.Errorf("a read that %s sends for %s takes the wrong turn", name, other)
			}
			look := command.Spend{Sources: []command.Source{{Key: []byte("a:k"), Plan: []byte("pro")}}}.Append(nil)
			if err := user.Allow(command.AppendNumbered(nil, look, command.OwnerOf(other).NewSessionID(1e18, 7), 1, 0)); name != "b" && (err == nil) != slices.Contains(named, other) {
				t.Errorf("a look that %s sends for %s: %v", name, other, err)
			}
		}
	}
	for name, allowed := range map[string][]string{
		"root": everybody, "edge": {"edge", "a", "b"}, "a": {"a"}, "keeper": {"keeper", "a"},
	} {
		user, _ := users.Authenticate(name, secret)
		may := func(owner command.Owner) bool {
			debit := command.Op{Kind: command.KindDebit, Key: []byte("a:k"), N: 1}.Append(nil)
			return user.Allow(command.AppendNumbered(nil, debit, owner.NewSessionID(1e18, 7), 1, 0)) == nil
		}
		for _, owner := range everybody {
			if got := may(command.OwnerOf(owner)); got != slices.Contains(allowed, owner) {
				t.Errorf("%s in a session of %s: allowed is %v", name, owner, got)
			}
		}
		if got := may(command.Nobody); got != (name == "root") {
			t.Errorf("%s in a session without an owner: allowed is %v", name, got)
		}
	}
}
