package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/durable"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// Certificates start in the past, for machines whose clocks are behind.
	backdate = time.Hour
)

// Authority signs one cluster's certificates, and keeps them in a folder as
// NAME.crt and NAME.key beside its own ca.crt and ca.key.
type Authority struct {
	dir  string
	cert *x509.Certificate
	key  crypto.PrivateKey
}

// Subject describes a certificate to issue.
type Subject struct {
	// Name is the stem of the two file names.
	Name string
	// Hosts are the DNS names and IP addresses that clients will dial.
	Hosts []string
	// Replica lets the holder take part in the protocol.
	Replica bool
	// Follower lets it copy the state.
	Follower bool
	Lifetime time.Duration
}

// OpenAuthority loads the authority in dir, or makes one if there is none.
func OpenAuthority(dir string) (*Authority, error) {
	a := &Authority{dir: dir}
	files := a.files("ca")
	if _, err := os.Stat(files.Cert); errors.Is(err, fs.ErrNotExist) {
		if err := a.found(); err != nil {
			return nil, err
		}
	}
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		return nil, fmt.Errorf("certificate authority in %s: %w", dir, err)
	}
	a.cert, a.key = pair.Leaf, pair.PrivateKey
	return a, nil
}

func (a *Authority) found() error {
	key := a.files("ca").Key
	if _, err := os.Stat(key); err == nil {
		return fmt.Errorf("%s has no ca.crt beside it: put that back, or move the key away to make a new authority", key)
	}
	if err := durable.MkdirAll(a.dir, 0o700); err != nil {
		return err
	}
	// The random part tells an old authority from a new one during a rotation.
	template := newTemplate("Tallyhouse authority "+rand.Text()[:8], authorityLifetime)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	return a.sign("ca", template)
}

// Issue writes a certificate with a new key, replacing any of the same name.
func (a *Authority) Issue(s Subject) (CertFiles, error) {
	if !validName.MatchString(s.Name) || s.Name == "ca" {
		return CertFiles{}, fmt.Errorf("%q cannot name a certificate", s.Name)
	}
	template := newTemplate(s.Name, s.Lifetime)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range s.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if s.Replica {
		template.DNSNames = append(template.DNSNames, PeerName)
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	} else if template.VerifyHostname(PeerName) == nil {
		return CertFiles{}, fmt.Errorf("only a replica's certificate may cover the name %s", PeerName)
	}
	if s.Follower {
		template.DNSNames = append(template.DNSNames, FollowerName)
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	} else if template.VerifyHostname(FollowerName) == nil {
		return CertFiles{}, fmt.Errorf("only a follower's certificate may cover the name %s", FollowerName)
	}
	return a.files(s.Name), a.sign(s.Name, template)
}

func newTemplate(name string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(lifetime),
		BasicConstraintsValid: true,
	}
}

func (a *Authority) sign(name string, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signer := a.cert, a.key
	if template.IsCA {
		parent, signer = template, key
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	files := a.files(name)
	if err := writePEM(files.Key, "PRIVATE KEY", keyDER, 0o600); err != nil {
		return err
	}
	return writePEM(files.Cert, "CERTIFICATE", certDER, 0o644)
}

func (a *Authority) files(name string) CertFiles {
	stem := filepath.Join(a.dir, name)
	return CertFiles{Cert: stem + ".crt", Key: stem + ".key", CA: filepath.Join(a.dir, "ca.crt")}
}

// writePEM replaces the file in one step, because a running process may be reloading.
func writePEM(path, kind string, der []byte, mode fs.FileMode) error {
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
}
