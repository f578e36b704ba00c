package rpc

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errNotGRPC    = status.Error(codes.InvalidArgument, "a call must be of application/grpc")
	errNotPost    = status.Error(codes.InvalidArgument, "a call must be a POST")
	errBadTimeout = status.Error(codes.InvalidArgument, "grpc-timeout is malformed")
	errExpired    = status.Error(codes.DeadlineExceeded, "the deadline had passed; nothing was charged")
)

// headers is what matters of a block of headers, which may span frames.
type headers struct {
	stream    uint32
	endsInput bool
	// frames counts those that the block has come in, and nameBytes the names that we do not know.
	frames, nameBytes int
	// keptBytes counts the values below.
	keptBytes int

	seen fieldSet
	// illegal means that something has come which HTTP/2 forbids.
	illegal bool

	verb, path, contentType, timeout, attempt, authorization string
}

// fieldSet has a bit for each pseudo-header of a request, and one for all other fields.
type fieldSet uint8

const (
	methodField fieldSet = 1 << iota
	schemeField
	pathField
	authorityField
	ordinaryField

	requiredFields = methodField | schemeField | pathField
)

func (h *headers) add(field hpack.HeaderField) {
	switch field.Name {
	case ":method":
		h.notePseudo(methodField)
		h.verb = h.keep(field.Value)
	case ":scheme":
		h.notePseudo(schemeField)
	case ":path":
		h.notePseudo(pathField)
		h.path = h.keep(field.Value)
	case ":authority":
		h.notePseudo(authorityField)
	default:
		h.addOrdinary(field)
	}
}

// keep bounds what a block holds of its values, which a stranger may never finish.
// A proxy's visitors have no say in the ones that we keep.
func (h *headers) keep(value string) string {
	if h.keptBytes += len(value); h.keptBytes > maxStringBytes {
		h.illegal = true
		return ""
	}
	return value
}

// notePseudo allows each pseudo-header once, and before all other fields.
func (h *headers) notePseudo(field fieldSet) {
	h.illegal = h.illegal || h.seen&(field|ordinaryField) != 0
	h.seen |= field
}

func (h *headers) addOrdinary(field hpack.HeaderField) {
	h.seen |= ordinaryField
	switch field.Name {
	case "content-type":
		h.contentType = h.keep(field.Value)
	case "grpc-timeout":
		h.timeout = h.keep(field.Value)
	case "x-envoy-attempt-count":
		h.attempt = h.keep(field.Value)
	case "authorization":
		if h.authorization == "" {
			h.authorization = h.keep(field.Value)
		}
	case "te":
		h.illegal = h.illegal || field.Value != "trailers"
	case "", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		h.illegal = true
	default:
		// One byte can stand for a name of 4 KiB, so only the first are looked through.
		if h.nameBytes += len(field.Name); h.nameBytes <= maxStringBytes {
			h.illegal = h.illegal || strings.ContainsFunc(field.Name, forbiddenInName)
		}
	}
}

func forbiddenInName(r rune) bool { return r <= ' ' || r > '~' || r == ':' || 'A' <= r && r <= 'Z' }

// malformed judges a whole block by RFC 9113, sections 8.2 and 8.3.
func (h *headers) malformed() bool {
	return h.illegal || h.seen&requiredFields != requiredFields || h.path == ""
}

// check also sets the call's timeout and attempt.
func (h *headers) check(call *Call) error {
	call.IsRepeatable = h.attempt != ""
	call.IsRepeat = call.IsRepeatable && h.attempt != "1"
	subtype, isGRPC := strings.CutPrefix(h.contentType, "application/grpc")
	switch {
	case !isGRPC || subtype != "" && subtype[0] != '+' && subtype[0] != ';':
		return errNotGRPC
	case h.verb != "POST":
		return errNotPost
	case h.timeout == "":
		return nil
	}
	var ok bool
	if call.Timeout, ok = parseTimeout(h.timeout); !ok {
		return errBadTimeout
	} else if call.Timeout == 0 {
		return errExpired
	}
	return nil
}

// parseTimeout reads up to eight digits and a unit.
func parseTimeout(text string) (time.Duration, bool) {
	const longest = 365 * 24 * time.Hour // so that no sum overflows
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	digits, unit := text[:len(text)-1], strings.IndexByte("HMSmun", text[len(text)-1])
	count, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || unit < 0 || len(digits) > 8 {
		return 0, false
	}
	return min(time.Duration(count), longest/units[unit]) * units[unit], true
}
