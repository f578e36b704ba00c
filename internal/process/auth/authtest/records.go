package authtest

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
	"slices"
	"strings"
	"testing"
)

// The kinds of TLS record, and the most that one holds.
const (
	kindHandshake = 22
	kindData      = 23
	recordBytes   = 16 << 10
)

// Sealer makes the records of a TLS 1.3 client, for what Go's cannot be told to send.
type Sealer struct {
	secret []byte
	number uint64
}

// Handshake returns a client that is only to be read from. Whatever it is to say,
// the Sealer makes and the caller writes to conn.
func Handshake(t testing.TB, conn net.Conn, config *tls.Config) (*tls.Conn, *Sealer) {
	t.Helper()
	var keys bytes.Buffer
	config = config.Clone()
	config.ServerName, config.KeyLogWriter = "127.0.0.1", &keys
	client := tls.Client(conn, config)
	must(t, client.Handshake())
	if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this machine prefers another cipher")
	}
	_, logged, _ := strings.Cut(keys.String(), "CLIENT_TRAFFIC_SECRET_0")
	secret, err := hex.DecodeString(strings.Fields(logged)[1])
	must(t, err)
	return client, &Sealer{secret: secret}
}

// Data appends one record of ordinary data.
func (s *Sealer) Data(dst []byte, content ...byte) []byte { return s.seal(dst, kindData, content) }

// UpdateKey asks the server to answer with an update of its own.
func (s *Sealer) UpdateKey(dst []byte) []byte {
	dst = s.seal(dst, kindHandshake, []byte{24, 0, 0, 1, 1})
	*s = Sealer{secret: s.derive("traffic upd", 32)}
	return dst
}

// UnfinishedMessage appends the first bytes of a Certificate of 256 KiB.
func (s *Sealer) UnfinishedMessage(dst []byte, bytes int) []byte {
	for part := range slices.Chunk(append([]byte{11, 4, 0, 0}, make([]byte, bytes-4)...), recordBytes) {
		dst = s.seal(dst, kindHandshake, part)
	}
	return dst
}

func (s *Sealer) derive(label string, size int) []byte {
	info := append([]byte{0, byte(size), byte(6 + len(label))}, "tls13 "+label+"\x00"...)
	derived, _ := hkdf.Expand(sha256.New, s.secret, string(info), size)
	return derived
}

func (s *Sealer) seal(dst []byte, kind byte, content []byte) []byte {
	block, _ := aes.NewCipher(s.derive("key", 16))
	aead, _ := cipher.NewGCM(block)
	header := binary.BigEndian.AppendUint16([]byte{kindData, 3, 3}, uint16(len(content)+1+aead.Overhead()))
	nonce := s.derive("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.number)
	s.number++
	return aead.Seal(append(dst, header...), nonce, append(slices.Clip(content), kind), header)
}
