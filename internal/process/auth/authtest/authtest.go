// Package authtest makes users and certificates for the tests of front ends.
package authtest

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// Bearer is the Authorization value of one of the users in UsersFile.
func Bearer(name string) string { return "Bearer " + name + ":" + secret(name) }

func secret(name string) string { return "the-long-secret-of-" + name }

// UsersFile lists "admin", over every key; "gateway" and "twin", who may spend
// under "shop:"; and "reader", who may read there.
func UsersFile(t testing.TB) string {
	t.Helper()
	text := "users:\n"
	for name, rights := range map[string]string{
		"admin":   "role: admin",
		"gateway": "role: spend, prefixes: ['shop:']",
		"twin":    "role: spend, prefixes: ['shop:']",
		"reader":  "role: read, prefixes: ['shop:']",
	} {
		text += fmt.Sprintf("- {name: %s, %s, secret_sha256: ['%x']}\n", name, rights, sha256.Sum256([]byte(secret(name))))
	}
	path := filepath.Join(t.TempDir(), "users.yaml")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// Users loads UsersFile.
func Users(t testing.TB) *auth.Users {
	t.Helper()
	users, err := auth.LoadUsers(UsersFile(t))
	must(t, err)
	return users
}

// Certificate is one for 127.0.0.1, from an authority of its own.
type Certificate struct {
	auth.CertFiles
	Server, Client *tls.Config
}

// NewCertificate founds an authority and issues a Certificate.
func NewCertificate(t testing.TB, moreHosts ...string) Certificate {
	t.Helper()
	authority, err := auth.OpenAuthority(t.TempDir())
	must(t, err)
	files, err := authority.Issue(auth.Subject{Name: "node", Hosts: append([]string{"127.0.0.1"}, moreHosts...), Replica: true, Lifetime: time.Hour})
	must(t, err)
	certs, err := auth.LoadCerts(files)
	must(t, err)
	root, err := os.ReadFile(files.CA)
	must(t, err)
	client := &tls.Config{RootCAs: x509.NewCertPool()}
	client.RootCAs.AppendCertsFromPEM(root)
	return Certificate{files, certs.Server(), client}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
