package auth

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"time"
)

// PeerName is the DNS name that marks a certificate as a replica's. The
// cluster's authority also signs edges' certificates, and an edge, which faces
// the gateways, must not be able to vote.
const PeerName = "replica.tallyhouse.internal"

// FollowerName marks a certificate as a follower's. Its holder may read the whole state
// from the replicas' peer ports, and cannot vote, nor pass for a replica with an edge or a tool.
const FollowerName = "follower.tallyhouse.internal"

// CertFiles names PEM files: a certificate with its key, and the authorities
// to trust. A process that only dials needs just CA, and one that only listens
// for clients just Cert and Key.
type CertFiles struct {
	Cert, Key, CA string
}

// Certs makes TLS configurations that follow its files: each handshake uses
// what the last Reload read. A nil *Certs gives nil configurations, which mean
// plain TCP.
type Certs struct {
	files  CertFiles
	loaded atomic.Pointer[material]
}

// Expiry says when certificates end. Of several in one file, the first to end counts.
// A time is zero if there is no such file.
type Expiry struct{ Own, Authority time.Time }

type material struct {
	own    *tls.Certificate // nil without CertFiles.Cert
	roots  *x509.CertPool   // nil without CertFiles.CA
	expiry Expiry
	parts  map[string]digest
}

// LoadCerts reads the files. With none named it returns nil.
func LoadCerts(files CertFiles) (*Certs, error) {
	if files == (CertFiles{}) {
		return nil, nil
	}
	if (files.Cert == "") != (files.Key == "") {
		return nil, errors.New("a TLS certificate and its key go together: give both")
	}
	c := &Certs{files: files}
	if err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the files again. Open connections are not affected.
func (c *Certs) Reload() error { return reload(c) }

func (c *Certs) read() (reading, error) {
	if c == nil {
		return nothingRead, nil
	}
	m := material{parts: map[string]digest{}}
	if c.files.Cert != "" {
		chain, badChain := readPEM(c.files.Cert)
		key, badKey := readPEM(c.files.Key)
		own, err := tls.X509KeyPair(chain, key)
		if err := cmp.Or(badChain, badKey, err); err != nil {
			return nothingRead, fmt.Errorf("certificate %s: %w", c.files.Cert, err)
		}
		if err := c.loaded.Load().checkSuccessor(own.Certificate); err != nil {
			return nothingRead, fmt.Errorf("certificate %s: %w", c.files.Cert, err)
		}
		m.own, m.expiry.Own = &own, firstEnd(own.Certificate)
		m.parts["this process's certificate"] = sha256.Sum256(slices.Concat(own.Certificate...))
	}
	if c.files.CA != "" {
		text, err := readPEM(c.files.CA)
		if err != nil {
			return nothingRead, fmt.Errorf("certificate authority: %w", err)
		}
		m.roots = x509.NewCertPool()
		if !m.roots.AppendCertsFromPEM(text) {
			return nothingRead, fmt.Errorf("%s holds no PEM certificate", c.files.CA)
		}
		m.expiry.Authority, m.parts["the authorities"] = firstEnd(pemBlocks(text)), sha256.Sum256(text)
	}
	return reading{m.parts, func() { c.loaded.Store(&m) }}, nil
}

// checkSuccessor refuses a chain whose dates are worse than those in force. The leaf is also compared
// alone, since a chain in force may have a certificate that has ended, and that nobody needs.
func (m *material) checkSuccessor(chain [][]byte) error {
	switch {
	case m == nil:
	case checkDates(m.own.Certificate) == nil:
		return checkDates(chain)
	case checkDates(m.own.Certificate[:1]) == nil:
		return checkDates(chain[:1])
	}
	return nil
}

// checkDates names a certificate of the chain that is not valid now.
func checkDates(chain [][]byte) error {
	now := time.Now()
	for _, der := range chain {
		if cert, err := x509.ParseCertificate(der); err == nil && (now.Before(cert.NotBefore) || now.After(cert.NotAfter)) {
			return fmt.Errorf("%q is valid only from %s to %s", cert.Subject, cert.NotBefore.Format(time.RFC3339), cert.NotAfter.Format(time.RFC3339))
		}
	}
	return nil
}

var pemBeginning = regexp.MustCompile(`(?m)^-----BEGIN `)

// readPEM refuses a file with a block that is cut short, which package pem would pass over.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if len(pemBeginning.FindAll(text, -1)) > len(pemBlocks(text)) {
		return nil, fmt.Errorf("%s has a PEM block that is cut short or damaged", path)
	}
	return text, err
}

