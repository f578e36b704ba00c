package workload

import "strconv"

// wireParts are the pieces of a stream's requests that never change.
type wireParts struct{ keyLength, limitAndPeriod, ttl, allHead []byte }

func newWireParts(s *Stream) wireParts {
	return wireParts{
		keyLength:      []byte("$" + strconv.Itoa(s.KeyBytes+len(s.Levels)*(1+levelDigits)) + "\r\n"),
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
	if n < 0 || n >= 1e9 {
		digits := strconv.FormatInt(n, 10)
		out = append(strconv.AppendInt(append(out, '$'), int64(len(digits)), 10), "\r\n"...)
		return append(append(out, digits...), "\r\n"...)
	}
	digits := 1
	for least := int64(10); least <= n; least *= 10 {
		digits++
	}
	out = append(out, "$0\r\n000000000\r\n"...)
	added := out[len(out)-15:][:4+digits+2]
	added[1] += byte(digits)
	for i, left := 3+digits, uint32(n); i > 3; i-- {
		added[i] = '0' + byte(left%10)
		left /= 10
	}
	copy(added[4+digits:], "\r\n")
	return out[:len(out)-15+len(added)]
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
	case WholeRequest, Hold, Close:
		if p.ofAccounts {
			return p.encodeAccountCall(out, r)
		}
		return p.encodeChecks(out, r)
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
	case Slide:
		return append(appendNumber(p.start(out, "*5\r\n$8\r\nTH.SLIDE\r\n", r, 0), n), p.wire.limitAndPeriod...)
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
