package importer

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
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

func TestAClusterOfOneShardIsReadAtTheGivenHost(t *testing.T) {
	t.Parallel()
	addrs, release, err := local.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	_, bus, _ := net.SplitHostPort(addrs[0])
	node := dial(t, localtest.Redis(t, "--cluster-enabled", "yes", "--cluster-port", bus), 0)
	do(t, node, "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
	if l, err := askSlots(t.Context(), node); err != nil || l[0].master.Addr != node.Options().Addr {
		t.Errorf("it would read from %v (%v)", l, err)
	}
}
