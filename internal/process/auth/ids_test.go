package auth

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestWhoMayUseAPersonalID(t *testing.T) {
	users := must(LoadUsers(usersFile(t,
		"{name: gateway, role: spend, prefixes: ['acme:'], owns: ['usage:'], secret_file: s}",
		"{name: acme, role: admin, prefixes: ['acme:'], secret_file: s}",
		"{name: sly, role: admin, prefixes: ['@'], secret_file: s}",
		"{name: reader, role: read, secret_file: s}",
		"{name: edge, role: spend, prefixes: ['acme:', 'globex:', 'usage:'], secret_file: s}",
		"{name: wide, role: spend, secret_file: s}")))
	for _, c := range []struct {
		user, owner, key string
		allowed          bool
	}{
		{"gateway", "gateway", "acme:k", true},
		{"edge", "gateway", "acme:k", true},
		{"wide", "unlisted", "acme:k", true},
		{"edge", "unlisted", "acme:k", false},
		{"acme", "gateway", "acme:k", false},
		{"sly", "gateway", "@k", false},
		{"reader", "gateway", "acme:k", false},
		{"reader", "reader", "acme:k", false},
	} {
		id := (&User{name: c.owner}).PersonalID("order-1")
		look := command.Op{Kind: command.KindDebit, Key: []byte(c.key)}
		err := must(users.Authenticate(c.user, secret)).Allow(look.Append(command.AppendOnce(nil, []byte(id), 1000)))
		if (err == nil) != c.allowed {
			t.Errorf("%s using %s: %v", c.user, id, err)
		}
	}
}
