package workload

import (
	"bytes"
	"errors"
	"strconv"
)

// wireParts are the pieces of a stream's requests that never change.
type wireParts struct{ keyLength, limitAndPeriod, ttl, allHead []byte }

func newWireParts(s *Stream) wireParts {
	return wireParts{
		keyLength:      []byte("$" + strconv.Itoa(s.KeyBytes) + "\r\n"),
		limitAndPeriod: appendNumber(appendNumber(nil, s.Limit), s.PeriodMs),
		ttl:            appendNumber(nil, s.ttlMs()),
		allHead:        []byte("*" + strconv.Itoa(1+3*s.allKeys()) + "\r\n$6\r\nTH.ALL\r\n"),
	}
}

// AppendCommand appends a command in RESP.
func AppendCommand(out []byte, args ...string) []byte {
	out = append(strconv.AppendInt(append(out, '*'), int64(len(args)), 10), "\r\n"...)
	for _, arg := range args {
		out = append(strconv.AppendInt(append(out, '$'), int64(len(arg)), 10), "\r\n"...)
		out = append(append(out, arg...), "\r\n"...)
	}
	return out
}

func appendNumber(out []byte, n int64) []byte {
	switch {
	case 0 <= n && n < 10:
		return append(out, '$', '1', '\r', '\n', '0'+byte(n), '\r', '\n')
	case 10 <= n && n < 100:
		return append(out, '$', '2', '\r', '\n', '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	}
	var space [20]byte
	digits := strconv.AppendInt(space[:0], n, 10)
	out = append(strconv.AppendInt(append(out, '$'), int64(len(digits)), 10), "\r\n"...)
	return append(append(out, digits...), "\r\n"...)
}

func appendID(out []byte, id uint64) []byte {
	return append(appendBase32(append(out, "$13\r\n"...), id, 13), "\r\n"...)
}

// start appends the beginning of a command, and then one of the request's keys.
func (p *plan) start(out []byte, beginning string, r *Request, key int) []byte {
	out = append(append(out, beginning...), p.wire.keyLength...)
	return append(p.appendKey(out, r.generation, r.keys[key]), "\r\n"...)
}

func (p *plan) encode(out []byte, r *Request) []byte {
	n := int64(r.Amount)
	switch r.Op {
	case Get:
		return p.start(out, "*2\r\n$3\r\nGET\r\n", r, 0)
	case Add:
		return appendNumber(p.start(out, "*3\r\n$6\r\nTH.ADD\r\n", r, 0), n)
	case Incr:
		return appendNumber(p.start(out, "*3\r\n$6\r\nINCRBY\r\n", r, 0), n)
	case Debit:
		return appendNumber(p.start(out, "*3\r\n$8\r\nTH.DEBIT\r\n", r, 0), n)
	case Take:
		return append(appendNumber(p.start(out, "*5\r\n$7\r\nTH.TAKE\r\n", r, 0), n), p.wire.limitAndPeriod...)
	case Window:
		return append(appendNumber(p.start(out, "*5\r\n$9\r\nTH.WINDOW\r\n", r, 0), n), p.wire.limitAndPeriod...)
	case Reserve:
		out = appendID(p.start(out, "*5\r\n$10\r\nTH.RESERVE\r\n", r, 0), r.id)
		return append(appendNumber(out, n), p.wire.ttl...)
	case Settle:
		return appendNumber(appendID(p.start(out, "*4\r\n$9\r\nTH.SETTLE\r\n", r, 0), r.id), n)
	case Set:
		out = appendNumber(p.start(out, "*5\r\n$3\r\nSET\r\n", r, 0), n)
		return append(append(out, "$2\r\nPX\r\n"...), p.wire.ttl...)
	case Once:
		out = append(appendID(append(out, "*6\r\n$7\r\nTH.ONCE\r\n"...), r.id), p.wire.ttl...)
		return appendNumber(p.start(out, "$8\r\nTH.DEBIT\r\n", r, 0), n)
	}
	out = append(out, p.wire.allHead...)
	for key := range p.allKeys() {
		out = appendNumber(p.start(out, "$5\r\nDEBIT\r\n", r, key), n)
	}
	return out
}

// encodeInitial appends the command that gives a key its initial value.
func (p *plan) encodeInitial(out []byte, index uint32) []byte {
	r := Request{Op: p.ops[0], Amount: int32(p.Initial), keys: [maxAllKeys]uint32{index}}
	if p.limiter() {
		return p.encode(out, &r)
	}
	return appendNumber(p.start(out, "*3\r\n$3\r\nSET\r\n", &r, 0), p.Initial)
}

// frame is a RESP2 value, flattened.
type frame struct {
	// kind is its first byte, or '_' for a null.
	kind byte
	// text is a string's or an error's.
	text []byte
	// ints are the first integers in it, of count in all.
	ints  [1 + 2*maxAllKeys]int64
	count int
}

var errNotRESP = errors.New("the server's reply is not RESP2")

// scan reads one value from the front of data. It returns 0 if data holds only
// part of one.
func (f *frame) scan(data []byte) (size int, err error) {
	f.count, f.text = 0, nil
	for values := 1; values > 0; values-- {
		end := size + 1
		for end < len(data) && data[end] != '\n' {
			end++
		}
		if end >= len(data) {
			return 0, nil
		} else if end < size+2 {
			return 0, errNotRESP
		}
		kind, line := data[size], data[size+1:end-1]
		n, numeric := parseInt(line)
		if size == 0 {
			f.kind = kind
		}
		switch size = end + 1; {
		case kind == '+' || kind == '-':
			f.text = line
		case kind == ':' && numeric:
			f.ints[min(f.count, len(f.ints)-1)] = n
			f.count++
		case !numeric || n > 1<<24 || kind != '$' && kind != '*':
			return 0, errNotRESP
		case n < 0:
			f.kind = '_'
		case kind == '*':
			values += int(n)
		case size+int(n)+2 > len(data):
			return 0, nil
		default:
			f.text, size = data[size:size+int(n)], size+int(n)+2
		}
	}
	return size, nil
}

func parseInt(digits []byte) (n int64, ok bool) {
	sign := int64(1)
	if len(digits) > 0 && digits[0] == '-' {
		sign, digits = -1, digits[1:]
	}
	for _, d := range digits {
		if d -= '0'; d > 9 {
			return 0, false
		}
		n = n*10 + int64(d)
	}
	return sign * n, len(digits) > 0 && len(digits) < 20
}

// errorCode is an error's first word.
func (f *frame) errorCode() []byte {
	code, _, _ := bytes.Cut(f.text, []byte(" "))
	return code
}

// notServing reports an error which says that another address may do better.
func (f *frame) notServing() bool {
	return f.kind == '-' && (string(f.errorCode()) == "LOADING" || string(f.errorCode()) == "CLUSTERDOWN")
}

// passing reports an error that is worth trying again after.
func (f *frame) passing() bool {
	return f.notServing() || f.kind == '-' && (string(f.errorCode()) == "TRYAGAIN" || f.unknown())
}

func (f *frame) unknown() bool { return f.kind == '-' && string(f.errorCode()) == "UNKNOWN" }

// counter is the value in a reply to GET.
func (f *frame) counter() (int64, bool) {
	if f.kind == '$' {
		return parseInt(f.text)
	}
	return 0, f.kind == '_'
}
