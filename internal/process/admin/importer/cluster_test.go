package importer

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAMastersCertificateMayBeForItsOwnNameOrTheGivenOne(t *testing.T) {
	node := httptest.NewTLSServer(nil) // whose certificate is for example.com and 127.0.0.1
	defer node.Close()
	trusted := x509.NewCertPool()
	trusted.AddCert(node.Certificate())
	for _, test := range []struct {
		own, given string
		roots      *x509.CertPool
		accepted   bool
	}{
		{"127.0.0.1", "first.test", trusted, true},
		{"second.test", "example.com", trusted, true},
		{"second.test", "first.test", trusted, false},
		{"", "first.test", trusted, false},
		{"127.0.0.1", "example.com", x509.NewCertPool(), false},
	} {
		l := layout{{master: redis.ClusterNode{Addr: test.own + ":6379"}}}
		master := l.masters(redis.Options{TLSConfig: &tls.Config{ServerName: test.given, RootCAs: test.roots}})[0]
		socket, err := net.Dial("tcp", node.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if err := tls.Client(socket, master.TLSConfig).Handshake(); (err == nil) != test.accepted {
			t.Errorf("%q, found through %s: %v", test.own, test.given, err)
		}
		socket.Close()
	}
}
