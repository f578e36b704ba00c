package limit

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

func servePipe(t *testing.T, config *tls.Config) (near net.Conn, server *TLSConn) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close(); far.Close() })
	config.SessionTicketsDisabled = true // a pipe has no room for what nobody reads
	return near, ServeTLS(far, Place(far), config)
}

// padded makes a client's hello longer by about so many KiB.
func padded(config *tls.Config, kib int) *tls.Config {
	config = config.Clone()
	config.ServerName, config.NextProtos = "127.0.0.1", slices.Repeat([]string{strings.Repeat("x", 255)}, 4*kib)
	return config
}

func TestRecordsOfEverySizePass(t *testing.T) {
	certificate := authtest.NewCertificate(t)
	near, server := servePipe(t, certificate.Server)
	received := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(server)
		received <- all
	}()
	_, sealer := authtest.Handshake(t, near, certificate.Client)
	var sent, records []byte
	for i := range 400 {
		content := bytes.Repeat([]byte{byte(i)}, 1+rand.IntN(1<<(i%15)))
		sent, records = append(sent, content...), sealer.Data(records, content...)
	}
	for len(records) > 0 { // in pieces that also split headers
		n, err := near.Write(records[:min(len(records), 1+rand.IntN(1<<rand.IntN(16)))])
		if records = records[n:]; err != nil {
			t.Fatal(err)
		}
	}
	near.Close()
	if got := <-received; !bytes.Equal(got, sent) {
		t.Errorf("%d bytes arrived as %d", len(sent), len(got))
	}
}

func TestAHugeHelloIsRefused(t *testing.T) {
	certificate := authtest.NewCertificate(t)
	near, server := servePipe(t, certificate.Server)
	go tls.Client(near, padded(certificate.Client, 40)).Handshake()
	if err := server.Handshake(); !errors.Is(err, errSilentRecords) {
		t.Errorf("the handshake ended with %v", err)
	}
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for what the first left in pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The client makes each of crypto/tls's buffers double when it is nearly large enough.
func TestAConnectionKeepsAtMostTLSBytes(t *testing.T) {
	const connections = 100
	certificate := authtest.NewCertificate(t)
	before, ended := heapBytes(), make(chan error, connections)
	for i := range connections {
		near, server := servePipe(t, certificate.Server)
		go func() {
			_, err := io.Copy(io.Discard, struct{ io.Reader }{server})
			ended <- err
		}()
		_, sealer := authtest.Handshake(t, near, padded(certificate.Client, 6))
		var records []byte
		for _, size := range []int{1, 14000 + 20*i, 100, 16 << 10, 1500, 16 << 10, 9000, 16 << 10} {
			records = sealer.Data(records, make([]byte, size)...)
		}
		records = sealer.UnfinishedMessage(records, maxSilentBytes-100)
		records = sealer.Data(records, make([]byte, 16<<10)...)
		if _, err := near.Write(records[:len(records)-1]); err != nil {
			t.Fatal(err)
		}
	}
	const copyBytes = 8 << 10 // io.Discard's buffer
	each := (heapBytes()-before)/connections - copyBytes
	if t.Logf("each keeps %d bytes", each); each > TLSBytes || len(ended) > 0 {
		t.Errorf("that is too much, or some have ended: %d", len(ended))
	}
}
