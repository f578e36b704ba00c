package faults

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

const loopback = "127.0.0.1"

func (r *round) certificate(file string) string { return filepath.Join(r.Dir, "certs", file) }

func (r *round) authorityDir(n int) string { return filepath.Join(r.Dir, fmt.Sprint("authority-", n)) }

func certificateName(id int) string {
	if id == edge {
		return "edge"
	}
	return fmt.Sprint("replica", id)
}

// makeCertificates does so as an operator would, if the round has TLS. There are two
// authorities, so that one can replace the other. The suite's clients trust both.
func (r *round) makeCertificates() error {
	if !r.TLS {
		return nil
	}
	r.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: loopback}
	r.admin.tls, r.tenant.tls = r.tls, r.tls
	hosts := strings.Join(slices.Repeat([]string{loopback}, replicas), ",")
	for n := range 2 {
		certs := exec.Command(r.Binary, "certs", "--dir", r.authorityDir(n), "--replica-hosts", hosts, "--edge-hosts", loopback)
		if out, err := certs.CombinedOutput(); err != nil {
			return fmt.Errorf("making certificates: %w: %s", err, out)
		}
		authority, err := os.ReadFile(filepath.Join(r.authorityDir(n), "ca.crt"))
		if err != nil {
			return err
		}
		r.tls.RootCAs.AppendCertsFromPEM(authority)
	}
	return os.CopyFS(r.certificate(""), os.DirFS(r.authorityDir(r.authority)))
}

func (r *round) requireTLS() {
	if !r.TLS {
		return
	}
	for id, p := range r.processes {
		name := certificateName(id)
		p.Flags = append(p.Flags, "--tls-cert", r.certificate(name+".crt"), "--tls-key", r.certificate(name+".key"), "--tls-ca", r.certificate("ca.crt"))
		p.Client = status.NewClient(r.tls.Clone())
	}
}
