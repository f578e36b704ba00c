package faults

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyhouse/tallyhouse/internal/lab/hostile"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// user is a credential. The zero value is for a cluster that asks for none.
type user struct {
	name, secret string
	// tls is nil for plain TCP.
	tls *tls.Config
}

const secretSuffix = "-0123456789abcdef"

func newUser(name string) user { return user{name: name, secret: name + secretSuffix} }

var (
	adminUser, edgeUser, tenantUser = newUser("ops"), newUser("edge"), newUser("tenant")
	// These two mean harm, and are confined to one prefix.
	readerUser, spenderUser = newUser("reader"), newUser("spender")
	// The clerks' user is confined too, so that its Idempotency-Keys count for its share.
	clerkUser = newUser("clerk")
	// Each lone attack has a spender of its own. One that has used up its room for sessions
	// gets none back for ten minutes, and would have all of a later attack refused.
	loners = []user{newUser("loner1"), newUser("loner2"), newUser("loner3"), newUser("loner4"), newUser("loner5")}
)

const usersFile = `users:
  - {name: ops, role: admin, secret_file: ops.secret}
  - {name: edge, role: admin, secret_file: edge.secret}
  - {name: tenant, role: admin, secret_file: tenant.secret}
  - {name: reader, role: read, prefixes: [%[1]q], secret_file: reader.secret}
  - {name: spender, role: spend, prefixes: [%[1]q], plans: ["*"], secret_file: spender.secret}
  - {name: loner1, role: spend, prefixes: [%[1]q], plans: ["*"], secret_file: loner1.secret}
  - {name: loner2, role: spend, prefixes: [%[1]q], plans: ["*"], secret_file: loner2.secret}
  - {name: loner3, role: spend, prefixes: [%[1]q], plans: ["*"], secret_file: loner3.secret}
  - {name: loner4, role: spend, prefixes: [%[1]q], plans: ["*"], secret_file: loner4.secret}
  - {name: loner5, role: spend, prefixes: [%[1]q], plans: ["*"], secret_file: loner5.secret}
  - {name: clerk, role: admin, prefixes: [%[2]q], secret_file: clerk.secret}
%[3]s`

func (u user) dial(ctx context.Context, address string) (*workload.Client, error) {
	return workload.DialTLS(ctx, address, u.name, u.secret, u.tls)
}

func (u user) asAttacker() hostile.User {
	return hostile.User{Name: u.name, Writes: u != readerUser, Victims: []string{tenantUser.name, edgeUser.name}}
}

func (r *round) secretFile(u user) string { return filepath.Join(r.Dir, u.name+".secret") }

// requireUsers makes every process of a Hostile round ask for credentials.
func (r *round) requireUsers() error {
	if !r.Hostile {
		return nil
	}
	path := filepath.Join(r.Dir, "users.yaml")
	err := os.WriteFile(path, fmt.Appendf(nil, usersFile, hostile.Prefix, booksPrefix, r.tenantsSection()), 0o600)
	for _, u := range append([]user{adminUser, edgeUser, tenantUser, readerUser, spenderUser, clerkUser}, loners...) {
		err = errors.Join(err, os.WriteFile(r.secretFile(u), []byte(u.secret), 0o600))
	}
	for _, p := range r.processes {
		p.Flags = append(p.Flags, "--users", path)
		p.Client.Authorization = "Bearer " + r.admin.name + ":" + r.admin.secret
	}
	front := r.processes[edge]
	front.Flags = append(front.Flags, "--user", edgeUser.name, "--secret-file", r.secretFile(edgeUser))
	return err
}
