package resp

import (
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// output builds replies. RESP3 differs from RESP2, in what we send, only in
// having its own null, map, double, text and push types.
type output struct {
	buf   []byte
	resp3 bool
}

func (o *output) header(kind byte, n int64) { o.buf = appendHeader(o.buf, kind, n) }

func appendHeader(dst []byte, kind byte, n int64) []byte {
	if uint64(n) < 10 {
		return append(dst, kind, '0'+byte(n), '\r', '\n')
	}
	return append(strconv.AppendInt(append(dst, kind), n, 10), '\r', '\n')
}

func (o *output) integer(n int64) { o.header(':', n) }
func (o *output) array(n int)     { o.header('*', int64(n)) }

func (o *output) status(text string) {
	o.buf = append(append(append(o.buf, '+'), text...), '\r', '\n')
}

func (o *output) bulk(b []byte) {
	o.header('$', int64(len(b)))
	o.buf = append(append(o.buf, b...), '\r', '\n')
}

func (o *output) text(s string) { o.bulk([]byte(s)) }

func (o *output) texts(all ...string) {
	o.array(len(all))
	for _, s := range all {
		o.text(s)
	}
}

func (o *output) failure(text string) {
	start := len(o.buf)
	o.buf = append(append(o.buf, '-'), text...)
	o.endLine(start)
}

// coded allocates nothing, since under overload most replies are errors.
func (o *output) coded(code command.Code, text []byte) {
	start := len(o.buf)
	if o.buf = append(o.buf, '-'); !code.IsVerbatim() {
		o.buf = append(append(o.buf, code.String()...), ' ')
	}
	o.buf = append(o.buf, text...)
	o.endLine(start)
}

// endLine blanks earlier line ends, because errors quote the client's own
// bytes, which must not be able to pass for a second reply.
func (o *output) endLine(start int) {
	line := o.buf[start:]
	for i, c := range line {
		if c == '\r' || c == '\n' {
			line[i] = ' '
		}
	}
	o.buf = append(o.buf, '\r', '\n')
}

func (o *output) null() {
	if o.resp3 {
		o.buf = append(o.buf, "_\r\n"...)
	} else {
		o.buf = append(o.buf, "$-1\r\n"...)
	}
}

func (o *output) nullArray() {
	if o.resp3 {
		o.null()
	} else {
		o.array(-1)
	}
}

func (o *output) double(text []byte) {
	if !o.resp3 {
		o.bulk(text)
		return
	}
	start := len(o.buf)
	o.buf = append(append(o.buf, ','), text...)
	o.endLine(start)
}

// pairs starts a map of n entries.
func (o *output) pairs(n int) {
	if o.resp3 {
		o.header('%', int64(n))
	} else {
		o.array(2 * n)
	}
}

// push starts a message of n values to a subscriber.
func (o *output) push(n int) {
	if o.resp3 {
		o.header('>', int64(n))
	} else {
		o.array(n)
	}
}

func (o *output) pair(name, value string) {
	o.text(name)
	o.text(value)
}

// prose is text meant for people, which redis-cli prints without escapes.
func (o *output) prose(s string) {
	if !o.resp3 {
		o.text(s)
		return
	}
	o.header('=', int64(len("txt:")+len(s)))
	o.buf = append(append(append(o.buf, "txt:"...), s...), '\r', '\n')
}

// appendReply converts a backend's reply.
func appendReply(dst []byte, reply command.Reply, resp3 bool) []byte {
	if out, ok := appendIntegers(dst, reply); ok {
		return out
	}
	return appendAnyReply(dst, reply, resp3)
}

// appendIntegers reports false unless the reply is an integer or an array of them, as nearly all are.
func appendIntegers(dst []byte, reply command.Reply) (_ []byte, ok bool) {
	count := 1
	if n, rest, isArray := reply.CutArray(); isArray {
		dst, count, reply = appendHeader(dst, '*', int64(n)), n, rest
	}
	for range count {
		var n int64
		if n, reply, ok = reply.CutInt(); !ok {
			return dst, false
		}
		dst = appendHeader(dst, ':', n)
	}
	return dst, true
}

// appendAnyReply converts values one by one, since both encodings put an array's elements after its head.
func appendAnyReply(dst []byte, reply command.Reply, resp3 bool) []byte {
	o := output{buf: dst, resp3: resp3}
	var paired int64 // how many of the next values go two to an array
	for due := int64(1); due > 0; due-- {
		if paired > 0 {
			if paired--; paired%2 == 1 {
				o.array(2)
			}
		}
		if n, rest, ok := reply.CutInt(); ok {
			o.integer(n)
			reply = rest
			continue
		}
		if n, rest, ok := reply.CutArray(); ok {
			o.array(n)
			reply, due = rest, due+int64(n)
			continue
		}
		value, rest, _ := reply.Next()
		reply = rest
		switch value.Type {
		case command.TypeStatus:
			start := len(o.buf) // a script can make one of any bytes
			o.buf = append(append(o.buf, '+'), value.Bytes...)
			o.endLine(start)
		case command.TypeDouble:
			o.double(value.Bytes)
		case command.TypeNilArray:
			o.nullArray()
		case command.TypeMap:
			o.pairs(int(value.Int / 2))
			due += value.Int
		case command.TypePairs:
			if due += value.Int; resp3 {
				paired, value.Int = value.Int, value.Int/2
			}
			o.array(int(value.Int))
		case command.TypeBulk:
			o.bulk(value.Bytes)
		case command.TypeNil:
			o.null()
		case command.TypeError:
			o.coded(value.Code, value.Bytes)
		default:
			o.buf = dst
			o.failure("UNKNOWN the reply could not be read")
			return o.buf
		}
	}
	return o.buf
}
