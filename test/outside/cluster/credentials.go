package cluster

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// The users of a secure cluster.
const (
	Admin    = "ops"
	Spender  = "spender" // may spend under acme:
	Rival    = "rival"   // may do anything under rival:
	Visitor  = "visitor" // comes and goes
	edgeUser = "edge"
)

// Share is the room, in bytes, of each tenant that has one, and Shares is how many do.
const Share, Shares = 256 << 10, 4

var users = fmt.Sprintf(`
tenants:
  - {name: acme, prefixes: ["acme:"]}
  - {name: counted, prefixes: ["counted:"]}
  - {name: greedy, prefixes: ["greedy:"], share: %[1]dB}
  - {name: modest, prefixes: ["modest:"], share: %[1]dB}
  - {name: flooded, prefixes: ["flooded:"], share: %[1]dB}
  - {name: crowded, prefixes: ["shop:account=crowded-"], share: %[1]dB}
users:
  - {name: ops, role: admin, secret_file: ops.secret}
  - {name: edge, role: admin, secret_file: edge.secret}
  - {name: spender, role: spend, prefixes: ["acme:"], plans: ["*"], secret_file: spender.secret}
  - {name: rival, role: admin, prefixes: ["rival:"], secret_file: rival.secret}
`, Share)

// VisitorEntry can be added to the users file.
const VisitorEntry = `  - {name: visitor, role: read, prefixes: [""], secret_file: visitor.secret}` + "\n"

// WriteUsers replaces the users file with the usual one, followed by some more text.
func (c *Cluster) WriteUsers(more string) { replaceFile(c.Path("users.yaml"), users+more) }

func (c *Cluster) makeCredentials() {
	c.secrets = map[string]string{}
	for _, user := range []string{Admin, Spender, Rival, Visitor, edgeUser} {
		c.secrets[user] = rand.Text()
		replaceFile(c.Path(user, ".secret"), c.secrets[user])
	}
	c.WriteUsers("")
	hosts := strings.Join(slices.Repeat([]string{c.host}, len(Replicas)), ",")
	must(c.Tool("certs", "--dir", c.Path("certs"), "--replica-hosts", hosts, "--edge-hosts", c.host))
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: c.host}
	c.tls.RootCAs.AppendCertsFromPEM(must(os.ReadFile(c.Path("certs/ca.crt"))))
}

// As returns an endpoint with another user's credentials, if the cluster has users.
func (c *Cluster) As(user string, e talk.Endpoint) talk.Endpoint {
	if c.Secure {
		e.User, e.Secret = user, c.secrets[user]
	}
	return e
}

// environment has the flags that several commands share. Each takes those that it knows.
func (c *Cluster) environment(user string) []string {
	if !c.Secure {
		return os.Environ()
	}
	return append(os.Environ(), "TALLYHOUSE_TLS_CA="+c.Path("certs/ca.crt"), "TALLYHOUSE_USER="+user, "TALLYHOUSE_SECRET_FILE="+c.Path(user, ".secret"))
}

func (c *Cluster) serverCredentials(id int) []string {
	if !c.Secure {
		return nil
	}
	pair := c.Path("certs/replica", id%len(Replicas))
	if slices.Contains(Edges, id) {
		pair = c.Path("certs/edge")
	}
	return []string{"--users", c.Path("users.yaml"), "--tls-cert", pair + ".crt", "--tls-key", pair + ".key"}
}

// The edges' rules for Envoy. An account is the budget shop:account=NAME.
const rules = `
domain: shop
descriptors:
  - key: account
    rate_limit: {algorithm: budget, charge: admitted}
    descriptors:
      - key: team
        rate_limit: {algorithm: budget, charge: admitted}
  - key: visitor
    rate_limit: {unit: year, requests_per_unit: 3}
`

func (c *Cluster) writeRules() {
	check(os.Mkdir(c.Path("rules"), 0o700))
	c.WriteRules("")
	replaceFile(c.Path("rules/accounts.yaml"), traffic.EnvoyRules)
}

// WriteRules replaces the edges' rules with the usual ones, followed by some more descriptors.
func (c *Cluster) WriteRules(more string) { replaceFile(c.Path("rules/shop.yaml"), rules+more) }

// ForeignCredentials makes a replica's certificate and key from another authority. It returns
// their path without its ending, and a file that trusts both authorities.
func (c *Cluster) ForeignCredentials() (pair, authorities string) {
	must(c.Tool("certs", "--dir", c.Path("foreign"), "--replica-hosts", c.host))
	both := slices.Concat(must(os.ReadFile(c.Path("certs/ca.crt"))), must(os.ReadFile(c.Path("foreign/ca.crt"))))
	replaceFile(c.Path("foreign/both.crt"), string(both))
	return c.Path("foreign/replica0"), c.Path("foreign/both.crt")
}

// PeerPortAdmits says whether a replica keeps a connection to its peer port that shows this certificate, or none.
func (c *Cluster) PeerPortAdmits(id int, pair string) bool {
	config := c.tls.Clone()
	if pair != "" {
		certificate := must(tls.LoadX509KeyPair(pair+".crt", pair+".key"))
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: c.Patience}, "tcp", c.PeerAddress(id), config)
	if err != nil {
		return false
	}
	defer conn.Close()
	// In TLS 1.3, a client learns that it was refused only when it reads.
	conn.SetDeadline(time.Now().Add(c.Patience))
	_, err = conn.Read(make([]byte, 1))
	var refusal *net.OpError
	return !errors.As(err, &refusal) || refusal.Op != "remote error"
}
