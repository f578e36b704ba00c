package lua

import (
	"math"
	"strconv"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

const (
	stepsPerConversion = 8 // between an ordinary number and its text

	luaDigits = 14 // that Lua prints of a number

	spaces = " \t\n\v\f\r"
)

// appendNumber is C's "%.*g", for 14 digits or more.
func appendNumber(dst []byte, n float64, digits int) []byte {
	switch {
	case math.IsNaN(n) || math.IsInf(n, 0):
		return append(dst, notFinite(n)...)
	case n != 0 && math.Abs(n) < 1e14 && n == math.Trunc(n):
		return strconv.AppendInt(dst, int64(n), 10)
	}
	return strconv.AppendFloat(dst, n, 'g', digits, 64)
}

func formatNumber(n glua.LNumber) string {
	var buf [32]byte
	return string(appendNumber(buf[:0], float64(n), luaDigits))
}

func notFinite(n float64) string {
	text := "inf"
	if math.IsNaN(n) {
		text = "nan"
	}
	if math.Signbit(n) {
		return "-" + text
	}
	return text
}

func toString(v glua.LValue) (string, bool) {
	switch v := v.(type) {
	case glua.LString:
		return string(v), true
	case glua.LNumber:
		return formatNumber(v), true
	}
	return "", false
}

func (b *budget) toNumber(v glua.LValue) (float64, bool) {
	switch v := v.(type) {
	case glua.LNumber:
		return float64(v), true
	case glua.LString:
		return b.parseNumber(string(v))
	}
	return 0, false
}

// parseNumber reads a whole string as C's strtod does.
func (b *budget) parseNumber(s string) (float64, bool) {
	b.spend(stepsPerConversion + len(s))
	if n, ok := parseDigits(s); ok {
		return n, true
	}
	s, _, _ = strings.Cut(s, "\x00")
	s = strings.Trim(s, spaces)
	switch unsigned := strings.TrimLeft(s, "+-"); {
	case strings.Contains(s, "_"):
		return 0, false
	case len(unsigned) > 2 && unsigned[1]|' ' == 'x' && !strings.ContainsAny(s, "pP"):
		s += "p0"
	case len(s)-len(unsigned) == 1 && strings.EqualFold(unsigned, "nan"):
		return math.Copysign(math.NaN(), float64(',')-float64(s[0])), true // '+' < ',' < '-'
	}
	n, err := strconv.ParseFloat(s, 64)
	// Go has a quick way only for ordinary numbers.
	const quickDigits, stepsPerSlowParse = 24, 1000
	if size := math.Abs(n); len(s) > quickDigits || size > 1e30 || size < 1e-30 && strings.Contains(s[min(1, len(s)):], "-") {
		b.spend(stepsPerSlowParse)
	}
	return n, err == nil || math.IsInf(n, 0)
}

// parseDigits is the common case: an integer that a float64 holds exactly.
func parseDigits(s string) (float64, bool) {
	const exactDigits = 15
	if s == "" || len(s) > exactDigits {
		return 0, false
	}
	n := 0
	for i := range len(s) {
		if !isDigit(s[i]) {
			return 0, false
		}
		n = 10*n + int(s[i]-'0')
	}
	return float64(n), true
}

// truncate is C's conversion on x86, where what does not fit becomes the least integer.
func truncate(n float64) int64 {
	if n >= -(1<<63) && n < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

// unsigned is C's conversion to an unsigned integer, on x86.
func unsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(truncate(n-1<<63)) ^ 1<<63
	}
	return uint64(truncate(n))
}

// magnitude is the size of a number's binary exponent, which some work is linear in.
func magnitude(n float64) int {
	_, exponent := math.Frexp(n)
	return max(exponent, -exponent)
}
