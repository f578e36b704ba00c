package httpd

import (
	"bytes"
	"net/http"
)

const lengthField, codingField = "Content-Length", "Transfer-Encoding"

// framing notes which fields of a head say where its body ends. net/http's parser drops those
// that it does not obey. A proxy may have obeyed them, and we would then run a body as the next request.
type framing struct {
	inHead               bool
	hasLength, hasCoding bool
	// line has the first bytes of the line that is arriving.
	line  [len(codingField) + 1]byte
	bytes int
}

func (f *framing) scan(input []byte) {
	for f.inHead {
		piece, rest, ended := bytes.Cut(input, []byte("\n"))
		f.bytes += copy(f.line[f.bytes:], piece)
		if !ended {
			return
		}
		line := bytes.TrimSuffix(f.line[:f.bytes], []byte("\r"))
		name, _, _ := bytes.Cut(line, []byte(":"))
		f.hasLength = f.hasLength || bytes.EqualFold(name, []byte(lengthField))
		f.hasCoding = f.hasCoding || bytes.EqualFold(name, []byte(codingField))
		f.inHead, f.bytes, input = len(line) > 0, 0, rest
	}
}

// isAmbiguous goes by RFC 9112, section 6.1.
func (f *framing) isAmbiguous(r *http.Request) bool {
	return f.hasCoding && (f.hasLength || !r.ProtoAtLeast(1, 1))
}
