package server_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

const (
	rootSecret    = "the root's long secret"
	gatewaySecret = "the gateway's long secret"
)

// credentials is a folder with an authority, users and their secrets.
type credentials struct {
	dir       string
	authority *auth.Authority
	trust     *tls.Config
}

func newCredentials(t *testing.T) credentials {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"root.secret":    rootSecret,
		"gateway.secret": gatewaySecret,
		"users.yaml": `users:
- {name: root, role: admin, secret_file: root.secret}
- {name: gateway, role: spend, prefixes: ["acme:"], secret_file: gateway.secret}`,
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	authority, err := auth.OpenAuthority(dir)
	must(t, err)
	ca, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
	must(t, err)
	trust := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	trust.RootCAs.AppendCertsFromPEM(ca)
	return credentials{dir, authority, trust}
}

func (c credentials) equip(t *testing.T, p *local.Process) {
	files, err := c.authority.Issue(auth.Subject{Name: p.Name, Hosts: []string{"127.0.0.1"}, Replica: p.Peer != "", Lifetime: time.Hour})
	must(t, err)
	p.Flags = append(p.Flags, "--users", filepath.Join(c.dir, "users.yaml"), "--tls-cert", files.Cert, "--tls-key", files.Key, "--tls-ca", files.CA)
	if p.Peer == "" {
		p.Flags = append(p.Flags, "--user", "root", "--secret-file", filepath.Join(c.dir, "root.secret"))
	}
	p.Client = status.NewClient(c.trust)
	p.Client.Authorization = "Bearer root:" + rootSecret
}

func (c credentials) do(t *testing.T, p *local.Process, user, secret string, command ...any) error {
	client := redis.NewClient(&redis.Options{Addr: p.Addr, TLSConfig: c.trust, Username: user, Password: secret, ReadTimeout: localtest.Timeout})
	defer client.Close()
	return client.Do(t.Context(), command...).Err()
}

// The front ends test their own rules. This shows that each front end of a real
// process was given the users and the certificates.
func TestEveryFrontEndIsGuarded(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	creds := newCredentials(t)
	c := localtest.New(t, local.Config{Replicas: 3, Edges: 1, ServeFlags: smallBounds})
	for _, p := range c.Processes() {
		creds.equip(t, p)
	}
	must(t, c.Start(localtest.Context(t)))

	for _, p := range []*local.Process{c.Replicas[0], c.Edges[0]} {
		must(t, creds.do(t, p, "gateway", gatewaySecret, "TH.DEBIT", "acme:budget", 1))
		for want, err := range map[string]error{
			"NOAUTH":    creds.do(t, p, "", "", "TH.DEBIT", "acme:budget", 1),
			"WRONGPASS": creds.do(t, p, "gateway", rootSecret, "TH.DEBIT", "acme:budget", 1),
			"NOPERM":    creds.do(t, p, "gateway", gatewaySecret, "TH.DEBIT", "globex:budget", 1),
		} {
			if err == nil || !strings.HasPrefix(err.Error(), want) {
				t.Errorf("%s: got %v, want %s", p.Name, err, want)
			}
		}
		if connect(t, p).Do(t.Context(), "AUTH", "root", rootSecret).Err() == nil {
			t.Errorf("%s speaks RESP without TLS", p.Name)
		}
		for path, method := range map[string]string{"/metrics": http.MethodGet, "/v1/debit": http.MethodPost} {
			if _, err := status.NewClient(creds.trust).Do(t.Context(), method, p.HTTP, path); err == nil || !strings.Contains(err.Error(), "401") {
				t.Errorf("%s %s without a credential: %v", p.Name, path, err)
			}
		}
		if view, err := p.Client.AwaitHealthy(localtest.Context(t), []string{p.HTTP}); err != nil || view.Replicas[2].Report == nil {
			t.Errorf("%s does not see the cluster over TLS: %+v, %v", p.Name, view, err)
		}
	}

	// A replica that shows a foreign certificate is not heard, though it trusts
	// ours. With it, the one other replica is a minority.
	stranger := c.Replicas[2]
	stranger.Kill()
	newCredentials(t).equip(t, stranger)
	stranger.Flags = append(stranger.Flags, "--tls-ca", filepath.Join(creds.dir, "ca.crt"))
	must(t, stranger.Start())
	eventually(t, "the stranger is up", func() bool { _, err := stranger.Status(t.Context()); return err == nil })
	c.Replicas[1].Kill()
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if creds.do(t, c.Replicas[0], "root", rootSecret, "INCR", "n") == nil {
			t.Fatal("a replica with a foreign certificate made up a majority")
		}
	}

	for _, p := range c.Processes() {
		if strings.Contains(p.LogTail(1<<20), "long secret") {
			t.Errorf("%s logged a secret", p.Name)
		}
	}
}

func TestBenchRunsOnASecuredCluster(t *testing.T) {
	t.Parallel()
	creds := newCredentials(t)
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: smallBounds})
	for _, p := range c.Processes() {
		creds.equip(t, p)
	}
	must(t, c.Start(localtest.Context(t)))
	bench := func(trusted credentials, secretFile string) ([]byte, error) {
		return exec.Command(localtest.Binary(t), "bench", "--quiet", "--json", "--addrs", c.Edges[0].Addr, "--watch", c.Replicas[0].Addr,
			"--key-scale", "0", "--connections", "4", "--depth", "8", "--seconds", "1",
			"--tls-ca", filepath.Join(trusted.dir, "ca.crt"), "--user", "root", "--secret-file", filepath.Join(creds.dir, secretFile)).CombinedOutput()
	}

	var report workload.Report
	if out, err := bench(creds, "root.secret"); err != nil || json.Unmarshal(out, &report) != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if report.Overall.Requests == 0 || report.Audit.Keys == 0 || report.Cluster.PeakDiskBytes == 0 {
		t.Errorf("it did not send, audit and watch: %+v, %+v, %+v", report.Overall, report.Audit, report.Cluster)
	}
	if out, err := bench(creds, "gateway.secret"); err == nil || !strings.Contains(string(out), "WRONGPASS") {
		t.Errorf("with a wrong secret: %v: %s", err, out)
	}
	if out, err := bench(newCredentials(t), "root.secret"); err == nil || !strings.Contains(string(out), "unknown authority") {
		t.Errorf("trusting another authority: %v: %s", err, out)
	}
}

func TestNoPortOpensToTheNetworkWithoutCredentials(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules"})
	for p, flags := range map[*local.Process][]string{
		c.Replicas[0]: {"--listen", "--http", "--peer-listen"},
		c.Edges[0]:    {"--listen", "--http", "--grpc"},
	} {
		usual := p.Flags
		for _, flag := range flags {
			p.Flags = append(usual[:len(usual):len(usual)], flag, ":0")
			refused(t, p, "--insecure")
		}
	}
}