func pemBlocks(text []byte) (blocks [][]byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block.Bytes)
	}
	return blocks
}

// firstEnd passes over whatever is not a certificate.
func firstEnd(certificates [][]byte) (first time.Time) {
	for _, der := range certificates {
		if cert, err := x509.ParseCertificate(der); err == nil && (first.IsZero() || cert.NotAfter.Before(first)) {
			first = cert.NotAfter
		}
	}
	return first
}

// Expiry is of what the last Reload read.
func (c *Certs) Expiry() Expiry {
	if c == nil {
		return Expiry{}
	}
	return c.loaded.Load().expiry
}

func (c *Certs) inventory() inventory {
	if c == nil {
		return inventory{}
	}
	return inventory{"certificates", c.loaded.Load().parts}
}

// Warning is empty: a certificate either loads or does not.
func (c *Certs) Warning() string { return "" }

// Server is for the ports that clients use. Clients prove themselves with a
// secret, not a certificate. It is nil if there is no certificate to show.
func (c *Certs) Server() *tls.Config {
	if c == nil || c.files.Cert == "" {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.loaded.Load().own, nil },
	}
}

// Client is for dialling a replica's client port, as an edge or a tool does.
// It accepts any replica of the cluster, at whatever address. It is nil if
// there is no authority to trust.
func (c *Certs) Client() *tls.Config {
	if c == nil || c.files.CA == "" {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The built-in check cannot follow a changing set of authorities.
		// VerifyConnection does the same work, on resumed sessions too.
		InsecureSkipVerify: true,
		VerifyConnection:   c.VerifyReplica,
	}
}

// Gateway is for dialling an edge or a replica as any client would: by its host
// name. It keeps the authorities of this moment, and is nil if there are none.
func (c *Certs) Gateway() *tls.Config {
	if c == nil || c.files.CA == "" {
		return nil
	}
	return &tls.Config{RootCAs: c.loaded.Load().roots}
}

// Peer is mutual TLS between replicas, for both dialling and accepting: each
// side must show a replica's certificate from a trusted authority. It is nil
// unless all three files were given.
func (c *Certs) Peer() *tls.Config {
	config := c.Client()
	if config == nil || c.files.Cert == "" {
		return nil
	}
	config.GetCertificate = c.Server().GetCertificate
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.loaded.Load().own, nil }
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	return config
}

// PeerPort is Peer for a port that followers may call too. VerifyReplica tells the two apart.
func (c *Certs) PeerPort() *tls.Config {
	config := c.Peer()
	if config != nil {
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if c.verify(state, FollowerName) == nil {
				return nil
			}
			return c.VerifyReplica(state)
		}
	}
	return config
}

// VerifyReplica says why the other side of a connection is not a replica, if it is not.
func (c *Certs) VerifyReplica(state tls.ConnectionState) error { return c.verify(state, PeerName) }

// IsFollowers reports that this process's own certificate is a follower's.
func (c *Certs) IsFollowers() bool {
	if c == nil || c.files.Cert == "" {
		return false
	}
	own := c.loaded.Load().own.Leaf
	return own.VerifyHostname(FollowerName) == nil && own.VerifyHostname(PeerName) != nil
}

func (c *Certs) verify(state tls.ConnectionState, name string) error {
	chain := state.PeerCertificates
	if len(chain) == 0 {
		return errors.New("the other side showed no certificate")
	}
	options := x509.VerifyOptions{Roots: c.loaded.Load().roots, Intermediates: x509.NewCertPool(), DNSName: name}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("not a replica of this cluster: %w", err)
	}
	return nil
}
