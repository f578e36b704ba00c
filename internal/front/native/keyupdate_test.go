package native

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/poll"
)

// sealer makes the records of a TLS 1.3 client, since Go's cannot be told to update its key.
type sealer struct {
	secret []byte
	number uint64
}

func (s *sealer) derive(label string, size int) []byte {
	info := append([]byte{0, byte(size), byte(6 + len(label))}, "tls13 "+label+"\x00"...)
	derived, _ := hkdf.Expand(sha256.New, s.secret, string(info), size)
	return derived
}

func (s *sealer) seal(dst []byte, kind byte, content ...byte) []byte {
	block, _ := aes.NewCipher(s.derive("key", 16))
	aead, _ := cipher.NewGCM(block)
	nonce, header := s.derive("iv", 12), []byte{23, 3, 3, 0, byte(len(content) + 1 + aead.Overhead())}
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.number)
	s.number++
	return aead.Seal(append(dst, header...), nonce, append(content, kind), header)
}

func (s *sealer) data(dst []byte, content ...byte) []byte { return s.seal(dst, 23, content...) }

// updateKey asks the server to answer with an update of its own.
func (s *sealer) updateKey(dst []byte) []byte {
	dst = s.seal(dst, 22, 24, 0, 0, 1, 1)
	*s = sealer{secret: s.derive("traffic upd", 32)}
	return dst
}

// TLS answers these by itself, in the middle of a frame, and a write never blocks.
func TestUnreadKeyUpdatesStayInsideTheWindow(t *testing.T) {
	certificate := authtest.NewCertificate(t)
	near, far := net.Pipe()
	defer near.Close()
	conn := poll.Plain(far)
	conn.Go(func() {
		if conn.Secure(func(beneath net.Conn) *tls.Conn { return tls.Server(beneath, certificate.Server) }) == nil {
			server.Serve(conn, nil, everyone)
		}
	})
	var keys bytes.Buffer
	certificate.Client.ServerName, certificate.Client.KeyLogWriter = "127.0.0.1", &keys
	client := tls.Client(near, certificate.Client)
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this machine prefers another cipher")
	}
	_, logged, _ := strings.Cut(keys.String(), "CLIENT_TRAFFIC_SECRET_0")
	secret, _ := hex.DecodeString(strings.Fields(logged)[1])
	s := sealer{secret: secret}

	longPing := append(binary.LittleEndian.AppendUint32(nil, maxPayloadBytes), byte(kindPing))
	records := s.data(s.data(nil, appendFrame(nil, kindHello, nil, Version)...), longPing...)
	for range 3000 {
		records = s.data(s.updateKey(records), 0)
	}
	const surelyRead = 3000 // bytes, whose answers do not fill the window
	near.Write(records[:surelyRead])
	near.SetWriteDeadline(time.Now().Add(time.Second))
	near.Write(records[surelyRead:])
	if unsent := conn.Unsent(); unsent > leastWindowBytes || unsent < leastWindowBytes/4 {
		t.Errorf("the server holds %d bytes for a window of %d", unsent, leastWindowBytes)
	}
}
