package auth

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func newAuthority(t *testing.T) *Authority { return must(OpenAuthority(t.TempDir())) }

func issue(t *testing.T, a *Authority, name string, replica bool) CertFiles {
	t.Helper()
	files, err := a.Issue(Subject{Name: name, Hosts: []string{"127.0.0.1", "quota.example.com"}, Replica: replica, Lifetime: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// handshake reports whether both sides accept the other, and whom the client saw.
func handshake(server, client *tls.Config) (seen *x509.Certificate, ok bool) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			conn.Write([]byte("!"))
			conn.Close()
		}
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), client)
	if err != nil {
		return nil, false
	}
	defer conn.Close()
	greeting, _ := io.ReadAll(conn)
	return conn.ConnectionState().PeerCertificates[0], string(greeting) == "!"
}

func TestOnlyThisClustersReplicasArePeers(t *testing.T) {
	ours := newAuthority(t)
	replica := must(LoadCerts(issue(t, ours, "replica0", true)))
	// The others trust us, so that only our own check can stop them.
	trusting := func(files CertFiles) *Certs {
		files.CA = replica.files.CA
		return must(LoadCerts(files))
	}
	for name, other := range map[string]*Certs{
		"replica": trusting(issue(t, ours, "replica1", true)),
		"edge":    trusting(issue(t, ours, "edge", false)),
		"foreign": trusting(issue(t, newAuthority(t), "replica1", true)),
		"expired": trusting(must(ours.Issue(Subject{Name: "old", Replica: true, Lifetime: -time.Minute}))),
	} {
		_, accepted := handshake(replica.Peer(), other.Peer())
		_, dialled := handshake(other.Peer(), replica.Peer())
		_, trusted := handshake(other.Server(), replica.Client())
		if want := name == "replica"; accepted != want || dialled != want || trusted != want {
			t.Errorf("%s: accepted %v, dialled %v, trusted by clients %v; want %v", name, accepted, dialled, trusted, want)
		}
	}
	if _, ok := handshake(replica.Peer(), replica.Client()); ok {
		t.Error("a peer without a certificate was accepted")
	}
}

func TestAnEdgeCannotBeGivenTheReplicasName(t *testing.T) {
	for _, host := range []string{PeerName, "*.tallyhouse.internal"} {
		if _, err := newAuthority(t).Issue(Subject{Name: "edge", Hosts: []string{host}, Lifetime: time.Hour}); err == nil {
			t.Errorf("issued for %s", host)
		}
	}
}

func TestStockClientsVerifyByHost(t *testing.T) {
	files := issue(t, newAuthority(t), "edge", false)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(files.CA)))
	for host, want := range map[string]bool{"127.0.0.1": true, "quota.example.com": true, "example.com": false} {
		if _, ok := handshake(must(LoadCerts(files)).Server(), &tls.Config{RootCAs: roots, ServerName: host}); ok != want {
			t.Errorf("%s: verified %v, want %v", host, ok, want)
		}
	}
	if mode := must(os.Stat(files.Key)).Mode(); mode&0o077 != 0 {
		t.Errorf("the key's mode is %v", mode)
	}
}

func TestConfigsFollowTheirFiles(t *testing.T) {
	authority := newAuthority(t)
	files := issue(t, authority, "replica0", true)
	certs := must(LoadCerts(files))
	config := certs.Peer()
	before, _ := handshake(config, config)

	issue(t, must(OpenAuthority(authority.dir)), "replica0", true)
	if err := certs.Reload(); err != nil {
		t.Fatal(err)
	}
	if after, ok := handshake(config, config); !ok || after.Equal(before) {
		t.Error("the renewed certificate is not in use")
	}

	newcomerFiles := issue(t, newAuthority(t), "replica1", true)
	both := string(must(os.ReadFile(files.CA))) + string(must(os.ReadFile(newcomerFiles.CA)))
	write(t, newcomerFiles.CA, both)
	write(t, files.CA, both)
	newcomer := must(LoadCerts(newcomerFiles)).Peer()
	_, early := handshake(config, newcomer)
	certs.Reload()
	if _, late := handshake(config, newcomer); early || !late {
		t.Errorf("a new authority was trusted: %v before the reload, %v after", early, late)
	}

	write(t, files.Key, "half-written")
	if err := certs.Reload(); err == nil {
		t.Error("a bad key was loaded")
	}
	if _, ok := handshake(config, newcomer); !ok {
		t.Error("a failed reload lost the working certificate")
	}
}

func TestAValidCertificateIsReplacedOnlyByAValidOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newAuthority(t)
		certs := must(LoadCerts(issue(t, authority, "edge", false)))
		replace := func(begins time.Duration) error {
			template := newTemplate("edge", begins+time.Hour)
			template.NotBefore = time.Now().Add(begins)
			if err := authority.sign("edge", template); err != nil {
				t.Fatal(err)
			}
			return certs.Reload()
		}
		for _, begins := range []time.Duration{-2 * time.Hour, time.Minute} {
			if before := certs.Expiry(); replace(begins) == nil || certs.Expiry() != before {
				t.Errorf("a certificate for the hour from %v replaced a valid one", begins)
			}
		}
		time.Sleep(time.Minute)
		if err := certs.Reload(); err != nil {
			t.Errorf("once it has begun: %v", err)
		}
		own, ended := issue(t, authority, "edge", false).Cert, must(authority.Issue(Subject{Name: "intermediate", Lifetime: -time.Second})).Cert
		if write(t, own, string(must(os.ReadFile(own)))+string(must(os.ReadFile(ended)))); certs.Reload() == nil {
			t.Error("a chain whose intermediate has ended replaced a valid one")
		}
		certs = must(LoadCerts(CertFiles{Cert: own, Key: authority.files("edge").Key}))
		if replace(-2*time.Hour) == nil {
			t.Error("a leaf that has ended replaced a valid one, whose chain had one that has ended")
		}
		time.Sleep(2 * time.Hour)
		if err := replace(time.Minute); err != nil {
			t.Errorf("in place of one that has ended: %v", err)
		}
	})
}
